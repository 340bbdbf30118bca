package config

import (
	"testing"
	"time"
)

func TestBatchWindowFollowsCommitDelays(t *testing.T) {
	shard := NodeID{Role: RoleCoordinator, Group: 1}
	getLedgerID := func(id uint32) NodeID { return NodeID{Role: RoleLedger, Group: id} }
	testCases := []struct {
		name           string
		overrides      []string
		group          NodeID
		expectedWindow time.Duration
	}{
		{name: "shard", group: shard, expectedWindow: 10 * time.Millisecond},
		{name: "slowest ledger", group: getLedgerID(14), expectedWindow: 10 * time.Millisecond},
		{name: "fastest ledger", group: getLedgerID(1), expectedWindow: 40 * time.Millisecond},
		{
			name: "ledger that is 40 ms faster", overrides: []string{"ledger.1.commit_delay=210ms"},
			group: getLedgerID(1), expectedWindow: 20 * time.Millisecond,
		},
		{
			name: "no delays", overrides: []string{"min_commit_delay=0s", "max_commit_delay=0s"},
			group: getLedgerID(1), expectedWindow: 4 * time.Millisecond,
		},
		{
			name: "configured", overrides: []string{"batch_window=70ms"},
			group: shard, expectedWindow: 70 * time.Millisecond,
		},
	}
	for _, testCase := range testCases {
		settings, err := NewSettings(testCase.overrides...)
		if err != nil {
			t.Fatal(err)
		}
		if window := settings.GetBatchWindow(testCase.group); window != testCase.expectedWindow {
			t.Errorf("%s: window=%s, expected %s", testCase.name, window, testCase.expectedWindow)
		}
	}
}
