package config

import "time"

const (
	// A group's latency is a part of every cycle's if it is a shard or the slowest ledger.
	minCriticalBatchWindow = 4 * time.Millisecond
	maxCriticalBatchWindow = 10 * time.Millisecond
	maxBatchWindow         = 40 * time.Millisecond
)

// GetBatchWindow returns the minimum interval between the log entries of group.
//
// Unless batch_window is set, a ledger adds a quarter of the time by which its
// commit delay is below the slowest ledger's, for which the slowest cycles wait in
// every phase. See journal/decisions/batch-windows.md.
func (s Settings) GetBatchWindow(group NodeID) time.Duration {
	if s.BatchWindow > 0 {
		return s.BatchWindow
	}
	var slowestDelay time.Duration
	for _, ledger := range s.GetLedgers() {
		slowestDelay = max(slowestDelay, ledger.CommitDelay)
	}
	criticalWindow := min(max(slowestDelay/20, minCriticalBatchWindow), maxCriticalBatchWindow)
	if group.Role != RoleLedger {
		return criticalWindow
	}
	return min(criticalWindow+(slowestDelay-s.GetLedger(group.Group).CommitDelay)/4, maxBatchWindow)
}
