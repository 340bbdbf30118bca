// Package witness lets a group whose majority has restarted check its log and its clock against the other nodes. Every
// node runs a Server, and each replica has a Client. See docs/internals/replication.md.
//
// Every node is a witness: it remembers the time, term, index and last term IDs of the replies that each group has
// sent it. It keeps them in /dev/shm, and saves them each second in the file witness. A ledger's watermarks are also
// evidence about the other ledgers. A shard's leader logs what it has witnessed, and its followers save that too.
//
// When a majority is fenced, each replica asks every other node, and waits up to 2 s for silent ones. A ledger waits up
// to a minute for the other ledgers to load their state, and a rebooted majority waits for its log archive without a
// timeout. After the group has resumed, its replicas keep asking the silent witnesses. If one knows a commit that the
// group lacks, the replicas exit, and are fenced from their next start on. A restored group ignores witnesses and voting
// records once.
//
// An accepted loss starts a loss epoch, which supersedes all earlier evidence. The epoch is the time in seconds since
// 1970, and at least one more than the highest known epoch. The Raft term becomes the epoch times 1,000,000, so that it
// exceeds every lost term. The first entry of an epoch records the decision, and snapshots keep the last 256 decisions.
package witness
