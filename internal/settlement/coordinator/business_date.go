package coordinator

import (
	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// businessDateVersion is the first version with business dates. Until its group has left that version,
// a member writes snapshots that the members of that version can restore.
const businessDateVersion = 3

// raiseBusinessDate sets the business date of later cycles. It never moves back.
func (m *Machine) raiseBusinessDate(date uint32, caller machine.Role) {
	if caller == machine.RoleGateway && m.entry.Version >= businessDateVersion {
		m.businessDate = max(m.businessDate, date)
	}
}

// prepareDayQuery tells whether a cycle with a business date up to date may still reserve a leg. Date 0 scans nothing.
func (m *Machine) prepareDayQuery(date uint32, result *pb.CoordinatorQueryResult) queryStep {
	result.Day = &pb.ShardDayStatus{BusinessDate: m.businessDate, LedgerCount: uint32(len(m.policy.GetCurrencies()))}
	if date == 0 {
		return nil
	}
	records := m.records.captureView()
	return func(_ machine.HistoryReader, result *pb.CoordinatorQueryResult) error {
		defer records.Release()
		for record := range records.iterateRecords() {
			if record.phase == phaseUndecided && record.terms.BusinessDate <= date {
				result.Day.HasUndecidedCycles = true
				break
			}
		}
		return nil
	}
}
