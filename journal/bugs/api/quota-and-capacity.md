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

## Still open

Members that act together can still fill a ledger or delay its value dates, and a member gets a whole quota on each gateway. A capacity that is reserved for each of
5 million possible members would leave five debts each. The operator admits the members, and can suspend them. No fix has been tried; the
[share of a ledger's time](../../decisions/fair-share-of-a-ledger.md) is the only limit that covers all gateways.
`TestKnownIssueColludingMembersLeaveCapacityToAnother` and `TestKnownIssueQuotaCoversEveryGateway` show both.
