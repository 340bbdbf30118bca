# A restarted local cluster could take another cluster's port

## Cause

The first guess was that a local cluster releases its ports before the nodes start. It does not: a bound socket keeps each port until `Stop`, also
while a node restarts. Only a restore releases them, and `Start` then reserves each again or selects another.

That second reservation was the defect. To keep its API address in spite of connections in `TIME_WAIT`, a stopped or restored cluster bound the previous port with
`SO_REUSEADDR`. This also succeeds on a port that another cluster has reserved meanwhile, while its node is starting or down. The node that listened second exited.

Two smaller causes were in the fixtures. Simulated machines drew one of 62,500 loopback networks without checking that it was unused, and all listen on port 7400.
The test of replay runners closed its listeners before the runners opened theirs.

## Options

| Option | Verdict |
|---|---|
| A new API port after each restart within a minute | Clients keep the address. |
| Pass listening sockets to the nodes | A connection to a node that is down would wait instead of being refused. |
| A loopback address for each cluster | Linux only, and the certificates and the manual name `127.0.0.1`. |
| A lock file for each port | Needs a directory that all users share. |
| A UDP socket on the same port as the lock | Chosen. It has no `TIME_WAIT`, and ends with the process. The same lock reserves a loopback network. |

A cluster of release 0.4.0 takes no such lock.
