# The console reported an applied payment as refused after a proxy's JSON error

**Found by** an independent test of the console.

**Symptom.** A proxy forwarded a payment and answered `{"code": 504}`. The console said "refused", and paying again debited
twice.

**Cause.** Any `code` outside a list of uncertain RPC statuses counted as proof of no effect.

**Fix.** That of [the browser's resend](console-browser-resend.md): a refusal needs the gateway's own `Error` detail.

**Cost.** None.

**Test.** `TestErrorOfTheFirstFetchIsNoRefusal/proxy` and `TestFaultRequestIsSafeToResend`.
