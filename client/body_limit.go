package client

import (
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// minBodyLimit is far below the 1 MiB that nginx allows by default. A smaller stream has failed for another reason.
	minBodyLimit = 32 << 10
	// maxDrainingStreams is the number of a pipeline's full streams that can await their results.
	maxDrainingStreams = 8
)

// errCallReset marks a call that has ended without a gateway's status, although its connection works. A proxy ends a
// stream so at its limit on a request's body, with HTTP status 413 only if the response has not begun.
var errCallReset = errors.New("the peer has reset the call")

// bodyLimit is the number of bytes after which a pipeline continues on a new stream, or 0 while no limit is known.
type bodyLimit struct{ atomic.Int64 }

// lowerBelow takes the size of a stream that has ended with errCallReset.
func (l *bodyLimit) lowerBelow(sentBytes int64) {
	if limit := sentBytes / 2; limit >= minBodyLimit && (l.Load() == 0 || limit < l.Load()) {
		l.Store(limit)
	}
}

// splitAtBodyLimit returns the entries that a stream of sentBytes takes, which is at least one if it is empty.
func splitAtBodyLimit[Result any](
	entries []*pipelineEntry[Result], sentBytes, limit int64,
) (fitting, rest []*pipelineEntry[Result]) {
	for index := 0; limit > 0 && index < len(entries); index++ {
		size := int64(len(entries[index].encoded))
		if sentBytes > 0 && sentBytes+size > limit {
			return entries[:index], entries[index:]
		}
		sentBytes += size
	}
	return entries, nil
}

// explainBodyRefusal returns the error of a request that has HTTP status 413.
func explainBodyRefusal(request *http.Request) error {
	if request.ContentLength <= 0 {
		// The earlier messages of a stream may have applied.
		return fmt.Errorf("%w with HTTP status 413, at a proxy's limit on the size of a request", errCallReset)
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_BATCH_TOO_LARGE,
		"a proxy has refused a request of size=%d bytes with HTTP status 413", request.ContentLength)
}
