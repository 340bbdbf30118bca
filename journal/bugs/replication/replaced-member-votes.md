# A replaced member formed a second majority

**Found by** an independent test of the operator's tools.

**Symptom.** Machine 2 was down and excluded when machine 3 hung and was replaced. Machine 2 came back with its old cluster
file, and machine 3 woke up. Every node was ready. After a crash of the leader, member 2 and the predecessor of member 3
elected a leader without an acknowledged deposit.

**Cause.** Generations existed only in each node's cluster file. A successor's survey skips an excluded peer, so nothing made
that peer load the new file before it was readmitted. Member 3 was then two processes, each in one quorum.

**Fix.** Every batch of messages between members lists the successors that the sender knows. The receiver adopts a later
generation and its address before it reads the messages, closes its connections to the predecessor, and repeats its survey if it
is fenced. An excluded member comes back only through such messages.

An adoption is kept in memory only. That suffices because an empty successor ignores a peer that has merely adopted it, so the
peers that its first survey hears have it in their files. A member without the file is one that was excluded then. The
predecessor's log does not exclude the others, so after a restart that member must hear one of them before it votes.

**Not kept.** The first attempt passed on only the generation, and made the peer unready. That is as safe, but the group then has
no spare member until the file arrives. Refusing every peer with other generations would stop a group during each distribution.

**Cost.** A new field in each batch, empty until a member is replaced. A peer that runs release 0.3.0 does not adopt anything.
Gateways, finders and other groups still need the new file to reach the successor.

**Tests.** `TestPredecessorFormsNoMajorityWithAStalePeer`, `TestEmptySuccessorAwaitsAPeerThatMayForgetIt`, and on real
processes `TestPeerWithAnOldClusterFileJoinsTheSuccessor`.
