package replay

import (
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/audit"
	"github.com/cervane/cervane/internal/server/config"
)

func createRecord(action fault.Action, member uint32, startedAtMS, endedAtMS int64) fault.Record {
	return fault.Record{
		Fault:       fault.Fault{Action: action, Target: "x"},
		Nodes:       []config.NodeID{{Role: config.RoleLedger, Group: 2, Member: member}},
		StartedAtMS: startedAtMS, EndedAtMS: endedAtMS,
	}
}

// An outage excuses a missed bound, so a fault that leaves a quorum must not count as one.
func TestListOutagesNeedsTheLossOfAQuorum(t *testing.T) {
	testCases := []struct {
		name     string
		records  []fault.Record
		expected []audit.Outage
	}{
		{name: "one replica", records: []fault.Record{createRecord(fault.ActionKill, 1, 10, 0)}},
		{name: "one replica twice", records: []fault.Record{
			createRecord(fault.ActionKill, 1, 10, 30), createRecord(fault.ActionPause, 1, 20, 40),
		}},
		{name: "two replicas in turn", records: []fault.Record{
			createRecord(fault.ActionKill, 1, 10, 20), createRecord(fault.ActionKill, 2, 21, 30),
		}},
		{name: "slow disks", records: []fault.Record{
			createRecord(fault.ActionDiskSlow, 1, 10, 0), createRecord(fault.ActionDiskSlow, 2, 10, 0),
		}},
		{
			name: "two replicas at once",
			records: []fault.Record{
				createRecord(fault.ActionPause, 1, 10, 30), createRecord(fault.ActionKill, 2, 20, 0),
			},
			expected: []audit.Outage{{
				Kind: audit.OutageLedger, Ledger: 2, StartMS: 20, EndMS: 30, Description: "pause x and kill x",
			}},
		},
		{
			name: "a restart while a peer is down",
			records: []fault.Record{
				createRecord(fault.ActionKill, 1, 10, 30), createRecord(fault.ActionPause, 2, 20, 50),
			},
			expected: []audit.Outage{{
				Kind: audit.OutageLedger, Ledger: 2, StartMS: 20, EndMS: 50, Description: "kill x and pause x",
			}},
		},
	}
	for _, testCase := range testCases {
		history := faultHistory{settings: config.NewStandardSettings(), records: testCase.records}
		if actual := history.listOutages(); !slices.Equal(actual, testCase.expected) {
			t.Errorf("%s: listOutages = %+v, expected %+v", testCase.name, actual, testCase.expected)
		}
	}
}
