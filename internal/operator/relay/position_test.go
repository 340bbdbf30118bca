package relay

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A start time resolves to another cursor at each request, which can follow the entry that a delivery has started.
func TestStartIsSavedAsACursorBeforeTheFirstDelivery(t *testing.T) {
	t.Parallel()
	path, batches := filepath.Join(t.TempDir(), "cursors.json"), make(chan *pb.FlatEventBatch, 2)
	batches <- &pb.FlatEventBatch{Ledger: 1, Cursor: 5}
	batches <- &pb.FlatEventBatch{Ledger: 1, Cursor: 6, Events: []*pb.FlatEvent{{}}}
	close(batches)
	position := &Position{Participant: "alice", Cursors: map[uint32]uint64{}, StartedCursors: map[uint32]uint64{}, path: path}
	// A write to a nil file fails.
	if deliverBatches(t.Context(), batches, position, &LineSink{Output: (*os.File)(nil)}, slog.New(slog.DiscardHandler)) == nil {
		t.Fatal("deliverBatches has succeeded, expected the error of its output")
	}
	saved, err := LoadPosition(path, false)
	require.NoError(t, err)
	if saved.Cursors[1] != 5 || saved.StartedCursors[1] != 6 {
		t.Errorf("position=%+v, expected cursor=5 and started_cursor=6", saved)
	}
}
