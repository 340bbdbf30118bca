# `backup verify` checked an earlier location

**Found by** a review of the fix for `accept-loss` in an outdated copy of the operator's directory.

**Symptom.** After `backup enable` or `backup disable` from another copy, the command verified the earlier location, and exited with 0.

**Cause.** It took the location from the directory's own file.

**Fix.** Without an argument, it compares that file with the machines' state.

**Cost.** If no machine answers, the operator must name the location.

**Test.** `TestVerificationNeedsThePresentBackupFile`.
