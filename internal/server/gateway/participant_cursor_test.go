package gateway_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestParticipantStreamAcceptsEveryCursorOfTheLog(t *testing.T) {
	// The commit delay keeps the log ahead of the state machine, as the entry of an election does for a moment.
	f := startFixture(t, append([]string{"ledger.2.commit_delay=2s"}, singleProcessGroups...)...)
	ctx, cancel := context.WithCancel(newTestContext(t))
	defer cancel()
	readCursor := func(afterCursor uint64) (uint64, error) {
		stream, err := f.operator.StreamParticipantEvents(ctx, &pb.StreamParticipantEventsRequest{
			Participant: "alice", Ledgers: []uint32{2}, AfterCursors: map[uint32]uint64{2: afterCursor},
		})
		requireNoError(t, err)
		stream.Receive()
		return stream.Msg().GetCursor(), stream.Err()
	}

	ledger := f.NewGroupClient(config.RoleLedger, 2)
	defer ledger.Close()
	var lastIndex uint64
	clustertest.WaitUntil(t, func() error {
		status := ledger.GetStatus(ctx)[0]
		if lastIndex = status.LastIndex; lastIndex < status.AppliedIndex+2 {
			return fmt.Errorf("last_index=%d, expected two after applied_index=%d", lastIndex, status.AppliedIndex)
		}
		return nil
	})
	if cursor, err := readCursor(lastIndex); err != nil || cursor < lastIndex {
		t.Errorf("the stream after cursor=%d gave cursor=%d and error=%v", lastIndex, cursor, err)
	}

	_, err := readCursor(lastIndex + 1_000_000)
	expectError(t, err, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "is beyond")
}
