# A token that was being renewed survived the rotation of its key

**Found by** an independent test of permissions, tokens and limits.

**Symptom.** A token that was renewed in a loop during `rotate --token-key` got a renewal under the new key. `IssueToken` had
the same window.

**Cause.** The gateway signed with the current key, whichever key had verified the caller.

**Fix.** A new token leaves the gateway only if the key that verified the caller is still current and verifies that token
too.

**Cost.** One more verification for each issue and renewal. During a rotation, those calls can be `UNAVAILABLE`.

**Tests.** `TestTokenOfReplacedKeyGetsNoNewToken`.
