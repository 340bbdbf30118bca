# A group that continues empty during an upgrade ends the way back

**Found** by an independent test of upgrades. Before `finish-upgrade`, `accept-loss` without any copy starts the group at the newest version, which the previous release cannot open.
A later `accept-loss` takes that group as proof of a finished upgrade, and raises its own group too.

**Cause.** An empty group cannot tell an unfinished upgrade from a finished one, and starts as a new group does.

## Still open

It could start at the previous version and let `accept-loss` raise it. That was not built: raising needs every replica, so after `--without` a fully upgraded cluster would recover by the previous release's rules.
The operator's decision would have to carry the version. `TestKnownIssueGroupThatContinuesEmptyKeepsThePreviousVersion` shows the bug.
