# A closed day was read one block for each round trip

**Found by** an independent test on separate machines, whose audit read a day at 1.3 MB/s while every machine idled.

**Cause.** A block is about 40 KB, and each was requested only after the previous one. The audit had since been given concurrent reads, but `day verify` and `day unpaid` had not.

**Fix.** `archive.Reader` reads 32 blocks ahead for all three, and `day export` uses the same number instead of 8. An export's directory is still read in order.

**Cost.** Up to 32 decoded blocks in memory.

**Test.** `TestBlocksAreReadConcurrentlyAndVisitedInOrder`.
