# Who made a cycle stale, why a debt is open, and who holds the lease

Three faults of the finder had one cause: it drew a conclusion from a signal that did not carry it.

## Retractions

A refusal names the stale leg, and the finder penalized its payer. Once a creditor could hold a debt, it could have its
debtor left out of all netting. The journal already named the token of each write. The finder now remembers whose write turned a
debt or an account negative under planned cycles, and judges when the refusal's hold ends, by which time that write has arrived.
Inferring the party from the hold's flags was the first plan. It fails for a release, which can lower a pair's amount too, by
pushing a large obligation out of the oldest 64. A penalty that only the finder knew survived `participant resume`, because the
ledger had no record to clear; the journal now marks each resumption.

## Explanations

The finder has one amount for each pair, so it cannot know which obligation a planned leg will pay. It now reports the ledger's
remainder, and counts legs that no ledger has granted as open debts.

To name a hold or a value date elsewhere in a cycle, a gateway could ask 14 ledgers for both parties' ineligible debts. Most open
debts have no cycle and a dealer as one party, so nearly every explanation would scan a dealer. The finder instead keeps the
ineligible obligations in linked lists, which costs an eligible posting nothing.

## The lease

A lease expires while its shard fails over, and the holder's renewal then queued behind the submissions that it resent. Renewals
now have a client of their own. A standby counts the shard's answers without a renewal, and restarts that count after the first gap.
A longer lease was rejected, because it delays every real takeover.
