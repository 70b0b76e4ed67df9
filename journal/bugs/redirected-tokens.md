# An S3 session token or an Azure SAS token followed a redirect to another host

**Found by** an independent security test, whose endpoint answered 307. The other host got `x-amz-security-token`, or the whole
SAS token in `Referer`.

**Cause.** `obstore` and `deltalake` follow redirects and remove only `Authorization`. Neither has an option for redirects.

**First fix.** Both have proxy options. Every host but the endpoint and the credential services got a proxy on port 0. The list of
exceptions could not distinguish ports or subdomains, it had all of `amazonaws.com` and `microsoftonline.com`, and a user's proxy disabled it.

**Fix.** With a configured endpoint and a token, the clients use a real proxy on a thread of their process. It need not edit requests
inside TLS: `CONNECT` names the host and port, and it refuses all but those of the endpoint and the credential services. It passes the others on
to the user's proxy, selected as `obstore` would. A random password keeps other local users from that proxy's credentials. After a refusal, a read asks for the
location itself and requests it from a client without credentials. Other requests fail.

The endpoints of Amazon S3 and Azure themselves get no proxy, like the default ones, so a portal's connection string costs nothing.
A SOCKS proxy first disabled the fix, because the relay did not speak that protocol. It now opens a SOCKS5 tunnel, and refuses any proxy or endpoint
that it cannot relay, so no configuration turns it off. Refusing SOCKS too was the alternative, but it would have left such users no way to the store. A library was not
added for one handshake. `fetch()` on S3 and the HTTP store follow redirects themselves, and do not use a SOCKS proxy.

Rejected: sending all such reads through `urllib`, which opens a connection per request and leaves listings exposed.

**Cost.** On MinIO over loopback without TLS, in three alternating runs: a seekable read of 200 MiB took 0.72 to 0.80 s instead of 0.48 to 0.64, a put
the same 0.7 s, and a small read 1.2 to 1.9 ms instead of 1.0 to 2.1. The relay needs the GIL, so a stage that holds it delays prefetching.
A job that read 474 MiB from MinIO and wrote 300 MiB took 4.1 to 5.6 s instead of 3.8 to 5.4, within a budget of 512 MiB.
A redirected read takes two more requests and a new client. Listings, `read_delta` and checkpoints fail if their requests are redirected.

An independent test saw 32 one-input jobs on one table outlast 90 s behind a gateway that redirects every read. They do not hang. In one run each on a loaded
machine, they took 57 s with static keys, 83 s with a role's token, and 224 s behind that gateway: each job reads the whole log several times, 14,178 redirected reads in all.

**Listings.** After a refusal, a listing now follows the redirect with the client that globs use. Its URL is presigned, and a gateway that keeps the query would pass the token on, as it did for a glob.
So a listing refuses a location that repeats the token. If the target answers with no listing, as a status page does, the error is still the redirect.

The test that no listing reaches the target was therefore replaced by one that no token does, in the path or any header. A review against the guarantee confirmed that: it covers passwords and tokens, and not requests.

**`read_delta` stays refused.** `deltalake` sends its own requests, and the relay cannot edit them inside TLS. It can only let the token reach the other origin, or refuse.
That refusal looked like an outage if listings were not redirected, so the job waited without limit. It now fails after 20 s and names the redirect.

**Tests.** `tests/storage/test_redirected_listings.py`, `tests/storage/test_redirected_tokens.py`, `tests/storage/test_origin_proxy.py`
