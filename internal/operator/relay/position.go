package relay

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/cervane/cervane/internal/base/atomicfile"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Position is the content of a cursor file.
type Position struct {
	Participant string `json:"participant"`
	ClusterID   string `json:"cluster_id"`
	// Cursors is keyed by ledger.
	Cursors map[uint32]uint64 `json:"cursors"`
	// Without a cursor, a ledger up to LastFromTipLedger starts at its present state, and any other at genesis.
	LastFromTipLedger uint32 `json:"last_from_tip_ledger,omitempty"`

	// path is empty if the position is not saved.
	path string
}

// LoadPosition reads the file at path. If path is empty or the file does not exist, the position has no cursor, and has
// lastFromTipLedger.
func LoadPosition(path, participant string, lastFromTipLedger uint32) (*Position, error) {
	position := &Position{Cursors: map[uint32]uint64{}, path: path}
	content, err := os.ReadFile(path)
	if path == "" || errors.Is(err, fs.ErrNotExist) {
		position.Participant, position.LastFromTipLedger = participant, lastFromTipLedger
		return position, position.saveFile()
	}
	if err == nil {
		err = json.Unmarshal(content, position)
	}
	if err != nil {
		return nil, fmt.Errorf("read the cursor file %s: %w", path, err)
	}
	if position.Participant != participant || position.Cursors == nil {
		return nil, fmt.Errorf("%s has participant=%q, expected the cursors of %q", path, position.Participant, participant)
	}
	return position, nil
}

func (p *Position) buildRequest() *pb.StreamParticipantEventsRequest {
	return &pb.StreamParticipantEventsRequest{
		Participant: p.Participant, ClusterId: p.ClusterID, AfterCursors: p.Cursors,
		FromTip: p.LastFromTipLedger != 0, LastFromTipLedger: p.LastFromTipLedger,
	}
}

// advanceCursor reports whether the ledger of batch had no cursor.
func (p *Position) advanceCursor(batch *pb.FlatEventBatch) (isFirst bool) {
	_, hasCursor := p.Cursors[batch.Ledger]
	p.Cursors[batch.Ledger], p.ClusterID = batch.Cursor, batch.ClusterId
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
