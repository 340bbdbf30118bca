# A daily follower expired at an added ledger

**Found by** an independent test of the clients.

**Symptom.** A Python or TypeScript job that began with `start_time_ms`, and always followed until a day's end, got a permanent `CURSOR_EXPIRED` once a ledger was added after `history_retention`.

**Cause.** Only a follower of all ledgers cleared its start time, so the new ledger was asked for that expired time.

**Fix.** Every follower clears it once each ledger of `GetNetwork` has a cursor. Go needs no change, as it sends `last_from_tip_ledger`.

**Cost** (from the code, not measured). One `GetNetwork` for each call while the position has a start time.

**Test.** `TestPackages`, `daily follower`.
