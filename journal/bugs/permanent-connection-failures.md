# Endpoints that can never work counted as outages

**Found by** a test of each client against 15 misconfigured endpoints on loopback, after a public report about certificates.

| Fault | What happened | Now |
|---|---|---|
| `https://` for a server without TLS | `obstore`'s clients waited without limit with "error sending request" | Named at once |
| No common cipher, a required client certificate, a proxy's 403 or 407 for `CONNECT` | Every client waited | Named at once |
| A redirect loop | `obstore`'s clients waited | Named at once |
| An endpoint without a scheme, with an invalid port or with a space | A panic of `obstore` | Refused when the bucket is opened, as is a line break in the region, key id or token |
| A wrong region without `x-amz-bucket-region` | "HTTP 301" or "HTTP 400" | The region comes from the body, or the message names `AWS_REGION` |

**Cause.** Each client had its own short list of permanent errors, and `obstore` has the cause only in its debug text.

**Fix.** One table, in `connection_failures.py`, classifies the text of all clients. A cause is permanent only until the endpoint has responded to the process, because a gateway that restarts can fail handshakes too.
If the host name of a cloud's own endpoint does not exist, the region or account is wrong, so the client gives up after 20 s. That is tested only with the text of a failed lookup.

`obstore` hides whether a proxy has answered 403 or 502, so the client asks a plain HTTP proxy once more itself.

**A TLS server that closes a plain connection** looked like one that restarts, so a bucket's endpoint with `http://` for `https://` waited without limit. If an endpoint has never responded and closes connections,
the client now starts a TLS handshake with it, at most every 2 s. A certificate shows the wrong scheme, which is named after 20 s, since some servers accept both protocols at one port.
Behind a proxy, and for the URL of an input, it stays an outage. A redirect loop on Azure or Google was reported as an outage too, but each client names it for 301, 302, 307 and 308 until the endpoint has given another response.

**What stays open.**

| Fault | Why |
|---|---|
| The name of a custom endpoint does not exist, and the job waits | A typo gets the same answer as a container that has not started, and a job must outlast that. The status names the cause |
| One `ExpiredToken` excludes a worker for 30 s | A token from the environment never becomes valid again, and the response is the same. Retrying would keep the worker's inputs from the others, and delay that message in every command. It was not built |

**Test.** `tests/storage/test_permanent_failures.py`.
