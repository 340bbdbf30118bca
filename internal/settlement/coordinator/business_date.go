package coordinator

import (
	"math"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// raiseBusinessDates sets the business dates of later cycles. No ledger's date moves back.
func (m *Machine) raiseBusinessDates(request *pb.CoordinatorRequest, caller machine.Role) {
	if request.BusinessDate == 0 || caller != machine.RoleGateway || m.entry.Version < machine.VersionBusinessDays {
		return
	}
	var dates []uint32
	if m.entry.Version >= machine.VersionLedgerBusinessDates {
		for index := range max(len(m.ledgerBusinessDates), len(request.LedgerBusinessDates)) {
			dates = append(dates, max(selectBusinessDate(m.businessDate, m.ledgerBusinessDates, index),
				selectBusinessDate(request.BusinessDate, request.LedgerBusinessDates, index)))
		}
	}
	m.businessDate = max(m.businessDate, request.BusinessDate)
	for len(dates) > 0 && dates[len(dates)-1] == m.businessDate {
		dates = dates[:len(dates)-1]
	}
	m.ledgerBusinessDates = dates
}

// selectBusinessDate returns the date of the ledger with number index + 1.
func selectBusinessDate(date uint32, ledgerDates []uint32, index int) uint32 {
	if index < len(ledgerDates) {
		return min(date, ledgerDates[index])
	}
	return date
}

// getBusinessDate returns the date of a new cycle. A later one than a ledger's open day could fund a transfer of that day.
func (m *Machine) getBusinessDate(ledgers []uint8) uint32 {
	date := m.businessDate
	for _, ledger := range ledgers {
		date = selectBusinessDate(date, m.ledgerBusinessDates, int(ledger)-1)
	}
	return date
}

func (m *Machine) raiseOpenDayStart(timeMS int64, caller machine.Role) {
	if caller == machine.RoleGateway && m.entry.Version >= machine.VersionOpenDayRetention {
		m.openDayStartMS = max(m.openDayStartMS, timeMS)
	}
}

// arbitrateClose stores what package closing needs while ledger 1 or ledger 2 is down.
func (m *Machine) arbitrateClose(request *pb.CoordinatorRequest, caller machine.Role) {
	if caller != machine.RoleGateway || m.entry.Version < machine.VersionCloseProposals {
		return
	}
	if m.closeProposal.IsReplacedBy(request.CloseProposal) {
		m.closeProposal = request.CloseProposal
	}
	m.scheduleSetAtMS = max(m.scheduleSetAtMS, request.ScheduleSetAtMs)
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
	result.Day = &pb.ShardDayStatus{
		BusinessDate: m.businessDate, LedgerBusinessDates: m.ledgerBusinessDates,
		LedgerCount: uint32(len(m.policy.GetCurrencies())), Version: uint32(m.version),
		CloseProposal: m.closeProposal, ScheduleSetAtMs: m.scheduleSetAtMS, LossAcceptedBeforeMs: m.lossAcceptedBeforeMS,
	}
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
