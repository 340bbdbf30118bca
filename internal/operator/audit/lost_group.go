package audit

// ObserveLostLedger records that cause has destroyed every replica of ledger. An outage excuses a ledger that cannot be
// read, because its writes are still on its disks. It may be called at any time before Finish.
func (a *Auditor) ObserveLostLedger(ledger uint32, cause string) {
	a.findings.addFinding(checkAcknowledgedWrite, "ledger=%d has lost all its writes by %s", ledger, cause)
}

// ObserveLostShard is ObserveLostLedger for a shard. Its writes are the outcomes, and on shard 1 also the members.
func (a *Auditor) ObserveLostShard(shard uint32, cause string) {
	a.findings.addFinding(checkAcknowledgedWrite, "shard=%d has lost all its writes by %s", shard, cause)
}
