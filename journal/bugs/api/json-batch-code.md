# A large JSON batch lost the code BATCH_TOO_LARGE

**Found by** an independent test of the gateway's fixes.

**Symptom.** 25,000 writes were refused with only the status `invalid_argument`.

**Cause.** The lower limit on JSON objects made that a decoding error, which Connect answers by itself.

**Fix.** The codec counts the items without decoding them, and leaves the refusal to the handler.

**Cost.** None.

**Test.** `TestOversizedJSONBatchIsNotDecoded`, which now expects the count instead of an error.
