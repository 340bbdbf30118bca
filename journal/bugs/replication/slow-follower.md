# A very slow follower stays behind

**Found** in the project's own records. It is open.

**Symptom.** A follower that applies entries at under half of the log's rate falls behind and is not ready, for as long as that load lasts.
It still acknowledges entries, and answers nothing that needs the present state.

**Why no rule covers every speed.** A follower must apply every entry. With a share r of the offered rate, it keeps up only if the group
refuses the share 1 - r of its work. As r falls to 0 that stops the group, whereas a hung follower must not slow it. So every rule leaves
the followers below some r behind, and each step down lets one bad machine refuse more of a healthy majority's work.

**Attempt.** The limit was lowered from a half to a quarter. Followers at 40% and 50% then stayed ready, and one at 30% did not. But a follower
that fell to a fifth of the rate made its leader refuse work, which `TestFailedOrRecoveringFollowerThrottlesNothing` forbids. The change was undone.

**Test.** `TestKnownIssueVerySlowFollowerKeepsUp`.
