# Completion of the legs that a ledger has lost

**Problem.** If a ledger's disks and its log archive are all lost, it continues from its latest copy after `accept-loss`. It then lacks its legs of
every cycle that settled since, while the other ledgers keep theirs. A member had paid on one ledger without being paid on this one, and the
cycle read `SETTLED`. The lost debts that those legs had paid could also be posted and paid again. The only alternative rolled back all ledgers.

**What the survivors know.** A shard's outcome has every leg with its allocations, but neither the secret nor the lease. Each other ledger of the cycle has the
terms and, in its journal, the secret. Nobody knows the lost deposits, transfers, or the posted amount of a lost debt.

**Options.**

| Option | Why not |
|---|---|
| Repeat each leg as ordinary posts and direct payments | It needs no new rule. But a set-off leg needs cash, a leg with several debts is not atomic, a rejection uses up its request ID, and statements, `GetCycle` and the audit would all still show a split cycle. |
| The shard's leader pushes the legs by itself | The driver does no I/O and reads no history, and the shard has dropped the secret. |
| Lock and claim the leg again, by an operator's command (chosen) | Every reader sees an ordinary claimed leg, with the cause `COMPLETION`. |

**Rules.**

- From the first entry after an accepted loss, the ledger makes no payment (deposits go on) and closes no day. The finder would otherwise net the reopened debts within a second,
  and a closer would fence the days of the lost legs. `accept-loss` runs the completion at once, and that ends the state unless a leg lacks funds: in a test that resumed regardless, the finder netted the debts of 379 of 388 such legs before their deposits were repeated. `ledger resume` always ends it.
- Meanwhile the ledger reports its loss time as unknown. The shard therefore leaves a revealed cycle in flight, instead of logging `PARTIAL` a second after
  the ledger's return, and it logs `SETTLED` once the leg is completed.
- Exactly once rests on the ledger's own record of the submission, which the command reads in the same entry. It is applied only from the cycle's
  first timeout on, when no delayed reservation can lock again. A cycle whose record may have expired is left out.
- A debt that was posted after the copy is opened with the sum that the lost legs have paid of it, before any leg. Its ID is then used, so a member that posts its
  day again does not owe it twice, and a leg without funds leaves its payee an open debt instead of nothing.
- A cycle is completed on all its legs on the ledger or on none. Cycles are tried in the order of their outcomes, and again while any succeeds.

**Limits.** A cycle that was wholly on the lost ledger has no surviving secret. Nobody has paid or been paid for it, so its debts are only reopened, and are netted
again. A partly paid lost debt returns with only its paid part. Its repeated post opens the rest as `ID.rest` (at first it got `ID_CONFLICT`, which lost the rest);
reopening the settled debt would have needed a new event in statements and the audit. A run holds all lost cycles in memory.

**Measured** on 4 ledgers, 3 replicas and 4 cores, with opening balances of 0.15 of the gross debts, and all processes killed 12 s after the backup's last copy:
`accept-loss` took 48 s and completed 80,397 legs. 48 lacked their funds, and 793 were of cycles on that ledger alone. Conservation held. Cycles that were in flight
get their outcome only after the completion, which can pass their bound. A first version listed the cycles before it read the ledgers' clocks, and so reported 582 legs
of later cycles, which had settled in between, as missing.

## Cycles that a shard has lost too

The first version found cycles only on the shards. After the loss of a ledger, a shard and the log archive, an independent test had 356 split cycles that
only the audit listed. Under the default placement all groups share three hosts, so that is likelier than the loss of one group.

Each other ledger of such a cycle has its terms, its secret and its own legs. The run now lists their claims of the interval, and in a ring a leg's
parties follow from its neighbours. Only the debts that it has paid are unknown.

| Option for the debts | Result |
|---|---|
| Open a debt under a made-up ID, and pay that | A member that repeats its lost post, or whose debt is in the copy, owes twice. |
| Pay without a debt, and credit the pair's later posts | A new kind of balance in the ledger, its statements and the audit. |
| **Pay the pair's oldest debts, as a found cycle does** | Chosen for found cycles. The pair's total is right. If the pair owes too little, its post is lost too, and the leg waits for the repetition. |

At first clients' cycles were completed in that way too. In a load that paid each invoice only in part, the inferred legs then closed the remainders of invoices that no client had
chosen. The other ledgers have the digest of a client's submission, so the run now tries each open debt of the payer until the digest matches. That also finds the member between two lost legs.
A leg that has paid several debts is not found, and stays listed. In that load, with 3 ledgers and 12 members, a limit of 50,000 guesses for each cycle left 27 of 523 legs after the posts were repeated.
With a million, another run completed all 608 in 4.7 s.

The shards' cycles go first, so that an inferred leg takes no debt that one of theirs names. `accept-loss --without` does not wait for lost posts, because it exists to resume service.

