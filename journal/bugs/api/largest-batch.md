# A batch within the limits was refused as too large

**Found by** a review of the size limits, and seen once in a test of the API.

**Symptom.** A participant's batch of just under 8 MiB got `BATCH_TOO_LARGE`, without effect.

**Cause.** The gateway adds the debtor's or the operator's name to each write, and a group's limit for a command equalled the API's.

**Fix.** A command may have 12 MiB. That covers two names for each of 10,000 writes.

**Also measured.** The response to 10,000 holds of the largest obligations has 10 MB. The SDK and HTTP/JSON read it. Another gRPC client must
raise its own default of 4 MiB or use `WriteStream`, which the manual now says. Leaving the obligations out of a large response was rejected,
because programs on the SDK read them.

**Test.** `TestLargestBatchIsAppliedAndAnswered`.
