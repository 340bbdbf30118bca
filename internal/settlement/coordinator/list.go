package coordinator

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxScannedBytes bounds the work for one page whose filter matches little, to about 100 ms.
const maxScannedBytes = 64 << 20

// listQuery is the part that the list queries share.
type listQuery interface {
	GetParticipant() string
	GetStatus() pb.CycleStatus
	GetLimit() uint32
	GetPageToken() []byte
}

// cyclePage fills one page of a list.
type cyclePage struct {
	query listQuery
	view  inFlightView
	// search has the records that may match the query's filter.
	search indexSearch

	history      machine.HistoryReader
	position     *pb.CycleListPosition
	result       *pb.CoordinatorQueryResult
	budget       pb.PageBudget
	scannedBytes int
	renderer     wire.Renderer
	outcome      wire.Outcome
}

// preparePage returns a step that starts a page at the query's token, and lets fill add its cycles.
func (m *Machine) preparePage(query listQuery, fill func(page *cyclePage) error) queryStep {
	key := getStatusKey(query.GetStatus())
	if query.GetParticipant() != "" {
		key = getParticipantKey(query.GetParticipant())
	}
	page := &cyclePage{query: query, view: m.getInFlightView(), search: m.index.prepareSearch(key)}
	return func(history machine.HistoryReader, result *pb.CoordinatorQueryResult) error {
		page.history, page.result = history, result
		page.position, page.budget = &pb.CycleListPosition{}, pb.NewPageBudget(query.GetLimit())
		if err := page.position.UnmarshalVT(query.GetPageToken()); err != nil {
			return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "decode page_token: %v", err)
		}
		return fill(page)
	}
}

// prepareRecordPage is preparePage for a list that needs the records in flight.
func (m *Machine) prepareRecordPage(query listQuery, fill func(page *cyclePage, records recordView) error) queryStep {
	records := m.records.captureView()
	step := m.preparePage(query, func(page *cyclePage) error { return fill(page, records) })
	return func(history machine.HistoryReader, result *pb.CoordinatorQueryResult) error {
		defer records.Release()
		return step(history, result)
	}
}

// hasRoom reports whether the page goes on. If not, the next page starts at p.position.
func (p *cyclePage) hasRoom() bool {
	if p.budget.IsSpent() || p.scannedBytes >= maxScannedBytes {
		p.result.NextPageToken = pb.Encode(p.position)
	}
	return p.result.NextPageToken == nil
}

func (p *cyclePage) addCycle(cycle *pb.Cycle) {
	p.result.Cycles = append(p.result.Cycles, cycle)
	p.budget.ChargeItem(cycle)
}

func (p *cyclePage) matchesStatus(status pb.CycleStatus) bool {
	expected := p.query.GetStatus()
	return expected == pb.CycleStatus_CYCLE_STATUS_UNSPECIFIED || expected == status
}

func (p *cyclePage) matchesParticipant(submission *wire.Submission) bool {
	participant := p.query.GetParticipant()
	for index := range submission.HopCount {
		if submission.Legs[index].Payer == participant {
			return true
		}
	}
	return participant == ""
}

// selectRecords returns the cycles in flight that match the query's filter and isSelected.
func (p *cyclePage) selectRecords(records recordView, isSelected func(*Record) bool) (selected []*Record) {
	for record := range records.iterateRecords() {
		if !record.HasOutcome() && isSelected(record) && p.matchesStatus(p.view.getStatus(record)) &&
			p.matchesRecordParticipant(record) {
			selected = append(selected, new(*record))
		}
	}
	return selected
}

func (p *cyclePage) matchesRecordParticipant(record *Record) bool {
	if p.query.GetParticipant() == "" {
		return true
	}
	record.DecodeSubmission(&p.outcome.Submission)
	return p.matchesParticipant(&p.outcome.Submission)
}

// addRecords adds the descriptions of records in submission order, as far as there is room.
func (p *cyclePage) addRecords(records []*Record, describe func(*Record, *wire.Renderer) *pb.Cycle) {
	slices.SortFunc(records, compareSequences)
	for _, record := range records {
		if !p.hasRoom() {
			return
		}
		p.addCycle(describe(record, &p.renderer))
		p.position.LastSequence = record.Sequence
	}
}

