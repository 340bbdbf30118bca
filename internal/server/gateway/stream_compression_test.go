package gateway_test

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/client"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestStreamIsCompressedOnlyOnRequest(t *testing.T) {
	const postCount = 1000
	f := startFixture(t, singleProcessGroups...)
	writes := []*pb.Write{newDeposit(1, "alice", "alice", 1), newDeposit(1, "bob", "bob", 1)}
	f.applyWrites(t, writes...)
	for writes = nil; len(writes) < postCount; {
		writes = append(writes, newPost(1, "alice", fmt.Sprint(len(writes)), "bob", 5))
	}
	f.applyWrites(t, writes...)
	var batches []*pb.LedgerEventBatch
	for _, expectedEncoding := range []string{"gzip", "snappy"} {
		api := f.newClient(t, func(config *client.Config) { config.CompressStreams = expectedEncoding == "snappy" })
		stream, err := api.StreamLedgerEvents(newTestContext(t), &pb.StreamLedgerEventsRequest{Ledger: 1})
		requireNoError(t, err)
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
