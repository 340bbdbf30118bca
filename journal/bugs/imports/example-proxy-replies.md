# The Python example ended with a traceback on a proxy's reply

**Found by** an independent test of the clients.

**Symptom.** After a post had applied, `reconcile.py` raised `JSONDecodeError` on an HTML reply with status 429 or 500, and on a truncated
body without `Content-Length`.

**Cause.** It decoded every body as JSON, except with status 502, 503 or 504.

**Fix.** It repeats a call whose response it cannot decode, and one with status 429 or 500 whose body is no error of the gateway. With any
other such status it exits, and says that a second run is safe.

**Cost.** None.

**Tests.** `TestExampleRetriesACallWithoutAVerdict`, `TestExampleExitsWithAdviceOnFinalHTTPError`.
