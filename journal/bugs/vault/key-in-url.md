# The provider's key was logged

**Found by** an independent comparison with outside services.

**Symptom.** Each connection failure logged the whole `CERVANE_RPC_URL`.

**Cause.** net/http hides only a password.

**Fix.** `cervane-evm` reduces each URL in an error to its scheme and host.

**Cost** (from the code, not measured). An error no longer shows a URL's path.

**Test.** `TestErrorsOmitTheKeyInTheChainsURL`.
