# A participant's stream stalled on a slow downlink

**Found by** an independent test of the clients. It was a regression from the timeouts of
[followed streams](sdk-stays-on-failed-gateway.md) and of [their ledgers](streams-stay-on-cut-off-gateway.md).

**Symptom.** With two addresses and 512 kbit/s, `FollowParticipant`, and so the agent, got no event of a batch of 1.6 MB in 150 s, and
downloaded 18 MB. Of 150 small batches it got 42. With the fix they take 26 s and 78 s, and no byte is downloaded twice.

| Cause | Fix |
|---|---|
| The timeout of 12 s counted whole messages. Its doubling was reset by the idle ledger's progress, with which each new stream began | Every read of the response's body restarts it |
| An HTTP/2 frame of 1 MiB takes 16 s, and the body has no byte of it until then | A client with several addresses accepts frames of 16 KiB |
| The idle ledger's progress queued behind the other's backlog, which counted as its silence | The wait for a batch with events counts only as far as that batch advances the newest `time_ms` of the stream, and only after the first progress message |

**Rejected.** Counting the connection's bytes would let pings and other streams hide a silent one. Not counting any silence while events
arrive would let one busy ledger hide another that the gateway cannot reach.

**Cost.** Smaller frames for a client with several addresses. It notices an unreachable ledger only once another ledger's history has arrived.

**Tests.** `TestFollowParticipantReceivesLargeBatchOnSlowDownlink`, which fails without any one of the three fixes, and
`TestLedgerSilenceExcludesTheTransferOfABacklog`.
