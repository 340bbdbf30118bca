# Quarantine destroyed the last good copy

**Found by** an independent test of storage, on release 0.3.0.

**Symptom.** `fdatasync` failed with `EIO` for 4 s on two members while the third was behind. A confirmed balance of 1000 then read
100, and no disk had the deposit any more. An [oversized record](oversized-record.md) likewise quarantined all three members.

**Causes.**

- Recovery marked every `EIO` as corruption, also that of its own writes and syncs.
- A decoding error behind a valid checksum counted as corruption, although every replica holds the same bytes.
- A member quarantined its data whatever the state of its peers.
- Each restart quarantined the new, empty directory. After catching up, the member deleted every quarantine but that last one.

**Fix.**

- Only a read marks its `EIO`.
- `ErrUndecodable` fails the query, and is logged and counted. Apply cannot continue without the value, so it stops the member.
- After a device's error, or damage found while running, a member quarantines only if every quorum has another member that answers
  and has data. A member asks after it has stopped serving, so of several that fail together, the last keeps its data.
- Nothing deletes a quarantine.

**Not built:** waiting for a leader before a quarantine. After a cold start the peers cannot elect one until the damaged member has
answered their survey. Keeping the quarantine with the highest index was dropped too: a damaged directory may not tell its index.

**Cost.** Quarantines use disk space until the operator deletes them. A member whose reads fail for good stays down while a peer is down and
not excluded, and two such members need the operator. The question to the peers delays the exit by up to 1 s. Bytes that faulty
memory damaged before their checksum was computed are no longer replaced automatically.

**Tests.** `TestFailedWriteDuringRecoveryIsNoCorruption`, `TestUndecodableBlockFailsOnlyItsReader`,
`TestReadFailureOfEveryMemberQuarantinesNone`, `TestRunningMemberKeepsTheLastCopy`, `TestMemberThatCatchesUpKeepsEveryQuarantine`.
