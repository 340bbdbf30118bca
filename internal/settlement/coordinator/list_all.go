package coordinator

import (
	"cmp"
	"slices"

	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A list of all cycles has those that were in flight at its first page, and then
// those that had finished by then. Each step lists some that are still in flight, and then
// reads the outcomes since the preceding step, for the cycles that finished before the list
// reached them. A cycle is therefore neither repeated nor missed, and every step has an end.

// cycleOrder is the sort key of the cycles in flight. An outcome has it too.
type cycleOrder struct {
	submittedAtMS int64
	submissionID  string
}

func (o cycleOrder) compareTo(other cycleOrder) int {
	return cmp.Or(cmp.Compare(o.submittedAtMS, other.submittedAtMS), cmp.Compare(o.submissionID, other.submissionID))
}

func getRecordOrder(record *Record) cycleOrder {
	return cycleOrder{record.SubmittedAtMS, record.Terms.SubmissionID}
}

// isUnlisted reports whether a cycle that had no outcome at the preceding step has yet to be listed.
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
		for !position.HasListedInFlight {
			if position.Step == nil && p.hasRoom() {
				p.addUnlistedRecords(records)
			}
			if result.NextPageToken != nil {
				return nil
			}
			if err := p.finishStep(); err != nil || result.NextPageToken != nil {
				return err
			}
		}
		records.Release()
		return p.addOutcomes(position.StartCursor, isAnyOutcome)
	})
}

// addUnlistedRecords starts a step, with as many cycles in flight as the page has room for.
func (p *cyclePage) addUnlistedRecords(records recordView) {
	selected := p.selectRecords(records,
		func(record *Record) bool { return isUnlisted(p.position, getRecordOrder(record)) })
	slices.SortFunc(selected,
		func(left, right *Record) int { return getRecordOrder(left).compareTo(getRecordOrder(right)) })
	step := &pb.InFlightListStep{Cursor: p.result.Cursor}
	p.position.Step = step
	for _, record := range selected {
		if !p.hasRoom() {
			return
		}
		p.addCycle(p.view.describeCycle(record, &p.renderer))
		step.LastSubmittedAtMs, step.LastSubmissionId = record.SubmittedAtMS, record.Terms.SubmissionID
	}
	step.IsLast = true
}

// finishStep adds the unlisted cycles that had finished at the start of the step, as far as there is room.
func (p *cyclePage) finishStep() error {
	position, step := p.position, p.position.Step
	err := p.addOutcomes(step.Cursor, func(outcome *wire.Outcome) bool {
		return isUnlisted(position, cycleOrder{outcome.SubmittedAtMS, outcome.ID})
	})
	if err != nil || p.result.NextPageToken != nil {
		return err
	}
	position.LastSubmittedAtMs, position.LastSubmissionId = step.LastSubmittedAtMs, step.LastSubmissionId
	position.Step = nil
	if step.IsLast {
		position.HasListedInFlight, position.AfterCursor = true, 0
	}
	return nil
}
