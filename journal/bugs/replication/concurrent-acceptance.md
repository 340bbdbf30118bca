# One of two concurrent acceptances failed with a false error

**Found by** an independent test of `cluster accept-loss`.

**Symptom.** The command said that no member had confirmed a new loss epoch, although one had started.

**Cause.** A member confirmed the epoch only to the call that started it.

**Fix.** It tells later calls too, in another header. The command counts that only for a member whose loss report it has read, because
the member's acceptance may otherwise be that of an earlier loss.

**Cost.** None.

**Test.** `TestAcceptanceSucceedsAfterAConcurrentOne`.
