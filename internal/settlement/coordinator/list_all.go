package coordinator

import (
	"cmp"
	"slices"

	"github.com/cervane/cervane/internal/settlement/wire"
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

func getRecordOrder(record *Record) cycleOrder {
	return cycleOrder{record.submittedAtMS, record.terms.SubmissionID}
}

// isUnlisted reports whether a cycle that had no outcome at the preceding page has yet to be listed.
func isUnlisted(position *pb.CycleListPosition, order cycleOrder) bool {
	return order.submittedAtMS <= position.StartTimeMs &&
		order.compareTo(cycleOrder{position.LastSubmittedAtMs, position.LastSubmissionId}) > 0
}

func (m *Machine) prepareAllQuery(query *pb.AllCyclesQuery) queryStep {
	return m.prepareRecordPage(query, func(p *cyclePage, records recordView) error {
		position, result := p.position, p.result
		if len(query.PageToken) == 0 {
			position.StartCursor, position.StartTimeMs, position.AfterCursor = result.Cursor, result.TimeMs,
				result.Cursor
		}
		if !position.HasListedInFlight {
			err := p.addOutcomes(result.Cursor, func(outcome *wire.Outcome) bool {
				return isUnlisted(position, cycleOrder{outcome.SubmittedAtMS, outcome.ID})
			})
			if err != nil || result.NextPageToken != nil || !p.addUnlistedRecords(records) {
				return err
			}
			position.HasListedInFlight, position.AfterCursor = true, 0
		}
		records.Release()
		return p.addOutcomes(position.StartCursor, isAnyOutcome)
	})
}

// addUnlistedRecords reports whether the page had room for all of them.
func (p *cyclePage) addUnlistedRecords(records recordView) bool {
	selected := p.selectRecords(records,
		func(record *Record) bool { return isUnlisted(p.position, getRecordOrder(record)) })
	slices.SortFunc(selected,
		func(left, right *Record) int { return getRecordOrder(left).compareTo(getRecordOrder(right)) })
	for _, record := range selected {
		if !p.hasRoom() {
			return false
		}
		p.addCycle(p.view.describeCycle(record, &p.renderer))
		p.position.LastSubmittedAtMs, p.position.LastSubmissionId = record.submittedAtMS, record.terms.SubmissionID
	}
	return true
}
