# A member with a hung disk was ready, and could block an election

**Found** in the project's own records, and by an independent reading of the survey.

| Symptom | Cause | Fix |
|---|---|---|
| It reported ready for 3 s | Readiness measured only the distance behind the leader | A member whose log write has taken over 1 s is not ready |
| A restarted peer voted for nobody | The member reported entries that were only in its memory. The peer then required them of a candidate, and the only member that had them could not write a vote | A member that does not lead reports what it has written, or has committed as the leader. Later answers can lower the required log |

A leader still reports its whole log, because it can commit an entry in its memory with a peer's old acknowledgement.

**What cannot be fixed.** Until a write has taken longer than some limit, a hung disk equals a slow one, which must be ready. That is 1 s
now, plus up to 200 ms until an idle group's next write. `cluster restart` does not rely on it: it waits for a new entry on every member.

**Cost.** A member is not ready during a write of over 1 s. Two new fields in the survey.

**Tests.** `TestMemberWithAHungDiskIsNotReady` and `TestUnwrittenEntriesOfAHungDiskBlockNoElection`.
