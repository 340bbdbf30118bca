# Settings in the replicated state

## The problem

Each process read the settings from its own copy of the cluster file, and nothing compared the copies.

- A gateway whose file said `decimals=4` credited 2,500.00 for 25.00.
- A replica with `history_retention=7s` stamped that horizon on its entries when it led, and erased its group's history.
- Drift was computed from the group's first entry, so a new `clock_drift_ppm` acted on the whole past: 100 ppm moves a
  year-old group by 53 minutes.
- A retention shorter than a swap was accepted.
- Timeouts start from the latest clock of a cycle, so a ledger that was a day ahead held escrows on the others for a day.

Every one of those nodes reported ready.

## Where the values live

| Option | Verdict |
|---|---|
| Compare a digest of the files when nodes connect | Finds a difference, but not which side is right. Nothing reaches a backup, and a rolling change splits the cluster. |
| A command of each state machine | Two copies of the logic, and the horizon and the clock belong to the replica below them. |
| One configuration group that the others read | A ledger could not stamp an entry without it. |
| **A record in every group's log and snapshot header** | Chosen. Any group can tell a gateway the values, and a restored group has its own. |

Only the last was built. The record has all `KEY=VALUE` pairs, opaque to the replica, and the few numbers that the replica
itself needs. A new key is stored unless it is tagged `local`, so forgetting the tag errs on the safe side.

## The first value

Letting the first leader log its file repeats the fault once, at the worst moment: the upgrade of a group that has history.
Members therefore attach their initial settings to the answers of the restart fence, and a leader logs the value of a
majority, even against its own. Without a majority it proposes no entry at all.

## Changing a value

If `cluster set` logged the change, every node on separate machines would differ from the stored value until the file was
distributed, and a load balancer would drop all gateways together. A revision number in the file would let nodes tell
"pending" from "wrong", but not after an edit by hand, which the manual allows. Instead:

1. `cluster restart` logs the change, after it has seen the new values in every running node's file.
2. A node that has matched the present revision stays ready while its file changes.
3. Roles read the stored values as they run. `cluster up --set` needs this, because it logs a change after the nodes start.

A node whose file differs in a fixed key exits, because its connections and its state machine were built from that file.

A shard admits cycles by a policy in its own state, which its driver proposed after it had seen the new settings. A cycle
that arrived in between got the old timeouts, in 6 of 25 runs of a test. The entry that stores the settings now ends with
the policy's command (0 of 25). Waiting for the policy in `cluster restart` would have left the gap open for other clients.

## From that moment only

A change of drift folds the drift so far into a constant, and counts the new rate from its own entry. A shorter retention
waits for the longest cycle of the previous settings; otherwise lowering the timeouts and the retention together would pass
the check and still expire the facts of a cycle in flight.

The shortest retention is the final timeout of eight hops at the greatest stagger, plus the release bound and twice the skew
margin. With a fixed release bound of 30 s no test could reach the horizon in seconds, and a switch that turns the check off
would be found by a deployment. So the bound in this sum shrinks with a `first_timeout` below 30 s.

## A ledger far ahead

Timeouts for each ledger's own clock would keep such a ledger usable, but change the terms that agents and the audit check.
The shard refuses the cycle instead, when its clocks are further apart than `max_stagger`, and blames the ledger furthest
from the median, which makes the finder route around it. Cycles within that ledger still settle. A smaller distance still
lengthens timeouts by that distance. Injected drift is unbounded, so two ledgers at plus and minus 100 ppm reach the default
limit after about a week.

## Skew and margin

Giving the margin a key with a default of 2 s would have changed every configuration that lowers `max_clock_skew`. The margin
is the greater of `clock_skew_margin` and the injected skew, so existing files mean what they did.
