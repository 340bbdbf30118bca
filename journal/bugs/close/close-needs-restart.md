# A close needed a restart after a full disk

**Found by** a review of the project's own records.

**Cause.** After an error that is not retryable, a gateway never built that day's statements again.

**Fix.** It tries again after 5 minutes, and doubles that delay each time, because a failed attempt can leave blocks in the archive.

**Cost** (from the code, not measured). Each failed attempt can leave blocks in the archive.

**Test.** `TestStatementsAreBuiltOnceTheCauseOfAnErrorHasEnded`.
