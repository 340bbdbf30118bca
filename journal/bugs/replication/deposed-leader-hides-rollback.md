# A deposed leader's entry hid a rollback

**Found by** an independent test of the fix for [two lost disks](two-disks-lost.md).

**Symptom.** The leader was paused, and the two others confirmed a deposit and were then rolled back. Once the leader was resumed,
the group served without the deposit, although the gateway that had confirmed it answered as a witness.

**Cause.** The resumed leader stamped an entry with the present time before it stepped down. Its log then seemed to reach the
witness's time.

**Fix.** Replies and peers report a term with the time, and a log must reach both. A watermark has no term, so a leader also stamps
nothing after a pause of an election timeout, until a quorum of unfenced members has confirmed its term.

The term caused a false alarm, which the same test found: a witness that was paused during `accept-loss` kept a term above those of
the continued group. An accepted loss now starts from a term that counts the seconds since 1970.

**What is left.** A leader that is cut off stamps entries for up to 2 s. They hide a rollback of that length from a watermark,
but not from a process that has received a reply.

**Closed later.** The answer to a query now carries the time and term too, so the replica that fetches a watermark is a witness with a term, and saves
it like a reply. A reader of a balance becomes one as well. The alternative was to stop a leader's stamps 300 ms after it last heard a quorum. That is
no bound, because a reset stream starts an election after 20 ms. What remains needs that witness's machine to fail too, which is the
[general limit](rollback-witnesses.md#what-cannot-be-noticed). `TestQueryWitnessesTheTermOfItsAnswer` checks it.

**Cost.** One round trip after a leader's pause.

**Tests.** `TestDeposedLeadersEntriesDoNotHideARollback` and `TestWitnessThatMissedAnAcceptedLossDoesNotFenceTheGroup`.
