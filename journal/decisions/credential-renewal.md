# Renewing credentials that have expired

## Problem

Each of these was reproduced by a test in `internal/operator/cluster/rotate_test.go` before it was fixed.

| Symptom | Cause | Fix |
|---|---|---|
| `rotate`, `status` and `backup` fail after a year | They all load the admin's certificate first | Renew it on load; whoever holds `ca.key` may do so anyway |
| No way back from an expired authority | Its three steps need nodes that answer | `rotate` runs them at once, since no node can connect |
| The metric showed a year with the authority at two days | It read only the leaf | The minimum of the chain, and a metric for the authority |
| Files copied as root, then chowned, were never loaded | The size and modification time had not changed | Retry every second after a failure |
| Old tokens worked after `--token-key`, and new ones did not | Gateways read the key once | It is reloaded with the certificate |
| The SDK failed after `--authority switch` | It read `CAFile` once | Read it for each connection |

## Rejected

- Adding the owner and mode to the files' fingerprint covers `chown`, but not a certificate that is not yet valid, or a
  full descriptor table.
- Replacing an expired authority in any command would cut clients off as a side effect of `status`.
- Accepting the previous token key for a while defeats a rotation after a leak. The price is that, on separate machines,
  the operator's API commands fail between `rotate --token-key` and the distribution.

## Liveness on a slow link

With two gateways the SDK pinged after 250 ms without a complete frame, and closed the connection if the answer took 1 s.
A 1 MB frame takes 1.7 s at 5 Mbit/s, and the answer queues behind it. Smaller frames were rejected, because the answer
still waits for everything in the socket buffers. The connection now fails only if no byte arrives within 1.25 s of a write.
