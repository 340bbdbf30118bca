# `day verify` made the log archive read a moved day 10 to 12 times

**Found by** an independent test of the verification's read-ahead.

**Symptom.** The archive read 108 MB for a day of 8.6 MB.

**Cause.** Concurrent reads of one record's blocks each fetched it. The whole cache also expired each second, so a slower fetch was dropped on arrival.

**Fix.** Reads of one record share one fetch, and each record expires a second after its arrival. The archive read 8.35 MB for a day of 8.35 MB (one run).

**Cost.** A fetch continues for up to 30 s after its reads have been canceled.

**Tests.** `TestConcurrentReadsOfAMovedRecordShareOneFetch`, `TestFailedFetchOfAMovedRecordIsNotCached`.
