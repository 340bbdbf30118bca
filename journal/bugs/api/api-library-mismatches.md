# Three assumptions about the API's libraries were wrong

**Found by** an independent review of the libraries' sources.

**Symptoms and causes.** Connect marks only gRPC statuses as wire errors, so the SDK retried HTTP 404 and 431, and a token
that is no valid header, as `UNAVAILABLE`. Connect decompresses an oversized request to its end, and only gzip had a bound. A
JWT truncates its expiry to seconds, so a token of 1 s could last 1 ms.

**Fix.** The SDK refuses those three for good. Snappy has the bound of gzip. An expiry is rounded up.

**Cost.** A token lasts up to 1 s longer than asked.

**Tests.** `TestRefusalByHTTPIsNotRetryable`, `TestCompressedStreamRequestIsNotDrained` and `TestTokenLastsItsWholeLifetime`.
