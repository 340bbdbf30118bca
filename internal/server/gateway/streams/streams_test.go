package streams_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/api/contract"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/cervanev1connect"
)

func TestParticipantStreamAcceptsEveryCursorOfTheLog(t *testing.T) {
	t.Parallel()
	// The commit delay keeps the log ahead of the state machine, as the entry of an election does for a moment.
	f := apitest.StartFixture(t, append([]string{"ledger.2.commit_delay=2s"}, apitest.SingleProcessGroups...)...)
	ctx, cancel := context.WithCancel(apitest.NewTestContext(t))
	defer cancel()
	readCursor := func(afterCursor uint64) (uint64, error) {
		stream, err := f.Operator.StreamParticipantEvents(ctx, &pb.StreamParticipantEventsRequest{
			Participant: "alice", Ledgers: []uint32{2}, AfterCursors: map[uint32]uint64{2: afterCursor},
		})
		require.NoError(t, err)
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
	apitest.ExpectError(t, err, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "is beyond")
}

// readJSONBatch opens a stream, and returns its first message with events.
func readJSONBatch(f *apitest.Fixture, t *testing.T, procedure, body string) *pb.LedgerEventBatch {
	t.Helper()
	framed := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(body))), body...)
	request, transport := f.NewPlainRequest(t, procedure, bytes.NewReader(framed))
	request.Header.Set("Content-Type", "application/connect+json")
	response, err := transport.RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	batch := &pb.LedgerEventBatch{}
	for prefix := make([]byte, 5); len(batch.Events) == 0; {
		require.NoError(t, apitest.GetError(io.ReadFull(response.Body, prefix)))
		content := make([]byte, binary.BigEndian.Uint32(prefix[1:]))
		if len(content) > 4<<20 {
			t.Fatalf("a message has %d bytes, expected at most 4 MiB", len(content))
		}
		require.NoError(t, apitest.GetError(io.ReadFull(response.Body, content)))
		require.NoError(t, protojson.Unmarshal(content, batch))
	}
	return batch
}

func TestJSONStreamsComeInResumablePartsOf4MiB(t *testing.T) {
	t.Parallel()
	f, posts := apitest.StartFixture(t, apitest.SingleProcessGroups...), &pb.WriteBatchRequest{}
	f.AddMembers(t, "alice", "bob")
	for index := range contract.MaxBatchItems {
		posts.Writes = append(posts.Writes, apitest.NewPost(1, "alice", fmt.Sprint("invoice-", index), "bob", 5))
	}
	require.NoError(t, apitest.GetError(f.Operator.WriteBatch(apitest.NewTestContext(t), posts)))
	for procedure, format := range map[string]string{
		cervanev1connect.ClearingServiceStreamLedgerEventsProcedure: `{"ledger":1,"afterCursor":"%d"}`,
		cervanev1connect.ClearingServiceStreamParticipantEventsProcedure: `{"participant":"alice","ledgers":[1],` +
			`"afterCursors":{"1":"%d"}}`,
	} {
		for cursor, postCount := uint64(0), 0; postCount < contract.MaxBatchItems; {
			batch := readJSONBatch(f, t, procedure, fmt.Sprintf(format, cursor))
			for _, event := range batch.Events {
				if id := event.GetObligation().GetObligation().GetId(); id != fmt.Sprint("invoice-", postCount) {
					t.Fatalf("%s: event %d has id=%q", procedure, postCount, id)
				}
				postCount++
			}
			cursor = batch.Cursor
		}
	}
}

func TestStreamIsCompressedOnlyOnRequest(t *testing.T) {
	t.Parallel()
	const postCount = 1000
	f := apitest.StartFixture(t, apitest.SingleProcessGroups...)
	writes := []*pb.Write{apitest.NewDeposit(1, "alice", "alice", 1), apitest.NewDeposit(1, "bob", "bob", 1)}
	f.LoadWrites(t, writes...)
	for writes = nil; len(writes) < postCount; {
		writes = append(writes, apitest.NewPost(1, "alice", fmt.Sprint(len(writes)), "bob", 5))
	}
	f.LoadWrites(t, writes...)
	var batches []*pb.LedgerEventBatch
	for _, expectedEncoding := range []string{"gzip", "snappy"} {
		api := f.NewClient(t, func(config *client.Config) { config.CompressStreams = expectedEncoding == "snappy" })
		stream, err := api.StreamLedgerEvents(apitest.NewTestContext(t), &pb.StreamLedgerEventsRequest{Ledger: 1})
		require.NoError(t, err)
		for len(stream.Msg().GetEvents()) < postCount {
			if !stream.Receive() {
				t.Fatalf("the stream ended before the posts: %v", stream.Err())
			}
		}
		batches = append(batches, stream.Msg())
		// The header names what a message would use if it were compressed.
		if encoding := stream.ResponseHeader().Get("Grpc-Encoding"); encoding != expectedEncoding {
			t.Errorf("encoding=%q, expected %q", encoding, expectedEncoding)
		}
	}
	if !proto.Equal(batches[0], batches[1]) {
		t.Error("the compressed batch differs from the plain one")
	}
}

func TestWatchEndsWhenItsLedgerIsUnreachable(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, apitest.SingleProcessGroups...)
	f.ApplyWrites(t, apitest.NewDeposit(1, "alice", "wire", 5))
	ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
	defer cancel()
	account, err := f.Operator.WatchAccount(ctx, &pb.GetAccountRequest{Ledger: 1, Participant: "alice"})
	if err != nil || !account.Receive() {
		t.Fatalf("the watch has not begun: %v", err)
	}
	f.KillNodes("ledger/1")
	if account.Receive() || client.GetError(account.Err()).GetCode() != apierror.Unavailable || ctx.Err() != nil {
		t.Errorf("the watch has ended with %v, expected %s", account.Err(), apierror.Unavailable)
	}
}

// The entry at cursor 1 has no events, like one that has been lost after the first part of its batch was sent.
func TestPartialCursorOfAMissingBatchIsRefused(t *testing.T) {
	t.Parallel()
	const partialCursor = 1<<63 | 1<<47
	f, ctx := apitest.StartFixture(t, "replica_count=1", "ledger_count=1", "finder_count=0"), apitest.NewTestContext(t)
	f.ApplyWrites(t, apitest.NewDeposit(1, "alice", "wire", 1))
	refuseBatch := func(batch *pb.LedgerEventBatch) error {
		return fmt.Errorf("the stream has sent cursor=%d", batch.Cursor)
	}
	err := f.Operator.FollowLedger(ctx, &pb.StreamLedgerEventsRequest{Ledger: 1, AfterCursor: partialCursor}, refuseBatch)
	apitest.ExpectError(t, err, pb.ErrorCode_ERROR_CODE_CURSOR_EXPIRED, "has undone")
	request := &pb.StreamParticipantEventsRequest{Participant: "alice", AfterCursors: map[uint32]uint64{1: partialCursor}}
	apitest.ExpectError(t, f.Operator.FollowParticipant(ctx, request, refuseBatch), pb.ErrorCode_ERROR_CODE_CURSOR_EXPIRED, "has undone")
}
