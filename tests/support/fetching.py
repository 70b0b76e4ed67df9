"""Driving a `Fetcher` in tests."""

import select

TIMEOUT_S = 30


def collect_batch(fetcher):
    assert select.select([fetcher], [], [], TIMEOUT_S)[0], "the fetcher is stalled"
    return fetcher.collect()


def collect_results(fetcher, count):
    results = {}
    while len(results) < count:
        batch = collect_batch(fetcher)
        assert results.keys().isdisjoint(dict(batch))
        results.update(batch)
    return results


def fetch_all(fetcher, uris):
    for key, uri in enumerate(uris):
        fetcher.submit(key, str(uri))
    return [result for _, result in sorted(collect_results(fetcher, len(uris)).items())]


def send_chunks(request, chunks, is_complete=True):
    request.send_body(b"", headers={"Content-Length": None, "Transfer-Encoding": "chunked"})
    for chunk in filter(None, chunks):
        request.wfile.write(b"%x\r\n%b\r\n" % (len(chunk), chunk))
    if is_complete:
        request.wfile.write(b"0\r\n\r\n")
    request.close_connection = not is_complete