The inferred cycles first ran oldest first. If lost posts were repeated in another order, a found cycle then took the debt of a later client's cycle, which could never be completed.
Running all clients' cycles first was rejected, because one could take the funds that an earlier found cycle passes on and gets back. A client's cycle now overtakes only a found cycle of its own pair.

A hold is lost with its interval, so an inferred leg can pay the held debt instead of the next one. No group has a trace of that hold, so the report lists each inferred leg with its parties.

**What cannot be inferred.** Let A pay X and X pay B on the lost ledger, in a found cycle. The other ledgers have the same state for every X, and X's debts may be lost too. So no rule pays
the right member in all those runs. Such a cycle is listed for A and B, and its debts stay payable. A guess from the open debts would close the invoices of a member that was not in the cycle.

## Lost restrictions

A suspension for all ledgers was silently absent from the ledger that had lost it. Copying whatever another ledger marks as set for all ledgers, as an
[added ledger](inherited-controls.md) does, would undo an exemption on this one, even after a decision that lost nothing. So only the members that an operator has configured during the loss
are compared, after the legs, and once for each loss. A lifted restriction has no such mark, and stays in force. A member's own change is no operator's action, so it repeats that like its other writes.

A restored suspension at first refused the legs of a second run, as after a repeated deposit. That run then ended the completion with the cycle split. Restoring the controls only at the end would have lost them if the
operator resumed the ledger instead. So a completed leg and a restored debt now ignore suspensions and caps: they have passed those of their own time. A suspended member's own repeated post is still refused.

## The audit

It exempted every leg with the cause `COMPLETION` from the timeouts, so a ledger could have hidden any late claim that way. Such a leg now needs an earlier accepted loss of its ledger, and a first timeout within an hour of the last one.

## The finder during a completion

On an overloaded machine, `accept-loss --without` had not returned after 5 minutes. Meanwhile the finder had submitted 235,000 cycles at an offered 200 a second, because a ledger that awaits its
legs refuses with `LEDGER_PAUSED` but has no pause event. The completion reads every one of those cycles. That refusal now starts the probe of one cycle a second, as an unavailable ledger does.
A pause event would have told members that an operator had paused the ledger, and its end would have had to leave such a pause in force.

## Under chaos

The simulation has no operator's client, and the usual chaos run must fail its audit after any accepted loss. So `cervane chaos --lose-data` is a run of its own. It stops the log archive under load, wipes a ledger, and with an odd seed
the shard, and then accepts the loss and repeats every post. It requires conserved money, debts that equal the posts for each pair, and that the audit's split cycles are exactly the listed ones.

| 3 ledgers, 100 chains/s, one run each | Completed legs | Split cycles, all listed |
|---|---|---|
| Seed 2: the ledger | 822 | 0 |
| Seed 1: the ledger and the shard | 607, all inferred | 232 |

With so few ledgers, a leg has a one in three chance of being followed by another on the same ledger.

## Legs that wait (version 8)

Independent tests showed that the runbook could not fund a leg whose funding was a lost transfer, and that it gave up at a lost release or amendment.

| Option for the funds | Verdict |
|---|---|
| Complete every leg at once, and let the payer overdraw | No cycle would wait. But balances would be negative in statements, the audit and a vault's backing. |
| Admit every transfer of an operator | A back office's new payments would take the legs' funds, and members could repeat nothing. |
| A flag on each repeated write | Every client would have to change. |
| **The ledger learns its waiting pairs, and admits a payment whose payee lacks funds for one** | Chosen. A payer that cannot make such a payment counts as lacking funds too, so chains unwind without an operator. |

Completing the legs in strict order does not avoid a gridlock either, because a leg can overtake an earlier transfer of its payer. The runbook resolves that with a temporary deposit.

The ledger raises a debt for each leg in the entry that completes it. Raising it once by the sum of the missing legs, as a lost debt is restored, races with a watcher's claim and with a second run.
It stops trusting a leg once it has made payments without it, since those may have paid the same debt. For that reason `ledger resume`, which the vault's steps end with, no longer ends the completion.

The two limits above are lifted. The member between two lost legs is now chosen among those with both debts: the finder could have chosen it, and a valid cycle is better than a split one.
Only the first ledger that lacks a party chooses, so two runs cannot differ. Storing the whole cycle with each leg was not built, because every cycle would pay for it.
For a client's leg with several debts, the first attempt read the client's repeated submission from the shard, but the shard withdraws that at once. The operator now passes it, and its digest confirms it.

**The drill.** `TestAcceptedLossLeavesNoCycleSplit` failed for 6 of 8 seeds on release 0.5.0. It then failed for 7 of 12 on the first version of these rules, and showed two
faults: a voided withdrawal could not be repeated, and each run forgot the payers of a chain of transfers. Its moves and trades start on an intact ledger, because an undone cycle needs the temporary deposit.
