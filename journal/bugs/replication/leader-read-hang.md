# A leader whose reads hung kept the leadership

**Found by** an independent test of the storage.

**Symptom.** Reads of the leader's history files hung while its log writes succeeded. The ledger applied nothing for as long as
that lasted, although both followers were healthy.

**Cause.** A leader watched only its durable index. Heartbeats need no state lock, so they continued.

**Fix.** A leader that has applied nothing for a second transfers leadership to a follower whose applied time is a second ahead
of its own. The second condition keeps an entry that is slow on every member from causing elections.

**Cost.** None measured. The transfer takes up to about 2 s, as members compare their progress once a second.

**Tests.** `TestLeaderWithAStalledStateMachineHandsOver` and `TestEntryThatIsSlowOnEveryMemberCausesNoElection`.
