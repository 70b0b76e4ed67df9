# An S3 session token or an Azure SAS token followed a redirect to another host

**Found by** an independent security test, whose endpoint answered 307. The other host got `x-amz-security-token`, or the whole
SAS token in `Referer`.

**Cause.** `obstore` and `deltalake` follow redirects and remove only `Authorization`. Neither has an option for redirects.

**Fix.** Both have proxy options. With a configured endpoint and a token, every host but the endpoint and the credential services
gets a proxy on port 0, so the redirected request is never sent, and the error names that address. A read then asks for the
location itself and requests it from a client without credentials. Listings and `deltalake` fail. Puts never followed a redirect.

Rejected: sending all such reads through `urllib`, which opens a connection per request and leaves listings exposed; a real proxy in
the process, which cannot edit requests inside TLS.

**Open.** The list of exceptions cannot distinguish ports or subdomains, and it has `amazonaws.com` and `microsoftonline.com`, which
issue credentials. A client has only one proxy, so a user's own disables the fix.

**Cost.** A redirected read takes two more requests and a new client. Other requests cost nothing more. `read_delta` and
checkpoints no longer work through an endpoint that redirects reads to another host, if they have such a token.

**Tests.** `tests/storage/test_redirected_tokens.py`
