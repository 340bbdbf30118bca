# A group that continues empty during an upgrade ends the way back

**Found** by an independent test of upgrades. Before `finish-upgrade`, `accept-loss` without any copy started the group at the newest version, which the previous release cannot open.
A later `accept-loss` took that group as proof of a finished upgrade, and raised its own group too.

**Cause.** An empty group cannot tell an unfinished upgrade from a finished one, and starts as a new group does.

**Fix.** `accept-loss` reads the versions of the running replicas. If the newest is that of the previous release, its decision says so, and an empty group starts there. If no other group answers, it starts at the newest version as before.

**Rejected.** Always starting at the previous version, and raising it afterwards: that needs every replica, so after `--without` a fully upgraded cluster would recover by the previous release's rules.

**Cost.** One more poll of the nodes in `accept-loss`.

**Tests.** `TestGroupThatContinuesEmptyTakesTheVersionOfItsCluster` and `TestEmptyGroupKeepsThePreviousVersionWhileOtherGroupsRun`. `TestKnownIssueEmptyGroupKeepsThePreviousVersionWithoutOtherGroups` shows what stays open. On real processes, 0.5.0 ran such a cluster again with the fix, and failed to start without it.
