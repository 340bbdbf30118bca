# The console paid on a double click, misstated held cash, and named one blocker

| Symptom | Cause | Rule now |
|---|---|---|
| A double click on "Stop retrying" paid. | "Send it again" took its position. The guard on `event.detail` fails if the element changes between the clicks. | All three buttons are always shown, above the notice whose height changes. |
| "Overdue and in doubt" gave each cycle's amount as its escrow. | A set-off leg holds no cash, and a cycle can have two cash legs on one ledger. | The page counts the cash legs on each awaited ledger, and sums up to 10,000 cycles of each list. |
| An explanation quoted a deposit to a member whose cap allows no cash. | The finder returned the first blocker, and tested the funds before the cap. | It lists all blockers in order of precedence, and gives a shortfall only if the first is a lack of funds. |
| Debts of 500,000 under a cap of 5 read "A cycle is under way". | A cap was a blocker only while it was completely in use. | It is one if the cycle's smallest debt needs more than 8 cycles. |

A delay before "Send it again" accepts clicks was rejected: any duration is too short for some users. Naming every cap below the
debt was tried first, and it blamed a cap for a payment that takes two cycles. The debt is rounded to three binary digits for
that comparison, so a counterparty cannot find the exact cap by amending its own debt. The finder keeps no obligation IDs, so
the gateway looks up a held debt with the caller's own rights.

**Tests.** `checkDoubleClickOnStop`, `checkUnconfirmedEscrow`, `TestExplanationNamesEveryBlocker`, and
`TestPaymentWhoseReplyAProxyLosesAppliesOnce`, which passed before these changes too.
