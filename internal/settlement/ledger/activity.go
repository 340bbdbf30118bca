package ledger

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// maxReadCost bounds the work of one page to some tens of milliseconds. Reading
	// a record costs its size, and at least that of the block that is decompressed
	// for it. Decoding an event costs decodeCostFactor times its size.
	maxReadCost      = 32 << 20
	minRecordCost    = 64 << 10
	decodeCostFactor = 8
	// maxEventPageBytes ends a page of events, which a gateway holds until its client has read it.
	maxEventPageBytes = 512 << 10
)

// decodeActivity yields the cursors in a sequence of uvarint differences.
func decodeActivity(activity []byte) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		var cursor uint64
		for rest := activity; len(rest) > 0; {
			difference, size := binary.Uvarint(rest)
			if cursor += difference; size <= 0 || !yield(cursor) {
				return
			}
			rest = rest[size:]
		}
	}
}

// activityReader reads one participant's events as of the moment of its
// creation. It uses the account's index instead of scanning the whole stream.
type activityReader struct {
	participant string
	// recentActivity is the part of the index that was in memory.
	recentActivity []byte
	lastCursor     uint64
	lastTimeMS     int64
	// cost is the work so far, in the unit of maxReadCost.
	cost int
}

func (l *Ledger) newActivityReader(participant string) *activityReader {
	reader := &activityReader{participant: participant, lastCursor: l.output.eventCursor, lastTimeMS: l.output.eventTimeMS}
	if number := l.accounts.findNumber(participant); number != compact.None {
		reader.recentActivity = l.output.activities.Get(number).cursors
	}
	return reader
}

// findCursor returns a cursor after which lie all events from fromMS on. With
// fromMS = 0 these are the retained ones. It fails if an event at or after a
// bound that is not 0 has expired, because the balance at that bound is unknown.
func (r *activityReader) findCursor(history machine.HistoryReader, fromMS, untilMS int64) (uint64, error) {
	record := &pb.TimeIndexRecord{PreviousCursor: &r.lastCursor, PreviousTimeMs: r.lastTimeMS}
	var decodeErr error
	err := history.Scan(
		appendOrderedKey(nil, keyTime, getSecond(fromMS)),
		[]byte{keyTime + 1},
		func(_, value []byte) bool {
			record = &pb.TimeIndexRecord{}
			decodeErr = record.UnmarshalVT(value)
			return false
		},
	)
	switch {
	case err != nil:
		return 0, err
	case decodeErr != nil:
		return 0, decodeErr
	case fromMS > 0 && record.PreviousTimeMs >= fromMS:
		return 0, fmt.Errorf("from_ms=%d, expected more than %d: %w", fromMS, record.PreviousTimeMs, machine.ErrCursorExpired)
	case untilMS > 0 && record.PreviousTimeMs >= untilMS:
		return 0, fmt.Errorf(
			"until_ms=%d, expected more than %d: %w",
			untilMS,
			record.PreviousTimeMs,
			machine.ErrCursorExpired,
		)
	}
	return record.GetPreviousCursor(), nil
}

// visitBatches calls visit with the participant's part of each batch after
// afterCursor, until visit returns false. It calls hasRoom before it reads a
// batch, and stops if that returns false.
func (r *activityReader) visitBatches(
	history machine.HistoryReader,
	afterCursor uint64,
	hasRoom func(cursor uint64) bool,
	visit func(*pb.LedgerEventBatch) bool,
) error {
	// An expired index chunk leaves no trace, so expiry is checked on the stream.
	if err := history.ReadRecords(
		machine.StreamEvents,
		afterCursor,
		func(uint64, []byte) bool { return false },
	); err != nil {
		return fmt.Errorf("after_cursor=%d: %w", afterCursor, err)
	}
	var readErr error
	isDone := false
	visitChunk := func(_, activity []byte) bool {
		for cursor := range decodeActivity(activity) {
			if cursor <= afterCursor {
				continue
			}
			if isDone = cursor > r.lastCursor || !hasRoom(cursor); isDone {
				break
			}
			afterCursor = cursor
			var batch *pb.LedgerEventBatch
			batch, readErr = r.readBatch(history, cursor)
			if isDone = readErr != nil || !visit(batch); isDone {
				break
			}
		}
		return !isDone
	}
	start := appendOrderedKey(nil, keyActivity, afterCursor, r.participant)
	if err := history.Scan(start, getPrefixEnd(appendKey(nil, keyActivity, r.participant)), visitChunk); err != nil {
		return err
	}
	if !isDone {
		visitChunk(nil, r.recentActivity)
	}
	return readErr
}

// readBatch decodes only those events of a batch that contain the participant's name.
func (r *activityReader) readBatch(history machine.HistoryReader, cursor uint64) (*pb.LedgerEventBatch, error) {
	batch := &pb.LedgerEventBatch{Cursor: cursor}
	name := protowire.AppendString(nil, r.participant)
	var decodeErr error
	err := history.ReadRecords(machine.StreamEvents, cursor-1, func(_ uint64, record []byte) bool {
		r.cost += max(len(record), minRecordCost)
		decodeErr = pb.VisitFields(record, func(field protowire.Number, value []byte) error {
			if field != fieldEvents || !bytes.Contains(value, name) {
				return nil
			}
			r.cost += decodeCostFactor * len(value)
			event := &pb.LedgerEvent{}
			if err := event.UnmarshalVT(value); err != nil {
				return err
			}
			if first, second := event.GetParties(); first == r.participant || second == r.participant {
				batch.Events, batch.TimeMs = append(batch.Events, event), event.TimeMs
			}
			return nil
		})
		return false
	})
	if err != nil {
		return nil, err
	}
	return batch, decodeErr
}

func (l *Ledger) readParticipantEvents(query *pb.ParticipantEventsQuery, result *pb.LedgerQueryResult) historyStep {
	reader, ledger := l.newActivityReader(query.Participant), l.config.ID
	return func(history machine.HistoryReader) (err error) {
		position := pb.DecodeCursor(query.AfterCursor)
		if query.AfterCursor == 0 {
			if position.AfterCursor, err = reader.findCursor(history, 0, 0); err != nil {
				return err
			}
		}
		pageBytes := 0
		hasRoom := func(cursor uint64) bool {
			if len(result.EventBatches) == pb.GetPageSize(query.Limit) || pageBytes >= maxEventPageBytes ||
				reader.cost >= maxReadCost {
				result.NextPageToken = encodePageToken(&cursor)
			}
			return result.NextPageToken == nil
		}
		return reader.visitBatches(history, position.AfterCursor, hasRoom, func(batch *pb.LedgerEventBatch) bool {
			batch.Ledger = ledger
			if batch.Events, batch.Cursor = pb.CutBatch(position, batch.Cursor, batch.Events); pb.IsPartialCursor(batch.Cursor) {
				result.NextPageToken = encodePageToken(&batch.Cursor)
			}
			result.EventBatches, pageBytes = append(result.EventBatches, batch), pageBytes+batch.SizeVT()
			return result.NextPageToken == nil
		})
	}
}
