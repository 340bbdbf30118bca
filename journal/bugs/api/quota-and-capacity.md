# A restart renewed the quotas, and a few members could fill a ledger

**Found by** the project's own review of its limits.

**Symptom.** A member that had spent its daily quota of stored IDs got a whole one with each restart of its gateway. And 25 members at
their own limit of a million open obligations took a ledger's 25 million, after which nobody could post there.

**Cause.** The quotas were only in memory. A debtor's limit did not depend on what was left.

**Fix.** A gateway saves the spent counts in its data directory each second, and when it stops. From version 5, a debtor may hold at most
a fifth of the number that the ledger can still take. That is less than a million only above 20 million, where the alert fires. Each
further member at its limit then takes a sixth of the rest, so fifty such members leave every other firm over 4,000, and it takes over 90 to fill the ledger.

**Not built.** Quotas in the ledgers would be exact and shared by the gateways, but would add a counter to every write of the apply loop, and
their limit would be for each ledger, which the API does not promise.

**Cost.** A crash forgets a second of spending, and a lost or unreadable file renews the quotas once, with a warning. A gateway
whose members have spent over a minute of quota writes a small file each second. Above 20 million, a large debtor is refused earlier.

**Tests.** `TestQuotaSurvivesGatewayRestart`, `TestRestoredQuotaFollowsTheLimitAndTheClock` and `TestDebtorsShareShrinksAsTheLedgerFills`.

## A guaranteed share

Over 90 members could still fill a ledger together. No rule can tell them from 90 honest ones, so from version 8 each debtor has a share that no other can take:
5 million debts beyond the limits, divided by the ledger's accounts, and at most 1,000. That is 125 among 40,000 accounts.

A reserve within the limit would have cut honest debtors' limits long before a ledger is full.

**Cost.** A full ledger can hold a fifth more, and somewhat more than that if its accounts multiply after their shares were taken. A post that passes the limits runs no further check.

**Test.** `TestColludingMembersLeaveCapacityToAnother`.

## Still open

- Over 20 members can keep 22.5 million due debts open, which suspends the release at a value date. Releasing by debtor would need another order of the stored rows.
  `TestKnownIssueColludingMembersDelayNoValueDate` shows it.
- Fewer can cause a [shortage of memory](../../decisions/resource-shortage.md) on a small machine, which refuses everyone's posts. The guaranteed shares do not apply then, because they would use up the reserve.
- A member gets a whole quota on each gateway, as the manual of 0.5.0 promises. An exact quota for all gateways needs a round trip to one group before each write, which would then stop
  with that group. A quota in each ledger would allow more than the gateways' do wherever ledgers outnumber gateways. Neither was built; `TestKnownIssueQuotaCoversEveryGateway` shows it.

The operator admits the members, and can suspend them.
