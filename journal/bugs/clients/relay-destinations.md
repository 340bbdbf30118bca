# The relay misjudged pipes, Kafka and URLs

**Found by** a review against pipe(7), franz-go and net/http.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| 3 of 50 deposits survived a reader's crash | A write to a pipe counted as delivery | Wait until the pipe is empty; sync a regular file | `TestLineInAPipeIsDeliveredOnlyOnceItIsRead` |
| No recovery after a late grant | The producer keeps a refused `InitProducerId` | A new producer after each failure | `TestKafkaRecoversFromARefusedProducerID` |
| An oversized batch was repeated for ever | A fixed limit of 1 MB | Halve it, and count the delivered prefix | `TestKafkaAdaptsToTheBatchLimitOfATopic` |
| A compacted topic would keep one event a ledger | The key selects the partition | Deliver nothing to it, and log why | `TestKafkaRefusesACompactedTopic` |
| A webhook's key was logged | `*url.Error` quotes the URL | Log only the host | `TestWebhookErrorHasNoKey` |

**Limit.** A pipe cannot tell a line that was read from one that was processed.

**Cost.** With a cursor file, each delivery waits for a sync or for the reader.
