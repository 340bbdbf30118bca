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

Totals make a repetition harmless, but a ledger that forgot a withdrawal could pay the same funds to another address. So a gateway lists payouts only if a leader that is attached to the log archive has applied
the state that it read, with no accepted loss since. A restore can still go back further. It changes the cluster's ID, which the attestors pin, and the ledger then learns of the forgotten payouts from the chain, and orders none until they are repeated.

## Result

`go test -C evm ./attestor -run UnderFaults -operation-count 10000 -seed 77`, one run of 56 s on a busy machine: 4,681 final deposits and 5,532 withdrawals reconciled exactly with each member's balance, each
recipient's tokens and the vault's holdings. The faults were reorganisations of 1 to 3 blocks, dropped transactions, fee spikes, finality stalls, outages of the chain during which a cycle settled,
and kills of the ledger's leader and the log archive. The attestors ran in the test's process, and were cancelled and replaced instead of killed. No test loses a backed ledger's disks or restores it;
one makes a payout that the ledger has not ordered, which is what a restored ledger sees.

## Not built

- A daily limit on payouts in the contract.
- A change of the attestors' names on the ledger. Their tokens and their keys can be replaced.
- A limit on the addresses of returned deposits. The least deposit bounds them by cost.
