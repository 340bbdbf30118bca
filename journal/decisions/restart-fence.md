# The restart fence (S8)

## The problem

Raft assumes that a member remembers its votes and acknowledgements. Here a member may restart with an old or empty disk,
and cannot tell. There are four hazards:

1. It votes a second time in one term.
2. It forgets an entry that committed with its acknowledgement, and elects a leader that lacks it.
3. The leader remembers its old match index, and sends a commit index beyond its log. etcd's Raft panics.
4. An acknowledgement of its previous run arrives late, after it has "caught up".

With the fence removed, the simulation fails in its first 60 seeds.

## Options

| Option | Verdict |
|---|---|
| Detect a bad disk: a clean-shutdown mark, or a disk ID that peers remember | A rollback restores the mark and the ID too |
| Rejoin under a new ID through a membership change | The change needs a quorum, so a whole group could not restart |
| Catch up to the leader's commit index in the same term | Leaves hazards 3 and 4; the library cannot lower a match index |
| The design's suggestion: wait for a newer term, with a separate cold-start mode when there is no leader | Safe, but needs a timeout to choose the mode, and a leader's death during catch-up stops the group until it returns |
| **One rule for all starts** | Chosen |

Only the last was built; the others were rejected on paper.

## The rule

The member surveys **every** peer for its term and last log position, and then behaves as if it had done everything that
the answers leave possible.

- It ignores every term up to the highest answer. Whatever it did before happened in a term that some peer had reached,
  so this settles hazards 1 and 4. A leader of a later term has reset its match indexes, which settles hazard 3.
- It supports only a candidate whose log covers the most complete answer. An entry that committed with its help is on a
  peer too, and the most up-to-date log includes every committed entry that survives anywhere. This settles hazard 2.

A first start and a cold start need no code of their own. The rule departs from the letter of S8 in one respect: a fenced
member may vote, which the design allows only in a cold start. It votes on the same evidence here, having heard all
members, and the gain is that a leader's death *after* the survey does not stop the group
(`TestFencedMemberSupportsOnlyACompleteLog`).

Every follower restart needs a new term. Transferring leadership would move all clients and rebuild the coordinator's
driver. Instead the leader steps down and campaigns at once with the transfer flag, keeping its queues. That took 3 ms in
a test's log, and fails no command (`TestWipedFollowerCatchesUpWithoutDisturbingClients`).

## Two traps

Both come from asynchronous log writes, and were found by reasoning, not by a test.

- A leader can commit an entry that is on both followers and not yet on its own disk. Follower A is wiped, and hears
  follower B before B has the entry. The leader commits it with A's old acknowledgement and B's, restarts without it, and
  then answers A. Neither answer includes the entry. So an answer carries a random incarnation, and a new incarnation
  restarts the survey. It costs one extra round trip at each start. 240 seeds of the simulation do **not** find this when
  the check is removed; `TestSurveyRestartsWhenAPeerDoes` scripts it and does.
- The library sends a vote request before the candidate's term is durable, so a voter could have voted in a term that no
  peer later reports. Vote requests now wait for the write.

## Why every peer

With 3 members nothing less is safe. Suppose B is down and A restarts. The leader that A can reach may have been deposed by
A and B, which then committed entries that only B still has. The group must wait for B, or for an operator.

With 5 members, three answers look sufficient, but the silent peer may be a leader that commits an entry with A's old
acknowledgement and that of a peer which has already answered. A safe variant needs another round and was not built.

[exclusion.md](exclusion.md) later removed this wait for a member that the group knows to be down.

## Replacing a member

A replacement has the same ID and an empty disk, which is a case that the fence already handles. Raft's membership changes
are not used at all. The old machine cannot split the group: a peer that still uses the old address sends its answers
there, so the new member stays fenced.

## What was missed

A replay that wiped all three members showed the group starting again from genesis and answering with zero balances. The
loss is unavoidable, but the wrong answer is not. Each member now keeps an empty marker file beside its data directory, and
one marker makes the whole group refuse an empty log. It also covers three quarantined directories. It does not cover the
loss of all three markers, nor a rollback of every holder of a commit: nothing inside the group distinguishes that from the
past.
