# The group's clock

## The problem

Timeouts move money, so a ledger's clock must be monotonic, equal on all replicas, and immune to one replica's wrong wall
clock. A jump forward cannot be taken back: an hour's error would expire every escrow in flight, and then stop the clock
for an hour. After an outage the first command must see the present time, or a claim that waited in a socket would be
applied as if it had been punctual.

## Options

| Option | Verdict |
|---|---|
| The leader's wall clock | With this in place of the median, 4 of 60 simulated seeds fail; in the first, the ledger is 42 minutes ahead |
| Add the leader's monotonic time to the last entry's | A new leader cannot know how long the outage was |
| The wall clock, with a limit on the rate of advance | A wrong clock still moves it, only more slowly, and catching up after an outage delays claims |
| Followers veto an implausible time | Raft has no way to refuse one entry |
| **The median of the members' clocks** | Chosen |

Only the first and the last were run.

## How the median is kept

Each member asks its peers for their wall clocks once a second, in the message that the restart fence already uses. So a
member that may lead has an estimate for every peer. It stores each as an offset from its own *monotonic* clock. A step of
its own wall clock then moves one of three values, and the estimate for a dead peer keeps running and still breaks a tie.

The usual estimate, the midpoint of the round trip, is wrong here. A member that is paused for a minute between question
and answer would get two estimates that are 30 s off, which is a majority. Discarding slow samples needs a threshold that
suits every network. Instead each answer gives an interval that must contain the offset, and the estimate moves only as far
as needed to lie in it. A slow answer has a wide interval and changes nothing, and a real step is followed with the next
answer (`TestDelayedAnswerDoesNotWorsenClockEstimate`). The first estimate is the lower bound, because a late clock can be
corrected and an early one cannot.

Monotonicity is enforced when an entry is applied, not when it is stamped, so it does not depend on any leader.

## Catching up

The design asked for steps of at most 1 s after an outage. As log entries, ten minutes would be 600 of them before the first
claim. One entry carries the present time instead, and the ledger stops at each deadline in the gap before it executes that
entry's commands. Each timeout then fires at exactly its own time.

## The time at a start

Five fixes had each added a case to the choice between the replicas' median and the witnesses' median. The second was taken over whichever
nodes answered, so it [could be one machine's clock](../bugs/replication/one-machine-sets-start-time.md). One rule replaces them:

**A group starts at its replicas' median, moved only as far as a majority outside it proves that median wrong.**

A majority gives a range, not a time. Of N voters, silent ones included, a majority is not before the range's start, and a majority is not after its
end. Each of these includes a right clock, so the range contains the right time whoever has answered, and moves no right median.

| Voters | They move the median | Why |
|---|---|---|
| The running groups, if there are two, on two machines. The range covers the majority by group and that by machine | In both directions | During a correction no wall clock has their time, and cycles need it |
| Otherwise the cluster's machines | Back, unless any replica's voting record confirms the median. Forward only from a minute behind the log | A lead cannot be undone, and a record predates a step of the wall clocks |

A result that is a minute behind the log is known to be wrong, and is ignored. A replica with a running peer takes that peer's median instead.

Every input is the same on each replica, because the first to end its survey [decides for all](../bugs/replication/partial-reboot-during-correction.md).
So the answers say which clocks continue a voting record, and a record also breaks the tie of an even number of clocks.

Wall clocks that are over 2 s behind the log would stop the group's time, however many agree. They yield to the earliest running group that is not behind it,
even a single one, unless that is an hour ahead of the log. The running groups' majority does not yield, because a group with a lead must be able to join them.

| Option | Verdict |
|---|---|
| The median of the nodes that answer | Fails 3 of the model's first 40 seeds |
| The median of the machines that answer | The first machine to boot is then that median. Not run |
| Wait for a majority of machines | A start would depend on machines that its group does not need. Not run |
| One vote for each machine, also while groups run | A ledger that is added on three new machines during a correction would tie with the three old ones. Not run |
| One voting record against a majority of rebooted replicas | A replica that was down during a correction keeps the old lead, and would move the time forward alone. Not run |
| No witnesses' clocks | A group that reboots alone during a correction leaves the others. Ignoring the running groups fails 8 of 30 seeds |

## Groups that have come apart

A group at its wall clocks' time is reached by the others at a tenth of the elapsed time. Two groups in the same correction moved at one rate, and
[kept their skew](../bugs/replication/skew-lasts-through-correction.md). The one that is nearer to its wall clocks now suspends its slew. So no clock moves away from its wall clock,
and the rate stays between 0.9 and 1.1, on which the start of a stream relies. A step or a faster slew of the trailing group would break that bound.
Only a group with a majority of corrected wall clocks is awaited, because any other would never arrive.

## Limits

- Two rebooted replicas whose third is silent have no majority if one clock is wrong. They wait if the clocks differ by over 30 s, and otherwise take the earlier one, unless other groups run.
- A group whose majority reboots during a correction takes its wall clocks' time unless a peer or two other groups run. One group suffices only while those clocks are behind the log.
- If a majority of the members' clocks is wrong, so is the group's. After a step back, it stands still until they catch up.
- Drift counts from the group's first entry and is not bounded: 100 ppm is 8.6 s a day.
- A monotonic clock that stops, as in a suspended virtual machine, leaves the estimates behind for up to a second after it
  resumes. The group's clock is then late, never early.
