# The upgrade left the daemons on the previous release

**Found** by a review of the upgrade between separate machines.

**Symptom.** After the documented steps, every daemon still ran the old binary, so no fix of moves, repairs or certificates was in effect, and nothing said so.
An independent test had shown the same for the supervisor of `cluster up`, which could not parse a key that the new release had written.

**Cause.** `cluster restart` restarts only nodes. The key was written because its default `10m` was compared as text with `10m0s`.

**Fix.** A daemon reports its version. `finish-upgrade` is refused while one is old, and the status names it and the command. Defaults are compared by value.
The operator restarts each daemon: that of 0.5.0 has no call for it. A node could signal its parent, but a spare has none, and a daemon without a service manager would stay down.
This release adds no key, so the supervisor of 0.5.0 follows its additions.

**Cost** (from the code, not measured). One more step in an upgrade on separate machines.

**Tests.** `TestRollingUpgradeOfSeparateMachines`, which also goes back, and `TestFileHasNewKeyOnlyIfItIsSet`.
