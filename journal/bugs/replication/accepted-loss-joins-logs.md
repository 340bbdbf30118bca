# An accepted loss joined two logs, or discarded one

**Found by** three independent tests of `cluster accept-loss`.

**Symptom.** A rolled-back group served again until a late witness stopped it, and one member got back its latest disk. The command exited with 0.

- With equal terms, that member led, confirmed a withdrawal, and was quarantined by the digests. The withdrawal was undone.
- With an election in either history, it was quarantined at index 600 against 79, which undid 500 confirmed deposits, in 4 of 6 runs.
- In the core's harness, members served different states if the last terms differed, or if one log was compacted through the end of the other.

**Cause.** A rolled-back group uses terms and indexes again. Raft then appends the suffix of one history to the other, and takes a later term
for a more complete log.

**Fix.** The command first proves that every log is a prefix of the latest one in Raft's order. Otherwise it calls no member, and the operator
selects the log to keep. A single log needs no proof, so that step always ends in an acceptance.

1. Each member reports its last position, with a hash of its entries back to the last timed one, whose entropy identifies the history.
   If those entries reach its snapshot or its applied state, a hash with that state's digest counts too.
2. Each member reports which of those hashes its own log has. A chain of prefixes is a proof too. Two unfenced members need none, if one has the latest log.
   A later term may replace a log's last entries if none has a request or is known to be committed, as after an idle leader's crash.
3. The acceptance names the compared processes. A member takes it only if its survey has an answer from each, and then
   [requires the latest log](accepted-loss-elects-prefix.md) of every candidate.

**Cost.** Two more status calls to each member, whose gRPC headers carry the values. No stored format changes. The command refuses
some harmless cases, because nothing proves them:

- A log ends before the first entry that any longer log has kept.
- A deposed leader has requests that its successor replaced. A stored commit index lags, so they could be confirmed writes of another history.
- Several members have a log, and one of them or the command is a build of state-machine version 4. Members of that build still take their own command unchecked.

**Failed attempts.** The first fix looked for a contradiction: another time at a peer's last term and index. It accepted whatever it could not
compare, which left the other two symptoms. Checkpoint digests miss a divergence of under 32 entries. A snapshot for every follower would
prevent the join, but discard a history without the operator's selection.

**Tests.** `TestAcceptanceKeepsEveryLogOrIsRefused` draws histories, disks, records, compactions and the order of the calls, and compares
whole logs as its reference. It also passed with 2,400 trials, of which 597 were refused. `TestDivergedLogsWithEqualTermsAreDetected`,
`TestDivergenceBeforeTheLastTermIsRefused`, `TestDivergenceInCompactedEntriesIsRefused`, `TestAcceptanceNeedsAComparisonOfTheRunningProcesses`,
`TestAcceptanceIsRefusedUntilADivergedHistoryIsDiscarded`.
