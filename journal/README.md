# Journal

Each entry records one design decision, measurement or bug: the problem, every option with its numbers, and what failed. An entry
describes the code of its time. [The manual](../README.md#documentation) describes today's, and
[the known issues](../README.md#known-issues) list the bugs that are still open.

| Directory | Contents |
|---|---|
| [decisions](decisions/README.md) | Why each part is designed as it is |
| [measurements](measurements/README.md) | Benchmarks, costs and independent checks |
| `bugs` | Causes, fixes and tests, by area: [api](bugs/api/README.md), [audit](bugs/audit/README.md), [backup](bugs/backup/README.md), [clients](bugs/clients/README.md), [close](bugs/close/README.md), [console](bugs/console/README.md), [guards](bugs/guards/README.md), [imports](bugs/imports/README.md), [machines](bugs/machines/README.md), [members](bugs/members/README.md), [moves](bugs/moves/README.md), [netting](bugs/netting/README.md), [outcomes](bugs/outcomes/README.md), [recovery](bugs/recovery/README.md), [replication](bugs/replication/README.md), [tests](bugs/tests/README.md), [tokens](bugs/tokens/README.md), [vault](bugs/vault/README.md) |

[round-results.md](round-results.md) lists each bug of release 0.5.0 as fixed, attempted or not reached. `scripts/index-journal.sh` writes the index of each directory.

## Read these first

1. [Timeout staggering](decisions/timeout-staggering.md)
2. [Reservation order](decisions/reservation-order.md)
3. [Outcomes from ledger facts](decisions/outcome-from-ledger-facts.md)
4. [Replication](decisions/replication.md)
5. [The restart fence](decisions/restart-fence.md)
6. [The ledger's state](decisions/ledger-state.md)
7. [The layout of history](decisions/history-layout.md)
8. [The finder's pairs](decisions/finder-pairs.md)
9. [State-machine versions](decisions/state-machine-versions.md)
10. [Cluster throughput](measurements/cluster-throughput.md)
