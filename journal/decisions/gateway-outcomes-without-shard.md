# Answering a submission when its shard is unreachable

## Problem

Every submitted cycle must get an outcome within a bound, also if the coordinators never return, and that outcome must
never change. A gateway has no durable state, and cannot tell whether a silent shard logged the submission.

## Options

| Option | Why not, or why |
|---|---|
| Return UNAVAILABLE | True, but not an outcome: the client retries for ever. |
| Wait for the submission's deadline, then derive from the ledgers | Every waiter stays for 30 s or more, and a retry with the same ID can bring a later deadline. |
| After 5 s, send `Abandon` to the cycle's ledgers that have not seen it, and derive | Chosen. `Abandon` is safe at any time: either the marker stops the cycle for good, or the ledger already has a leg and nothing changes. The 5 s only keep a failover from refusing cycles. |
| The same, to every ledger | Would also catch reuse of the ID on other ledgers. But a marker can then commit on an outside ledger while the cycle locks its own, and a look-up would read REFUSED for a cycle that settles. Doing it in two steps is safe and costs 14 writes per refusal. Not built. |

## What went wrong

- **A marker of another cycle.** A review found this: cycle R settles on ledger 1; the shard and ledger 1 go down; a
  client reuses R's ID for a cycle on ledger 2, which gets a marker. R was then reported as REFUSED. Now a submission
  counts markers on its own ledgers only, and a look-up trusts a marker without legs only if the shard or every ledger
  has answered. `TestReusedIDDoesNotChangeSettledOutcome` covers it.
- **Checks that time each other out.** The first version checked all chunks of 1,000 waiters at once, each with a 1 s
  timeout. By the prototypes' 138,000 reads/s per core, 250,000 waiters on 14 ledgers need 25 core-seconds, so every round
  would have failed. This was found by arithmetic, not by a run. Each round now probes every group once and then runs four
  chunks at a time. With the coordinators and one of 14 ledgers dead, 100,000 submissions were all refused 10.3 to
  11.4 s after they were sent (one run, single replicas, busy machine).

## What remains

Only the cycle's own ledgers remember an abandoned ID. A client that breaks the rule and uses one ID for two cycles on
disjoint ledgers, during an outage of the shard, can get one outcome for each instead of ID_CONFLICT, and a look-up by
that ID can show either. Each submission's answer is true of its own cycle.

## A long outage limited the gateway's rate

Each submission waited 5 s of its own, even if the shard had been silent for minutes. A gateway therefore answered one
full set of waiters in each 5 to 6 s and refused the rest as overloaded. In 2 of 400 simulated runs, clients that retried
such refusals got their outcomes after the bound. The 5 s now count from the shard's last progress, and 400 runs pass.
