# An idle shard in the fixture of an awaited host

**Found by** `TestAwaitedHostIsReplacedWithoutADecisionIfTheOthersLoadTheArchivesCopy`, which failed in 5 of 12 parallel processes, always for the shard.

**Wrong guess.** That load had detached the shard from the log archive, which leaves its copy unproven. Every copy that a failed run had fetched was proven, and the shard had fetched none.

**Cause.** The fixture copies a disk, restarts its host and deposits, so that only the lost host and the archive have the last commit. That made no commit on the shard, which relied on
its idle entries. After a restart within the archive's lease it had none, so its old disks had every known commit, and it rightly awaited the third replica as after any double reboot.

**Fix.** The fixture also adds a member. The assertions are unchanged, and 45 of 45 runs passed.
