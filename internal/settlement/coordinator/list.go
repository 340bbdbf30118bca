package coordinator

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// maxScannedCycles bounds the work for one page whose filter matches little.
	maxScannedCycles = 50_000
	pageTokenSize    = 16
)

// listQuery is the part that the three list queries share.
type listQuery interface {
	GetParticipant() string
	GetStatus() pb.CycleStatus
	GetLimit() uint32
}

// pagePosition is the content of a page token. For cycles in flight, after is a
// sequence. For finished ones it is a cursor, and the page starts skippedCount
// cycles into the next record.
type pagePosition struct {
	after, skippedCount uint64
}

func (p pagePosition) encodeToken() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, p.after), p.skippedCount)
}

func decodePageToken(token []byte) (pagePosition, error) {
	switch len(token) {
	case 0:
		return pagePosition{}, nil
	case pageTokenSize:
		return pagePosition{binary.BigEndian.Uint64(token), binary.BigEndian.Uint64(token[8:])}, nil
	}
	return pagePosition{}, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
		"page_token has %d bytes, expected %d", len(token), pageTokenSize)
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
		position, err := decodePageToken(query.PageToken)
		if err != nil {
			return err
		}
		records = sortRecords(slices.DeleteFunc(records, func(record *pb.CycleRecord) bool {
			return record.Sequence <= position.after || hasOutcome(record) ||
				!matchesFilter(query, view.getStatus(record), record.Legs)
		}))
		if pageSize := pb.GetPageSize(query.GetLimit()); len(records) > pageSize {
			records = records[:pageSize]
			result.NextPageToken = pagePosition{after: records[pageSize-1].Sequence}.encodeToken()
		}
		for _, record := range records {
			result.Cycles = append(result.Cycles, view.describeCycle(record))
		}
		return nil
	}
}

func (m *Machine) prepareRecentQuery(query *pb.RecentCyclesQuery) queryStep {
	recentCycles := m.recentCycles
	return func(_ machine.HistoryReader, result *pb.CoordinatorQueryResult) error {
		for _, encoded := range slices.Backward(recentCycles) {
			cycle, err := decodeCycle(encoded)
			if err != nil {
				return err
			}
			if matchesFilter(query, cycle.Status, cycle.Legs) {
				result.Cycles = append(result.Cycles, cycle)
			}
			if len(result.Cycles) == pb.GetPageSize(query.GetLimit()) {
				break
			}
		}
		return nil
	}
}

func prepareFinishedQuery(query *pb.FinishedCyclesQuery) queryStep {
	return func(history machine.HistoryReader, result *pb.CoordinatorQueryResult) error {
		position, err := decodePageToken(query.PageToken)
		if err != nil {
			return err
		}
		page := &finishedPage{query: query, position: position, result: result}
		for {
			err := history.ReadRecords(machine.StreamEvents, page.position.after, page.addRecord)
			if !errors.Is(err, machine.ErrCursorExpired) || page.position.after >= result.Cursor {
				return errors.Join(err, page.err)
			}
			page.position = pagePosition{after: skipExpiredRecords(history, page.position.after, result.Cursor)}
		}
	}
}

// skipExpiredRecords returns the least cursor in (expired, last] after which no record has expired.
func skipExpiredRecords(history machine.HistoryReader, expired, last uint64) uint64 {
	return expired + 1 + uint64(sort.Search(int(last-expired-1), func(offset int) bool {
		err := history.ReadRecords(machine.StreamEvents, expired+1+uint64(offset), func(uint64, []byte) bool { return false })
		return !errors.Is(err, machine.ErrCursorExpired)
	}))
}

// finishedPage fills one page from the event stream.
type finishedPage struct {
	query        *pb.FinishedCyclesQuery
	position     pagePosition
	result       *pb.CoordinatorQueryResult
	scannedCount int
	err          error
}

// addRecord reports whether the page has room for more.
func (p *finishedPage) addRecord(cursor uint64, record []byte) bool {
	batch := &pb.CycleBatch{}
	if err := batch.UnmarshalVT(record); err != nil {
		p.err = fmt.Errorf("decode CycleBatch at cursor=%d: %w", cursor, err)
		return false
	}
	for index := p.position.skippedCount; index < uint64(len(batch.Cycles)); index++ {
		if len(p.result.Cycles) == pb.GetPageSize(p.query.GetLimit()) || p.scannedCount == maxScannedCycles {
			p.result.NextPageToken = pagePosition{after: cursor - 1, skippedCount: index}.encodeToken()
			return false
		}
		p.scannedCount++
		if cycle := batch.Cycles[index]; matchesFilter(p.query, cycle.Status, cycle.Legs) {
			p.result.Cycles = append(p.result.Cycles, cycle)
		}
	}
	p.position = pagePosition{after: cursor}
	return true
}
