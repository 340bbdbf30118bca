# bugs/tests

- [Fault tests missed their time bounds on an overloaded machine](bounds-without-cpu-time.md) (known issue)
- [The manual of 0.5.0 contradicted itself](contradictions-of-0.5.0.md)
- [An idle shard in the fixture of an awaited host](idle-shard-in-the-awaited-host-fixture.md)
- [Late outcomes that were a cancelled poll](late-outcomes-of-a-cancelled-poll.md)
- [The manual contradicted itself](manual-contradictions.md)
- [A paused node accepted a write](pause-returns-early.md)
- [The test of the largest payload failed under the race detector](payload-test-under-race-detector.md)
- [A compatibility test listed payouts while their ledger was detached](payouts-need-the-archive.md)
- [Two tests raced with the cluster](races-in-two-tests.md)
- [A restarted local cluster could take another cluster's port](shared-api-port.md)
