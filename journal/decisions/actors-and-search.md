# Actors on events, and searches by counterparty

**Problem.** The journal stored the subject and token ID of each batch of writes, but no event showed them, and an
operator named like a member could not be told from that member. A creditor could not find a debt by its own invoice
number, and a statement had no reference. None of this may slow posting or legs.

| Decision | Alternative, and why it lost |
|---|---|
| The role is the first byte of the stored token ID. | A third field changes the batch format, which a replica of the previous release reads during an upgrade. A marker in the subject would hide the participant from an old finder. |
| An event's `actor` is rendered before its kind. | In field order, the released audit takes the last field for the kind, and would skip every write without a message. |
| Operators' writes are one more term of the activity index: one entry for each log entry that has one. | A second log of actions stores an operator's import twice. A member's list intersects that term with its own activity, so neither a busy member nor a busy operator makes it read foreign batches. |
| A closing adds its counterparty ID to the index of closed IDs. | Without an index, the search reads every batch of the creditor, which for the busiest is all of them. Closings from before the upgrade lack the entry, so a further term marks that cursor, and a search reads the creditor's batches up to it. |
| The gateway adds references to a statement with a second query, by key. | The journal has them only where a debt is posted, changed or closed. Storing them in every leg adds up to 640 bytes for each allocation. The first query cannot look them up, because its captured view has no index of open debts. |
| Hidden funds have `hidden_party`, and JSON omits them. | `optional` fields change the SDK's types, and allocate four values for each leg event. |
| `cycle_id` is on participants' streams and in JSON. | On the binary ledger stream it adds 66 bytes to each leg event, and repeats the hashlock. |
| A refused found cycle lists the debts of each pair that were open and due around its submission. | The finder plans on pairs and the ledger chooses the debts, so a leg that reserved nothing has none. Recording a choice at each refusal would add work to a ledger exactly when it is overloaded. |

**Tokens and members** belong to no ledger, so their actions are history keys of the registry. The gateway writes them after the
action and repeats that until it succeeds: writing first would keep a leaked token valid while shard 1 is down. A gateway that dies
during such an outage leaves them only in its log.

**Submitted cycles.** A field in each record and outcome would add 40 bytes to the shards' hot path, and change a stored format. Instead a
shard stores one history value for each batch: the actor, and 8 bytes of each ID's digest, which it has computed anyway. `GetCycle` finds
it by the cycle's time of admission. A refusal that a gateway derives while the shard is down has no actor.
At 5,000 submitted cycles/s, this took 0.8% of the shard's CPU samples.

**Closes** have their actor in ledger 1's record of the day, written by the same command, so it outlives the history. **A token signed with
the key** names the admin as its issuer, and the registry lists that when it first records the token, which makes the action unique.

**Cost.** Rendering a posting's event takes 81 ns and 110 bytes with its actor, against 75 ns and 69 bytes. Legs have none.

**Searches.** `BenchmarkStoredDay` stores 3 million debts. These are the means of 10 complete searches by the busiest firm on all
14 ledgers, in two runs on 32 cores with load averages of 80 to 110 from other work:

| Search | First run | Second run |
|---|---|---|
| Its own invoice number, settled or open | 22-24 ms | 9-10 ms |
| An ordinary counterparty | 243 ms | 25 ms |

Two busy firms share most batches, so their closed debts take several pages. An index of closings by pair would remove that, at
the cost of one more index entry for every closing on the ledger's apply loop; it was not built.

**The busiest firm.** `BenchmarkBusiestFirm` stores 4 million open debts of 400,000 firms; the busiest has 369,000, with 8,466
counterparties. These are means of 10 calls in ms, as wall time and the cluster's CPU time, at load averages of 16 (before) and 32 (after):

| Call | Before | After | Change |
|---|---|---|---|
| Position on all ledgers | 9, 50 | 19, 97 | None: this row shows the noise. |
| Position by counterparty, all pages in turn | 244, 681 | 318, 420 | A page read every remaining ledger and kept one or two. It now reads one, then two, then four. |
| The same, `ListCounterpartyPositions` | | 74, 446 | The SDK reads the ledgers concurrently. |
| Search for a rare counterparty | 10, 29 | 16, 31 | The next row's change adds a round trip. |
| First closed page with the second dealer, half of the debts closed | 24, 332 | 21, 28 | The first ledger is read alone. |
| All 17,743 debts with that dealer, half of them closed | 4,146, 9,129 | 4,665, 5,245 | It still reads nearly the whole history, in pages. |

The 243 ms above was noise: at a load average of 110, that search took 38 ms (at most 131) and 156 ms of CPU time.
