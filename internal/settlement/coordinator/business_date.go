package coordinator

import (
	"math"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// raiseBusinessDate sets the business date of later cycles. It never moves back.
func (m *Machine) raiseBusinessDate(date uint32, caller machine.Role) {
	if caller == machine.RoleGateway && m.entry.Version >= machine.VersionBusinessDays {
		m.businessDate = max(m.businessDate, date)
	}
}

func (m *Machine) raiseOpenDayStart(timeMS int64, caller machine.Role) {
	if caller == machine.RoleGateway && m.entry.Version >= machine.VersionOpenDayRetention {
		m.openDayStartMS = max(m.openDayStartMS, timeMS)
	}
}

// GetRetainedFromMS implements machine.Retainer. A day starts on the ledgers' clocks, and its
// first cycle may have been submitted, with the record of its actor, a first timeout earlier.
func (m *Machine) GetRetainedFromMS() int64 {
	if m.openDayStartMS == 0 {
		return math.MaxInt64
	}
	return max(m.openDayStartMS-m.policy.GetFirstTimeoutMs()-2*m.policy.GetMaxClockSkewMs(), 0)
}

// prepareDayQuery tells whether a cycle with a business date up to date may still reserve a leg. Date 0 scans nothing.
func (m *Machine) prepareDayQuery(date uint32, result *pb.CoordinatorQueryResult) queryStep {
	result.Day = &pb.ShardDayStatus{BusinessDate: m.businessDate, LedgerCount: uint32(len(m.policy.GetCurrencies()))}
	result.OpenDayStartMs = m.openDayStartMS
	if date == 0 {
		return nil
	}
	records := m.records.captureView()
	return func(_ machine.HistoryReader, result *pb.CoordinatorQueryResult) error {
		defer records.Release()
		for record := range records.iterateRecords() {
			if record.Phase == PhaseUndecided && record.Terms.BusinessDate <= date {
				result.Day.HasUndecidedCycles = true
				break
			}
		}
		return nil
	}
}
