# When a replica is ready

## The problem

A replica was ready if it was unfenced, knew a leader and had applied any entry in the last 3 s. After a power loss under load
it was ready while 13 s behind, because the fence lifts at the first entry of the new term. After a pause it applied what had
waited in its sockets, and was ready for 0.7 s although it was cut off. A rolling restart that trusted this stopped the group.

## Options

| Option | Verdict |
|---|---|
| Compare the applied index with the commit index | A follower's commit index never exceeds its own log, and is old after a pause |
| Compare the last entry's time with the group's clock | The clock stands still after a majority steps back, and a pause shorter than the limit goes unnoticed |
| **Reach a position that the leader reported after a question** | Chosen. It uses only the member's monotonic clock and existing messages |

Only the last was built. The position is that of the leader's next entry, with its term. That entry did not exist when the
question was sent, so if it commits it follows everything that was committed by then, even if the leader had been deposed.

## Wrong guesses

- The first version discarded its positions at each change of term. With a commit delay of 5 s, a healthy follower was then
  not ready after a peer's restart. Positions now carry their term, and the limit includes a second commit delay, which a new
  leader needs before it proposes.
- An answer from the known leader in the current term looked sufficient. The simulation failed in 2 of 60 seeds: the leader had
  been wiped or rolled back, had learned the term from its survey, and reported a short log. A fenced answer no longer counts.
