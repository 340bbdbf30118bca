# A node that restarts early in an upgrade cannot write

**Found by** an independent test of crashes during a rolling upgrade.

**Symptom.** A coordinator restarted after the new binary was installed, and later led its shard. A funded cycle did not settle in 45 s, and
`cluster status` exited with 0. Under load, submissions were refused with `COORDINATOR_UNAVAILABLE`, and 43 cycles missed their outcome
bound, until `cluster restart` had upgraded the ledgers. No money was lost.

**Cause.** A client gives each batch its build's newest version, and a group refuses that version until all of its members support it.

**Fix.** Once a second, a leader whose version a ledger has refused transfers leadership to a responsive follower that has every committed
entry and an earlier version. With it the cycle settled beside builds of versions 3, 4 and 5, and a rolling upgrade under load
passed its record check.

**Cost.** Each election of such a member delays settlement until its check. **Tests.** `TestLeadershipGoesOnlyToAnOlderPeer`, `TestClientReportsAVersionRefusal`.

**Not built.** A lower version on the batch would let an old ledger ignore fields that the sender relies on. `cluster restart` waits for
readiness, so a node that reports itself unready could block the command that ends the condition.

## Left open in 0.4.0

A shard without a running old member has no successor that can write to the ledgers.
Beside groups of version 5, netting continued with one of two finders on version 6, and stopped with both. A gateway of version 6 answered a
deposit with `UNAVAILABLE`, while the old gateway accepted one. `cluster status` exited with 0 in each case. A complete fix needs senders that
can encode their commands for every earlier version.

**Test.** `TestKnownIssueNewerNodeWritesToAGroupBeforeItsUpgrade`.

## Resolution

The [explicit end of an upgrade](../../decisions/explicit-upgrade.md) removed the cause, with the handover and its tests.
