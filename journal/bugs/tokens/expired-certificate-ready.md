# A node with an expired certificate was ready

**Found by** an independent test of the operator's tools.

**Symptom.** `/readyz` answered 200 while every new connection failed.

**Cause.** Only a metric used the expiry.

**Fix.** Readiness fails after it, and names `cluster rotate`.

**Cost.** A node whose clock is past the expiry is not ready either.

**Test.** `TestNodeIsNotReadyAfterItsCertificateExpires`.
