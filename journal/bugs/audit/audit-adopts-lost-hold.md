# The audit no longer noticed a lost hold or due time

**Found by** a second reader of the checkers, before any release.

**Cause.** The new checks of the order of debts took a debt's hold and due time from every event, so an amendment that dropped a hold would have passed.

**Fix.** Only a post, an amendment (the due time) and a hold or release (the hold) change them, as before.

**Cost** (from the code, not measured). None is expected, because the audit reads the same events.

**Tests.** `TestAmendmentDoesNotReleaseAHold`, `TestReleaseDoesNotAdvanceTheDueTime`.
