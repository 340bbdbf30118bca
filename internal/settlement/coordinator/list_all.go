package coordinator

import (
	"cmp"
	"slices"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A list of all cycles has those that were in flight at its first page, and then
// those that had finished by then. Each later page first reads the outcomes since
// the preceding one, and takes the cycles that finished before the list reached
// them. A cycle is therefore neither repeated nor missed.

// cycleOrder is the sort key of the cycles in flight. An outcome has it too.
type cycleOrder struct {
	submittedAtMS int64
	submissionID  string
}

func (o cycleOrder) compareTo(other cycleOrder) int {
	return cmp.Or(cmp.Compare(o.submittedAtMS, other.submittedAtMS), cmp.Compare(o.submissionID, other.submissionID))
}

func getRecordOrder(record *pb.CycleRecord) cycleOrder {
	return cycleOrder{record.SubmittedAtMs, record.Terms.SubmissionId}
}

// isUnlisted reports whether a cycle that had no outcome at the preceding page has yet to be listed.
func isUnlisted(position *pb.CycleListPosition, order cycleOrder) bool {
	return order.submittedAtMS <= position.StartTimeMs &&
		order.compareTo(cycleOrder{position.LastSubmittedAtMs, position.LastSubmissionId}) > 0
}

func (m *Machine) prepareAllQuery(query *pb.AllCyclesQuery) queryStep {
	records, view := m.listRecords(), m.getInFlightView()
	return func(history machine.HistoryReader, result *pb.CoordinatorQueryResult) error {
		page, err := newCyclePage(query, result)
		if err != nil {
			return err
		}
		position := page.position
		if len(query.PageToken) == 0 {
			position.StartCursor, position.StartTimeMs, position.AfterCursor = result.Cursor, result.TimeMs, result.Cursor
		}
		if !position.HasListedInFlight {
			err := page.addOutcomes(history, result.Cursor, func(cycle *pb.Cycle) bool {
				return isUnlisted(position, cycleOrder{cycle.SubmittedAtMs, cycle.SubmissionId})
			})
			if err != nil || result.NextPageToken != nil || !page.addUnlistedRecords(records, view) {
				return err
			}
			position.HasListedInFlight, position.AfterCursor = true, 0
		}
		return page.addOutcomes(history, position.StartCursor, func(*pb.Cycle) bool { return true })
	}
}

// addUnlistedRecords reports whether the page had room for all of them.
func (p *cyclePage) addUnlistedRecords(records []*pb.CycleRecord, view inFlightView) bool {
	records = slices.DeleteFunc(records, func(record *pb.CycleRecord) bool {
		return hasOutcome(record) || !isUnlisted(p.position, getRecordOrder(record)) ||
			!matchesFilter(p.query, view.getStatus(record), record.Legs)
	})
	slices.SortFunc(
		records,
		func(left, right *pb.CycleRecord) int { return getRecordOrder(left).compareTo(getRecordOrder(right)) },
	)
	for _, record := range records {
		if !p.hasRoom() {
			return false
		}
		p.addCycle(view.describeCycle(record))
		p.position.LastSubmittedAtMs, p.position.LastSubmissionId = record.SubmittedAtMs, record.Terms.SubmissionId
	}
	return true
}
