package gateway_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/cervane/cervane/internal/api/contract"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/cervanev1connect"
)

// readJSONBatch opens a stream, and returns its first message with events.
func (f *fixture) readJSONBatch(t *testing.T, procedure, body string) *pb.LedgerEventBatch {
	t.Helper()
	framed := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(body))), body...)
	request, transport := f.newPlainRequest(t, procedure, bytes.NewReader(framed))
	request.Header.Set("Content-Type", "application/connect+json")
	response, err := transport.RoundTrip(request)
	requireNoError(t, err)
	defer response.Body.Close()
	batch := &pb.LedgerEventBatch{}
	for prefix := make([]byte, 5); len(batch.Events) == 0; {
		requireNoError(t, getError(io.ReadFull(response.Body, prefix)))
		content := make([]byte, binary.BigEndian.Uint32(prefix[1:]))
		if len(content) > 4<<20 {
			t.Fatalf("a message has %d bytes, expected at most 4 MiB", len(content))
		}
		requireNoError(t, getError(io.ReadFull(response.Body, content)))
		requireNoError(t, protojson.Unmarshal(content, batch))
	}
	return batch
}

func TestJSONStreamsComeInResumablePartsOf4MiB(t *testing.T) {
	f, posts := startFixture(t, singleProcessGroups...), &pb.WriteBatchRequest{}
	f.addMembers(t, "alice", "bob")
	for index := range contract.MaxBatchItems {
		posts.Writes = append(posts.Writes, newPost(1, "alice", fmt.Sprint("invoice-", index), "bob", 5))
	}
	requireNoError(t, getError(f.operator.WriteBatch(newTestContext(t), posts)))
	for procedure, format := range map[string]string{
		cervanev1connect.ClearingServiceStreamLedgerEventsProcedure: `{"ledger":1,"afterCursor":"%d"}`,
		cervanev1connect.ClearingServiceStreamParticipantEventsProcedure: `{"participant":"alice","ledgers":[1],` +
			`"afterCursors":{"1":"%d"}}`,
	} {
		for cursor, postCount := uint64(0), 0; postCount < contract.MaxBatchItems; {
			batch := f.readJSONBatch(t, procedure, fmt.Sprintf(format, cursor))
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
