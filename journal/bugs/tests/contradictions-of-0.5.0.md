# The manual of 0.5.0 contradicted itself

**Found by** an independent list of the release's promises.

**Cause.** As [before](manual-contradictions.md), a fact stood in several pages, comments and help texts, and a change rewrote only one.

**Fix.** Each pair now says what the code does.

| Subject | The texts said | What holds |
|---|---|---|
| An auditor | It changes nothing; it credits deposits | It changes nothing unless a vault names it as an attestor. |
| `PARTIAL` | Only without the guard; also after a lost leg | Both. |
| Benchmark targets | One in `--help`, another in the manual | The manual's, for `failover`, `idle` and `settlement`. `tiered --help` has the target at its default rate, and the manual those at higher ones. |
| A resumed stream | It repeats nothing; a flat one repeats a large entry | Each part of an entry has its own cursor. Only a binary part above 4 MiB repeats the previous one. |
| A paying close | Oldest first; urgent first | Urgent, and then oldest first. |
| Removal and retirement | No funds or debts; no trades or withdrawals either | None of them. |
| An operator's cancellation | It writes off the rest; a confirmed debt refuses it | A confirmed debt first needs its creditor's consent. |
| An ID's length | 128 bytes; 64 | 64 for a trade, otherwise 128. |
| `cycle watch` | Operators only; auditors too | Both. |
| Approvals of trades | None; every post | Those that the [guide](../../../docs/guides/treasury.md#approvals) lists. |
| Reads | All are linearizable; advice is not | All but the finder's explanations and funding advice. |
| `repair_delay` | A restart changes settings; it needs none | It needs none. |

**Cost.** None.

**Tests.** No test compares prose.
