# Python and TypeScript had weaker copies of the Go SDK's rules

**Found by** independent tests of the clients, and a review against their standard libraries.

| Symptom | Fix |
|---|---|
| After a fork, Python confirmed 7 of 2,400 debts with another process's response, and renewed no token | A connection belongs to its process, and a child restarts the renewals |
| A batch's item said "no effect" after an attempt that applied | Items keep the uncertainty, as in Go |
| A frozen gateway cost 20 or 40 s, and an untrusted one was never left | Probe after 1 s of silence; try every address |
| A follower stayed on a gateway that was cut off from a ledger | A timeout for each ledger |
| A new authority ended the client, and `HTTPS_PROXY` was ignored | Read the CA file for each connection; open a tunnel |
| A proxy's 404 or a failing callback ended the renewals | Only a gateway's refusal ends them. Go had the first mistake too |
| Python sent on a connection that the gateway had closed | Check it first, and drop it after a minute |
| An oversized request was repeated, and an error named an index within a chunk | `BATCH_TOO_LARGE` halves the chunk; the index is the caller's |
| A position failed after JSON, or expired while its member was quiet | Normalize the keys; a callback for progress, and a start time |

Behind a load balancer, Go also reused its connection to a gateway that was cut off. With one address it now dials again, at most every 5 s.

**Cause.** The rules were written three times, and tested only in Go.

**Cost.** A call that takes over 1 s costs a probe, and Python's probe costs a handshake.

**Test.** `sdk/rules_test.go` runs one set of faults against all three.
