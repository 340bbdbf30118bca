# bugs/replication

- [The instructions after a refused acceptance were wrong](accept-loss-instructions.md)
- [An acceptance in a group of mixed builds started no loss epoch](acceptance-without-epoch.md)
- [An accepted loss discarded the most complete log](accepted-loss-elects-prefix.md)
- [An accepted loss joined two logs, or discarded one](accepted-loss-joins-logs.md)
- [An old disk acknowledged entries that it lacked](acknowledgement-during-replay.md)
- [A ledger that was added during a correction of the clocks settled nothing](added-ledger-during-correction.md)
- [A follower that skipped its backlog blocked a failover](backlog-skip-blocks-failover.md)
- [A shard's leader stayed on a machine that was too slow for its driver](busy-driver.md)
- [A short jump of two clocks destroyed history](clock-jump.md) (known issue)
- [A step of most clocks fired timeouts early](clock-step-fires-timeouts.md) (known issue)
- [Damage in cold history showed only when it was read](cold-damage.md)
- [Only a shard's leader knew of a ledger's commit](commit-seen-by-shard-leader.md)
- [One of two concurrent acceptances failed with a false error](concurrent-acceptance.md)
- [A crash just after an acceptance fenced a group of one again](crash-after-acceptance.md)
- [A crash just after a start lost the check by a late witness](crash-loses-restart-gap.md)
- [One wrong bit in `owner` kept a replica down](damaged-owner-file.md)
- [A deposed leader's entry hid a rollback](deposed-leader-hides-rollback.md)
- [A disk from before an accepted loss never caught up](disk-from-before-accepted-loss.md)
- [`cluster accept-loss` succeeded and left the group fenced](early-accept-loss.md)
- [A node that restarts early in an upgrade cannot write](early-restart-during-upgrade.md)
- [A follower whose reads hung made statements and lists fail](follower-with-hung-reads.md)
- [A full disk ended a node, and nothing repaired it](full-disk.md) (known issue)
- [One disk from before an accepted loss fenced a healthy group](gap-before-accepted-loss.md)
- [The handover skips an old member with network latency](handover-skips-lagging-member.md)
- [A member with a hung disk was ready, and could block an election](hung-disk.md)
- [A lagging leader kept its restarted peer fenced](lagging-leader-fenced-peer.md)
- [A lagging watermark fenced a ledger that had lost nothing](lagging-watermark-fence.md)
- [A group that restarted from genesis ignored late witnesses](late-witness-empty-group.md)
- [A late witness was ignored after a start with slow clocks](late-witness-slow-clock.md)
- [A leader whose reads hung kept the leadership](leader-read-hang.md)
- [A logged commit replaced a follower's evidence of a rollback](logged-commit-hides-a-lost-one.md) (known issue)
- [An accepted loss was guessed from the increase of the term](loss-guessed-from-terms.md)
- [A majority that had lost a commit quarantined its holder](lost-commit-holder-quarantined.md)
- [A mark outlived the move of its data directory](mark-of-moved-directory.md) (known issue)
- [One machine's slow clock set every group's time at a start](one-machine-sets-start-time.md)
- [One slow clock stopped a ledger's time](one-slow-clock.md)
- [A record above 256 MiB destroyed its ledger](oversized-record.md)
- [A partial reboot during a backward correction stopped the ledgers' time](partial-reboot-during-correction.md) (known issue)
- [A leader's pause at two moments outlasted itself](paused-leader.md)
- [A replaced member confirmed a voting record](predecessor-confirms-record.md)
- [Quarantine destroyed the last good copy](quarantine.md)
- [A rebooted group served old disks while its archive was silent](reboot-without-archive.md) (known issue)
- [A rolled-back gateway vouched for a stale copy](rebooted-gateway-vouches.md) (known issue)
- [A voting record on a disk was rolled back with it](record-on-disk.md)
- [A reordered answer spread one wrong clock to a second member](reordered-clock-answer.md)
- [A replaced member formed a second majority](replaced-member-votes.md)
- [A reported loss was forgotten at a restart](reported-loss-forgotten.md)
- [A returned disk was not compared after a compaction](returned-disk-after-compaction.md) (known issue)
- [A returned disk and an empty member replaced the served history](returned-disk-is-elected.md)
- [A disk that no acceptance compared joined another history](returned-disk-joins-logs.md)
- [A returned disk and one restart stop a serving group](returned-disk-stops-group.md)
- [A rollback went unnoticed although some node knew of it](rollback-witnesses.md) (known issue)
- [A late witness that had not restarted was ignored on a slow clock](running-witness-slow-clock.md)
- [One fast clock made a group report a loss after two acceptances](second-acceptance-lower-term.md) (known issue)
- [Two ledgers kept their skew throughout a correction, and the status passed](skew-lasts-through-correction.md)
- [A very slow follower stays behind](slow-follower.md) (known issue)
- [A snapshot never crossed a slow link](slow-transfer.md)
- [A witness that was still starting missed a rollback](slow-witness.md)
- [Failed snapshot transfers were repeated at once](snapshot-retries.md)
- [A restarted group chose a time that the others did not have](start-time-regressions.md)
- [A starved follower delayed a failover](starved-follower.md)
- [A starved leader kept its role for seconds](starved-leader.md)
- [The term IDs of a witness that answered in time were not compared](survey-ignores-witnessed-terms.md)
- [Two lost disks of three gave an old balance](two-disks-lost.md)
- [A group stopped although a majority was running](two-members-stop.md)
- [A member that could send but not receive stayed in its group](unreachable-member.md)
- [The upgrade from 0.2.0 made a shard's digests diverge](upgrade-digest.md)
- [The wait for NTP ended with a wrong time](wait-for-ntp-ends-early.md)
- [The wait for readiness missed a node that stopped meanwhile](wait-skips-ready-nodes.md)
- [On a slow clock, a restart reports an accepted loss again](watermark-outlasts-acceptance.md) (known issue)
- [A whole copy needs `accept-loss` after the loss of a gateway](whole-copy-needs-decision.md) (known issue)
- [A wiped group started from genesis](wiped-group-starts-again.md)
