package relay

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"time"

	"github.com/cervane/cervane/internal/base/atomicfile"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Position is the content of a cursor file.
type Position struct {
	// Participant is empty until SetParticipant.
	Participant string `json:"participant"`
	ClusterID   string `json:"cluster_id"`
	// Cursors is keyed by ledger.
	Cursors map[uint32]uint64 `json:"cursors"`
	// StartedCursors has, by ledger, the last log entry after Cursors of which an event may have been delivered.
	StartedCursors map[uint32]uint64 `json:"started_cursors,omitempty"`
	// Without a cursor, a ledger up to LastFromTipLedger starts at StartTimeMS, and any other at genesis.
	LastFromTipLedger uint32 `json:"last_from_tip_ledger,omitempty"`
	StartTimeMS       int64  `json:"start_time_ms,omitempty"`

	// path is empty if the position is not saved.
	path string
}

// LoadPosition reads the file at path, if there is one, and needs no cluster. With startsNow, a position without a
// participant gets the present as its start and is saved at once, unless an earlier run has done that.
func LoadPosition(path string, startsNow bool) (*Position, error) {
	position := &Position{Cursors: map[uint32]uint64{}, StartedCursors: map[uint32]uint64{}, path: path}
	content, err := os.ReadFile(path)
	if path == "" || errors.Is(err, fs.ErrNotExist) {
		if !startsNow {
			return position, nil
		}
		position.StartTimeMS = time.Now().UnixMilli()
		return position, position.saveFile()
	}
	if err == nil {
		err = json.Unmarshal(content, position)
	}
	if err != nil {
		return nil, fmt.Errorf("read the cursor file %s: %w", path, err)
	}
	hasOnlyStart := position.Participant == "" && position.StartTimeMS != 0 && len(position.Cursors) == 0
	if position.Participant == "" && !hasOnlyStart || position.Cursors == nil || position.StartedCursors == nil {
		return nil, fmt.Errorf("%s lacks participant or cursors, expected a cursor file", path)
	}
	if hasOnlyStart && !startsNow {
		position.StartTimeMS = 0
	}
	return position, nil
}

// SetParticipant completes and saves a new position in a cluster of ledgerCount ledgers, or checks a stored one.
func (p *Position) SetParticipant(participant string, ledgerCount uint32) error {
	switch {
	case p.Participant == participant:
		return nil
	case p.Participant != "":
		return fmt.Errorf("%s has participant=%q, expected the cursors of %q", p.path, p.Participant, participant)
	case p.StartTimeMS != 0:
		p.LastFromTipLedger = ledgerCount
	}
	p.Participant = participant
	return p.saveFile()
}

func (p *Position) buildRequest() *pb.StreamParticipantEventsRequest {
	request := &pb.StreamParticipantEventsRequest{
		Participant: p.Participant, ClusterId: p.ClusterID, AfterCursors: maps.Clone(p.Cursors),
		FromTip: p.LastFromTipLedger != 0, LastFromTipLedger: p.LastFromTipLedger,
	}
	if p.StartTimeMS != 0 {
		request.StartAgeMs = time.Now().UnixMilli() + 1 - p.StartTimeMS // Rounded up.
	}
	return request
}

// checkBatch fails if batch follows a started log entry that the stream has not sent.
func (p *Position) checkBatch(batch *pb.FlatEventBatch) error {
	keptCursor, startedCursor := pb.DecodeCursor(p.Cursors[batch.Ledger]).AfterCursor, p.StartedCursors[batch.Ledger]
	if startedCursor <= keptCursor || pb.GetBatchCursor(batch.Cursor) <= startedCursor {
		return nil
	}
	err := pb.NewError(pb.ErrorCode_ERROR_CODE_CURSOR_EXPIRED,
		"a restore or an accepted loss has undone the events of ledger=%d after backup_cursor=%d", batch.Ledger, keptCursor)
	err.BackupCursor = keptCursor
	return err
}

// startBatch reports whether it has changed the position.
func (p *Position) startBatch(batch *pb.FlatEventBatch) (isChanged bool) {
	cursor := pb.GetBatchCursor(batch.Cursor)
	if isChanged = len(batch.Events) > 0 && cursor > p.StartedCursors[batch.Ledger]; isChanged {
		p.StartedCursors[batch.Ledger] = cursor
	}
	// The start must be saved before the first started entry, because StartTimeMS can resolve to a later cursor next time.
	if _, hasCursor := p.Cursors[batch.Ledger]; !hasCursor && p.StartedCursors[batch.Ledger] == 0 {
		return p.advanceCursor(batch)
	}
	return isChanged
}

// advanceCursor reports whether the ledger of batch had no cursor.
func (p *Position) advanceCursor(batch *pb.FlatEventBatch) (isFirst bool) {
	_, hasCursor := p.Cursors[batch.Ledger]
	p.Cursors[batch.Ledger], p.ClusterID = batch.Cursor, batch.ClusterId
	if p.StartedCursors[batch.Ledger] <= pb.DecodeCursor(batch.Cursor).AfterCursor {
		delete(p.StartedCursors, batch.Ledger)
	}
	return !hasCursor
}

func (p *Position) saveFile() error {
	if p.path == "" {
		return nil
	}
	content, err := json.MarshalIndent(p, "", "  ")
	if err == nil {
		err = atomicfile.Write(p.path, append(content, '\n'))
	}
	if err != nil {
		return fmt.Errorf("save the cursor file: %w", err)
	}
	return nil
}
