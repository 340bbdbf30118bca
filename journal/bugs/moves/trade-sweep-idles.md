# Funded trades waited 80 s on an idle cluster

**Found by** an independent test at the limits. 500,000 had become ready together.

**Cause.** A sweep skipped every trade while 20,000 were in flight, and then paused for four times its reading time, which those swaps had lengthened. Swaps in doubt counted against the same limit.

**Fix.** A page waits for capacity, in which the swaps with a silent ledger do not count. A pause lasts at most 5 s. The 500,000 then took 29 s on 4 shared cores, with no gap above 4.1 s; the find had 143 to 168 s on a busier machine.

**Cost.** A ledger with very many unfunded trades is scanned more often.

**Tests.** `TestFullSettlerWaitsOnlyForLedgersThatAnswer`.
