# Two simulation seeds fail

**Found by** 1,600 new seeds of each test. Repeat them in `internal/lab/sim` with `-first-seed N -seed-count 2`. Both are open.

- `TestClosesUnderFaults`, 9102094: the first closed day holds part of a cycle whose first timeout equals `complete_from_ms`.
- `TestInquiriesUnderFaults`, 9102492: four outcomes are 4.2 to 6.4 s late. The cause is unknown.
