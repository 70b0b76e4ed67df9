# One request chain and one classifier for the HTTP clients

**Problem.** aiohttp, `urllib` for files and `urllib` for signed requests each had their own redirects, headers and errors. So `fetch(mode="file")` sent no `Accept`,
neither mode converted international host names, and `urllib` opened a connection per range. Public bug reports of similar engines showed more that MinIO cannot:
regions, private authorities, prefix policies, a limit of one write per key and second, and varying validators.

**Decision.** `RequestChain` decides what is sent, and `build_response_error` what a response means. Neither does I/O. aiohttp and urllib3 only move the bytes.
urllib3 normalizes a request's target (`%2b` becomes `%2B`) and logs it, so the target bypasses it in a pseudo-header.

| Fault | Chosen | Rejected |
|---|---|---|
| A bucket in another region | A refused request reveals `x-amz-bucket-region`, and is repeated as after an outage. `obstore` hides headers, so one listing asks again | Asking first costs every process a round trip per bucket |
| `AWS_CA_BUNDLE` | An option of each client. `deltalake` and Lance take an authority only beside a proxy, so they get one that excludes every host | Setting `SSL_CERT_FILE` would change the trust of the user's code too |
| Varying validators | The first request is a range too. An equal ETag suffices unless both are weak. After a mismatch the request is repeated, up to 8 times with a range and 8 without | Accepting an equal `Last-Modified` beside another ETag: `cp -p` and builds with fixed times would mix versions |
| One write per key and second | A loser of the probe's race is not repeated once another put has won. One last put to the first key proves that the condition is honored | Counting 429 as a lost race without that put would accept a store that ignores the condition |
| Azure without Blob Batch | One DELETE per blob after the batch is refused | Always single requests: 256 times as many |
| Spark refuses a log retention below that of files | The hour is a default in a property of our own | A week of log slows local commits; an hour for files endangers readers |

A server that gives every response a new ETag still fails a seek with "the object changed", since nothing shows that its bytes are equal.

**The origin proxy stays.** Without it, a custom endpoint could redirect a token to another host (`bugs/redirected-tokens.md`), and requiring HTTPS does not prevent that.