func (m *Machine) prepareInFlightQuery(query *pb.InFlightCyclesQuery) queryStep {
	return m.prepareRecordPage(query, func(p *cyclePage, records recordView) error {
		selected := p.selectRecords(records,
			func(record *Record) bool { return record.Sequence > p.position.LastSequence })
		p.addRecords(selected, p.view.describeCycle)
		return nil
	})
}

func (m *Machine) prepareRecentQuery(query *pb.RecentCyclesQuery) queryStep {
	return m.preparePage(query, func(p *cyclePage) error {
		position := p.position
		if position.StartCursor == 0 || position.StartCursor > p.result.Cursor {
			position.StartCursor, position.SkippedCount = p.result.Cursor, 0
		}
		return p.search.visitNewestFirst(p.history, position.StartCursor,
			func(cursor uint64, record []byte) (bool, error) {
				if cursor != position.StartCursor {
					position.StartCursor, position.SkippedCount = cursor, 0
				}
				reader, offsets, err := p.findMatches(cursor, record, isAnyOutcome)
				slices.Reverse(offsets)
				return err == nil && p.addMatches(&reader, offsets, len(record)), err
			})
	})
}

func isAnyOutcome(*wire.Outcome) bool { return true }

// findMatches returns the offsets of the outcomes in record that match the query's filter and isSelected.
func (p *cyclePage) findMatches(
	cursor uint64, record []byte, isSelected func(*wire.Outcome) bool,
) (reader wire.OutcomeReader, offsets []uint32, err error) {
	reader = wire.NewOutcomeReader(record)
	for offset := reader.GetOffset(); reader.ReadOutcome(&p.outcome); offset = reader.GetOffset() {
		if p.matchesStatus(p.outcome.Status) && p.matchesParticipant(&p.outcome.Submission) && isSelected(&p.outcome) {
			offsets = append(offsets, offset)
		}
	}
	if err := reader.GetError(); err != nil {
		return reader, nil, fmt.Errorf("decode the outcomes at cursor=%d: %w", cursor, err)
	}
	return reader, offsets, nil
}

// addMatches adds the outcomes at offsets that the position has not passed, and reports whether all had room.
func (p *cyclePage) addMatches(reader *wire.OutcomeReader, offsets []uint32, recordBytes int) bool {
	if p.scannedBytes >= maxScannedBytes {
		return p.hasRoom()
	}
	for position := p.position; int(position.SkippedCount) < len(offsets); position.SkippedCount++ {
		if !p.hasRoom() {
			return false
		}
		reader.SetOffset(offsets[position.SkippedCount])
		reader.ReadOutcome(&p.outcome)
		p.addCycle(p.renderer.BuildCycle(&p.outcome))
	}
	p.scannedBytes += recordBytes
	return true
}

func (m *Machine) prepareFinishedQuery(query *pb.FinishedCyclesQuery) queryStep {
	return m.preparePage(query, func(p *cyclePage) error {
		p.position.StartCursor = cmp.Or(p.position.StartCursor, p.result.Cursor)
		return p.addOutcomes(p.position.StartCursor, isAnyOutcome)
	})
}

// addOutcomes adds the selected outcomes from the page's position through lastCursor, as far as there is room.
func (p *cyclePage) addOutcomes(lastCursor uint64, isSelected func(*wire.Outcome) bool) error {
	position := p.position
	if position.AfterCursor >= lastCursor {
		return nil
	}
	err := p.search.visitOldestFirst(p.history, position.AfterCursor, lastCursor,
		func(cursor uint64, record []byte) (bool, error) {
			if cursor-1 != position.AfterCursor {
				position.AfterCursor, position.SkippedCount = cursor-1, 0
			}
			reader, offsets, err := p.findMatches(cursor, record, isSelected)
			return err == nil && p.addMatches(&reader, offsets, len(record)), err
		})
	if p.result.NextPageToken == nil {
		position.AfterCursor, position.SkippedCount = lastCursor, 0
	}
	return err
}
