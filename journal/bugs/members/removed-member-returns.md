# A confirmed removal or addition of a member was undone

**Found by** an independent test of recorded requests, with one gateway partly cut off. Release 0.3.0 has the same causes.

| Symptom | Cause | Fix |
|---|---|---|
| A name was a member again seconds after a repeated `RemoveMember` had succeeded | The first, abandoned call failed its second check and added the name back | From version 5 each removal, also a repeated one, stores a sequence for its name. The compensation names its own, and undoes no later one |
| The same, after an earlier deposit or `AddMember` that had been answered | Its timed-out registration reached the registry after the removal | A registration never adds a removed name. If it finds one, a second command does, under the same condition |
| `AddMember` of a removed name succeeded and added nothing | Without the registry, the gateway answered from its cache | An addition needs the registry |

**Not kept.** Comparing the registry's one sequence needs no key for each name, but any other name's removal would then fail a compensation.

**Cost.** Adding a removed name takes two commands. `AddMember` of an existing member is `UNAVAILABLE` while shard 1 is down. A removal whose own command
gets no answer is no longer compensated: it is `UNAVAILABLE`, and its repetition completes or undoes it.

**Tests.** `TestAdditionUndoesOnlyTheRemovalsThatItsSenderKnew` and `TestAdditionNeedsTheRegistry`.
