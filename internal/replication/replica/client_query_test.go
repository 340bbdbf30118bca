package replica

import (
	"io"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc/metadata"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// observingStream records the value of isTransferring at its Recv.
type observingStream struct {
	pb.GroupService_QueryClient
	header          metadata.MD
	isTransferring  atomic.Bool
	wasTransferring bool
}

func (s *observingStream) Header() (metadata.MD, error) { return s.header, nil }

func (s *observingStream) Recv() (*pb.GroupChunk, error) {
	s.wasTransferring = s.isTransferring.Load()
	return nil, io.EOF
}

func TestTransferFlagIsSetFromTheHeaderToTheEndOfTheAnswer(t *testing.T) {
	for _, header := range []metadata.MD{nil, {}} {
		stream := &observingStream{header: header}
		requireNoError(t, receiveAnswer(WithTransferFlag(t.Context(), &stream.isTransferring), io.Discard, stream))
		if expected := header != nil; stream.wasTransferring != expected || stream.isTransferring.Load() {
			t.Errorf("is_transferring=%t during the answer and %t after it, expected %t and false",
				stream.wasTransferring, stream.isTransferring.Load(), expected)
		}
	}
}
