package writes

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/server/gateway/httpio"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/field"
)

// drawEncodedWrite returns a write of which some have a changed byte or a second encoding at their end.
func drawEncodedWrite(random *rand.Rand) []byte {
	drawText := func() string { return strings.Repeat("x", []int{0, 7, 7, 200}[random.IntN(4)]) }
	post := &pb.PostObligationRequest{
		Ledger: random.Uint32N(3), Debtor: drawText(), Id: drawText(), Creditor: drawText(),
		Amount: int64(random.Uint64()) >> random.IntN(70),
	}
	if random.IntN(5) == 0 {
		post.Reference, post.Urgent = "invoice", true
	}
	encoded := pb.Encode(&pb.Write{Kind: &pb.Write_Post{Post: post}})
	switch random.IntN(40) {
	case 0:
		encoded[random.IntN(len(encoded))] = byte(random.Uint32())
	case 1:
		encoded = append(encoded, drawEncodedWrite(random)...)
	case 2:
		encoded = pb.Encode(&pb.Write{Kind: &pb.Write_Cancel{Cancel: &pb.CancelObligationRequest{Id: "debt"}}})
	}
	return encoded
}

func TestReusedWritesEqualThoseOfTheGeneratedDecoder(t *testing.T) {
	random, malformedCount := rand.New(rand.NewPCG(1, 1)), 0
	for range 2000 {
		var encoded []byte
		for range random.IntN(2 * postsPerBlock) {
			encoded = protowire.AppendTag(encoded, field.WriteBatchRequestWrites, protowire.BytesType)
			encoded = protowire.AppendBytes(encoded, drawEncodedWrite(random))
		}
		expected := &pb.WriteBatchRequest{}
		expectedError := expected.UnmarshalVT(encoded)
		err := useWrites(httpio.AttachEncodedFields(&pb.WriteBatchRequest{}, encoded), func(writes []*pb.Write) {
			if !slices.EqualFunc(writes, expected.Writes, func(left, right *pb.Write) bool { return proto.Equal(left, right) }) {
				t.Fatalf("request %x has the writes %v, expected %v", encoded, writes, expected.Writes)
			}
		})
		if (err != nil) != (expectedError != nil) {
			t.Fatalf("request %x has error=%v, expected %v", encoded, err, expectedError)
		}
		if err != nil {
			malformedCount++
		}
	}
	if malformedCount == 0 || malformedCount > 1000 {
		t.Errorf("%d of 2,000 requests were malformed, expected 1 to 1,000", malformedCount)
	}
}
