package replica

import (
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// streamOrder refuses the batches of a Submit stream that its client has replaced. A link that heals still delivers
// them, and a copy of a command must not take effect after the client has had the answer to another copy.
type streamOrder struct {
	mutex sync.Mutex
	// lastStreams holds the highest stream number of each client that has replaced a stream during term.
	lastStreams map[uint64]uint64
	term        uint64
}

// admitBatch calls submit unless batch is for another term, or follows a batch of a later stream.
func (o *streamOrder) admitBatch(batch *pb.GroupCommandBatch, term uint64, submit func()) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if term > o.term {
		o.term, o.lastStreams = term, map[uint64]uint64{}
	}
	switch lastStream := o.lastStreams[batch.GetClientId()]; {
	case batch.GetTerm() == 0:
		// A client of release 0.4.0 has one route.
	case batch.GetTerm() != o.term:
		return status.Errorf(codes.Unavailable, "commands have term=%d, expected %d", batch.GetTerm(), o.term)
	case batch.GetStreamNumber() < lastStream:
		return status.Errorf(codes.Unavailable, "commands have stream_number=%d, expected at least %d",
			batch.GetStreamNumber(), lastStream)
	case batch.GetStreamNumber() > lastStream:
		o.lastStreams[batch.GetClientId()] = batch.GetStreamNumber()
	}
	submit()
	return nil
}
