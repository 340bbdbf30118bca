package coordinator

import (
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// These bound the work for one page whose filter matches little.
	maxScannedCycles = 50_000
	maxScannedBytes  = 32 << 20
)

// listQuery is the part that the list queries share.
type listQuery interface {
	GetParticipant() string
	GetStatus() pb.CycleStatus
	GetLimit() uint32
}

type pagedQuery interface {
	listQuery
	GetPageToken() []byte
}

// cyclePage fills one page of a list.
type cyclePage struct {
	query    listQuery
	position *pb.CycleListPosition
	result   *pb.CoordinatorQueryResult
	budget   pb.PageBudget

	scannedCount, scannedBytes int
}

func newCyclePage(query pagedQuery, result *pb.CoordinatorQueryResult) (*cyclePage, error) {
	page := &cyclePage{
		query:    query,
		position: &pb.CycleListPosition{},
		result:   result,
		budget:   pb.NewPageBudget(query.GetLimit()),
	}
	if err := page.position.UnmarshalVT(query.GetPageToken()); err != nil {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "decode page_token: %v", err)
	}
	return page, nil
}

// hasRoom reports whether the page goes on. If not, the next page starts at p.position.
func (p *cyclePage) hasRoom() bool {
	if p.budget.IsSpent() || p.scannedCount >= maxScannedCycles || p.scannedBytes >= maxScannedBytes {
		p.result.NextPageToken = pb.Encode(p.position)
	}
	return p.result.NextPageToken == nil
}

func (p *cyclePage) addCycle(cycle *pb.Cycle) {
	p.result.Cycles = append(p.result.Cycles, cycle)
	p.budget.ChargeItem(cycle)
}

func matchesFilter(query listQuery, status pb.CycleStatus, legs []*pb.Leg) bool {
	if expected := query.GetStatus(); expected != pb.CycleStatus_CYCLE_STATUS_UNSPECIFIED && expected != status {
		return false
	}
	participant := query.GetParticipant()
	return participant == "" || slices.ContainsFunc(legs, func(leg *pb.Leg) bool { return leg.Payer == participant })
}

func (m *Machine) prepareInFlightQuery(query *pb.InFlightCyclesQuery) queryStep {
	records, view := m.listRecords(), m.getInFlightView()
	return func(_ machine.HistoryReader, result *pb.CoordinatorQueryResult) error {
		page, err := newCyclePage(query, result)
		if err != nil {
			return err
		}
		records = sortRecords(slices.DeleteFunc(records, func(record *pb.CycleRecord) bool {
			return record.Sequence <= page.position.LastSequence || hasOutcome(record) ||
				!matchesFilter(query, view.getStatus(record), record.Legs)
		}))
		for _, record := range records {
			if !page.hasRoom() {
				break
			}
			page.addCycle(view.describeCycle(record))
			page.position.LastSequence = record.Sequence
		}
		return nil
	}
}

func (m *Machine) prepareRecentQuery(query *pb.RecentCyclesQuery) queryStep {
	recentCycles := m.recentCycles
	return func(_ machine.HistoryReader, result *pb.CoordinatorQueryResult) error {
		page := &cyclePage{result: result, budget: pb.NewPageBudget(query.Limit)}
		for _, encoded := range slices.Backward(recentCycles) {
			cycle, err := decodeCycle(encoded)
			if err != nil {
				return err
			}
			if matchesFilter(query, cycle.Status, cycle.Legs) {
				page.addCycle(cycle)
			}
			if page.budget.IsSpent() {
				break
			}
		}
		return nil
	}
}

func prepareFinishedQuery(query *pb.FinishedCyclesQuery) queryStep {
	return func(history machine.HistoryReader, result *pb.CoordinatorQueryResult) error {
		page, err := newCyclePage(query, result)
		if err != nil {
			return err
		}
		return page.addOutcomes(history, result.Cursor, func(*pb.Cycle) bool { return true })
	}
}

// skipExpiredRecords returns the least cursor in (expired, last] after which no record has expired.
func skipExpiredRecords(history machine.HistoryReader, expired, last uint64) uint64 {
	return expired + 1 + uint64(sort.Search(int(last-expired-1), func(offset int) bool {
		err := history.ReadRecords(machine.StreamEvents, expired+1+uint64(offset), func(uint64, []byte) bool { return false })
		return !errors.Is(err, machine.ErrCursorExpired)
	}))
}

// addOutcomes adds the selected outcomes from the page's position through lastCursor, as far as there is room.
func (p *cyclePage) addOutcomes(
	history machine.HistoryReader,
	lastCursor uint64,
	isSelected func(*pb.Cycle) bool,
) error {
	position := p.position
	for position.AfterCursor < lastCursor && p.result.NextPageToken == nil {
		var decodeErr error
		err := history.ReadRecords(machine.StreamEvents, position.AfterCursor, func(cursor uint64, record []byte) bool {
			if cursor <= lastCursor {
				decodeErr = p.addRecord(cursor, record, isSelected)
			}
			return cursor < lastCursor && decodeErr == nil && p.result.NextPageToken == nil
		})
		switch {
		case errors.Is(err, machine.ErrCursorExpired):
			position.AfterCursor, position.SkippedCount = skipExpiredRecords(history, position.AfterCursor, lastCursor), 0
		case err != nil || decodeErr != nil || p.result.NextPageToken != nil:
			return errors.Join(err, decodeErr)
		default:
			position.AfterCursor = lastCursor
		}
	}
	return nil
}

func (p *cyclePage) addRecord(cursor uint64, record []byte, isSelected func(*pb.Cycle) bool) error {
	batch := &pb.CycleBatch{}
	if err := batch.UnmarshalVT(record); err != nil {
		return fmt.Errorf("decode CycleBatch at cursor=%d: %w", cursor, err)
	}
	position := p.position
	for position.AfterCursor = cursor - 1; int(position.SkippedCount) < len(batch.Cycles); position.SkippedCount++ {
		if !p.hasRoom() {
			return nil
		}
		p.scannedCount++
		if cycle := batch.Cycles[position.SkippedCount]; matchesFilter(p.query, cycle.Status, cycle.Legs) &&
			isSelected(cycle) {
			p.addCycle(cycle)
		}
	}
	position.AfterCursor, position.SkippedCount, p.scannedBytes = cursor, 0, p.scannedBytes+len(record)
	return nil
}
