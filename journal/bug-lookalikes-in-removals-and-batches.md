# Look-alikes break a refused removal and a large batch

**Found by** an independent test of the gateway. Both are open, without a test.

- A deposit refuses the removal of `alice` after `Alice` has been added during its wait. She stays removed, because `undoRemoval` ignores a match that is another member.
- A batch of 4.5 MB with 9,900 posts to a long look-alike gets `BATCH_TOO_LARGE`, because the rejections' messages take the ledger's command past 12 MiB.
