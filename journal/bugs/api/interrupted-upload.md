# A shutdown during an upload had no error code

**Found by** an independent test of the Python example.

**Symptom.** SIGTERM of a gateway gave HTTP 504 without an `Error`, which a plain client took as final.

**Cause.** The gateway interrupts the read with a deadline, and Connect answers a failed read before any interceptor runs.

**Fix.** The body's read returns the cause for which the gateway has ended the call.

**Cost.** None.

**Test.** `TestShutdownDuringUploadIsUnavailable`.
