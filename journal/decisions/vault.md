# A ledger backed by a vault

## Problem

The ledgers stand in for chains, and none could hold a real asset. A prototype that called `Deposit` for each on-chain deposit ran end to end, but an operator's own
deposit then created unbacked money, and the audit passed.

| Design | Verdict |
|---|---|
| Every leg is an HTLC on the chain | A whole chain carries about 100 legs a second, and the peak needs 570 on each ledger |
| **A vault funds an ordinary ledger** | Chosen. It is custodial |

## Who may credit a deposit

| Option | Verdict |
|---|---|
| The ledger's leader polls one adapter | That adapter could issue funds and withdraw them, and the attestors would sign whatever the ledger orders. Two of three would protect nothing |
| An operator's token for each attestor | One leaked token could withdraw for any member |
| **Two of three attestors report the same events, with auditors' tokens** | Chosen |

The vault numbers its events, so a report is a range of numbers and not of blocks. A node that omits a log is then noticed, a block may hold more events than a request, and an idle chain logs nothing.
Two reports must be equal. Each attestor shortens its own to the shortest of the others, so two honest ones converge in one step, and a false one can only make the steps short.

## Who is credited

Binding addresses to members needs signatures, a delay for changes and a suspense account. Instead the deposit names its member, and one for another name is ordered back like any payout.
The membership is looked up by the gateway, outside the digest on which the attestors agree.

## Payouts

Each attestor sends its own transaction with cumulative totals, and the contract pays up to the second-highest. That costs more gas than one transaction with two signatures, but the attestors need no channel between them,
share no nonce, and sign no message that another chain could accept. The contract returns how much a call would change, so an attestor simulates first and sends nothing useless.
A failed transfer is skipped. It gets a fixed amount of gas, because an estimate would otherwise find the least gas at which the call succeeds by skipping it.
The gas limit times the fee cap stays within 1 ether, the default of Geth's `--rpc.txfeecap`, which Anvil lacks. With a fixed batch of 50, Geth would have refused every fee cap above 70 gwei, and each refusal raised it further.

Totals make a repetition harmless, but a ledger that forgot a withdrawal could pay the same funds to another address. So a gateway lists payouts only if a leader that is attached to the log archive has applied
the state that it read, with no accepted loss since. A restore or an accepted loss can still go back further.

| Protection after a loss of data | Result |
|---|---|
| The attestors pin the cluster's ID, and wait until the ledger has read the chain as of their start | Paid twice in two tests on processes. `accept-loss` keeps the ID, and a payment that was mined but not final was unknown. Signatures for a blocked address also outlived a restore, and a later withdrawal of 1.00 released 100.00 |
| Pay at most the caller's own total, and change the pinned ID at an accepted loss | Not built. A transaction of the lost history that is mined late would still pay |
| **A fencing token** | Chosen |

At its binding and at each loss, the ledger takes a new incarnation ID. Two attestors start it in the vault, which from then on refuses every other ID and forgets its signatures. That is a numbered event like a deposit,
so a ledger that has applied it knows every payout of its earlier incarnations. Until then, and until those are repeated, it moves no money and cannot be resumed; otherwise a member could spend the funds that it had withdrawn.
While it reads the lost interval it credits every name, because returning the deposit of a forgotten member that had withdrawn it stopped all payouts.

An independent test found a recovery that could not finish: a lost transfer had funded the lost withdrawal, and the suspension refused its repetition. So while the ledger knows of an overpayment, an operator may
transfer funds and pay debts, with the usual approvals. Letting members do so would let one spend what it had withdrawn. A repeated withdrawal without funds keeps its ID.

### A copy from before the binding

Such a ledger does not know that it had a vault, and `bind` was refused until it was resumed. It then credited the first 500 events, and a member spent funds whose payout came in a later report.
It also returned the deposit of a forgotten member that had withdrawn it. Either leaves an overpayment that nobody can repeat, which stops all payouts. `TestRestoredLedgerPaysNothingTwice` showed the first on real processes.

| Option | Verdict |
|---|---|
| Only allow `bind` while payments are suspended | An operator who resumes first, or binds a new cluster, still has the fault |
| Suspend at the first event of another incarnation | Deposits can precede that event by more than one report |
| Every binding suspends the ledger until an operator resumes it | Safe, but a further step in every setup |
| **Events that precede the ledger's own incarnation suspend it, and its start ends that** | Chosen, with the first option. Only those events fund the ledger, so nothing can be spent earlier |

An overpayment, an operator's pause or a loss leaves the end to the operator. The price was that a misspelt deposit from before the first incarnation was credited to its name; see [its fix](../bugs/vault/misspelt-deposits.md).

## Result

`go test -C evm ./attestor -run UnderFaults -operation-count 10000 -seed 4127`, one run of 49 s on 3 cores of a busy machine, with the fencing token and the rule above: 4,921 final deposits and 5,558 withdrawals reconciled exactly with each member's balance, each
recipient's tokens and the vault's holdings. The faults were reorganisations of 1 to 3 blocks, dropped transactions, fee spikes, finality stalls, outages of the chain during which a cycle settled,
and kills of the ledger's leader and the log archive. The attestors ran in the test's process, and were cancelled and replaced instead of killed. A run with seed 77, before the fencing token, had reconciled 4,681 and 5,532.

## Not built

- A daily limit on payouts in the contract.
- A change of the attestors' names on the ledger. Their tokens and their keys can be replaced.
- A limit on the addresses of returned deposits. The least deposit bounds them by cost.

## Which request a lost payout was

The chain has only an address and its total. The ledger took any withdrawal that fitted an overpayment for its repetition, and a returned deposit too.

| Option | Verdict |
|---|---|
| Admit a repetition only from an operator's token | A back office sends members' new withdrawals with such a token, and retries them. |
| Append the requests' IDs to the attestors' transactions | It publishes members' IDs, needs each payment's transaction to be read, and covers no payout from before the upgrade. |
| Remember what an operator has set off, and refuse the member's next equal request | Another guess: a weekly payment uses up the mark, and the repetition is then paid. |
| **An operator's `is_already_paid`, under the member's request ID** | Chosen. The flag is no part of the digest, so the member's repetition is a duplicate. The command refuses to invent an ID. |

An overpayment is now its own amount, which only a payment raises and only that flag lowers. The last guess, that a payment had returned an invalid deposit, is [gone too](../bugs/vault/deposits-of-a-lost-interval.md).
