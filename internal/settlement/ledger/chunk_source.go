package ledger

import (
	"cmp"
	"sync"
	"sync/atomic"

	"github.com/cervane/cervane/internal/replication/machine"
)

// maxQueuedChunks bounds the memory of the chunks that a worker prepares ahead, to about 20 MiB.
const maxQueuedChunks = 256

var chunkPool = sync.Pool{New: func() any { return &preparedChunk{} }}

// chunkSource supplies the prepared chunks of the current entry. A worker goroutine may prepare them ahead.
// The applying goroutine never waits for that worker: it prepares a chunk itself if the worker has not.
type chunkSource struct {
	preparer, workerPreparer preparer
	own                      preparedChunk
	// prepared is nil without a worker. It has chunks in ascending order of position, with gaps.
	prepared chan *preparedChunk
	// received is the last chunk from prepared, or nil.
	received *preparedChunk
	// firstNeededRequest is the index of the first request that the worker should not skip.
	firstNeededRequest atomic.Int64
}

func newChunkSource(ledgerID uint32, accounts *accountNames) *chunkSource {
	return &chunkSource{
		preparer:       preparer{ledgerID: ledgerID, accounts: accounts},
		workerPreparer: preparer{ledgerID: ledgerID, accounts: accounts},
	}
}

// startWorker precedes the first chunk of an entry. The caller calls stopWorker before the entry ends.
func (s *chunkSource) startWorker(requests []machine.Request) {
	prepared := make(chan *preparedChunk, maxQueuedChunks)
	s.prepared = prepared
	s.firstNeededRequest.Store(0)
	go func() {
		defer close(prepared)
		for index, request := range requests {
			reader := newChunkReader(index, request.Payload)
			for !reader.isFinished && int64(index) >= s.firstNeededRequest.Load() {
				chunk := chunkPool.Get().(*preparedChunk)
				s.workerPreparer.prepareChunk(&reader, chunk)
				prepared <- chunk
			}
		}
	}()
}

// stopWorker returns once the worker no longer reads the entry's payloads.
func (s *chunkSource) stopWorker(requestCount int) {
	s.firstNeededRequest.Store(int64(requestCount))
	for chunk := range s.prepared {
		chunkPool.Put(chunk)
	}
	s.replaceReceived(nil)
	s.prepared = nil
}

// readChunk returns the chunk at reader, which it advances. The result is valid until the next call.
func (s *chunkSource) readChunk(reader *chunkReader) *preparedChunk {
	if s.prepared != nil && s.receiveChunk(reader.position) {
		*reader = s.received.next
		return s.received
	}
	s.preparer.prepareChunk(reader, &s.own)
	return &s.own
}

// receiveChunk discards the chunks before position, and reports whether received is then the one at position.
func (s *chunkSource) receiveChunk(position chunkPosition) bool {
	s.firstNeededRequest.Store(int64(position.requestIndex))
	for s.received == nil || s.received.position.compareTo(position) < 0 {
		if len(s.prepared) == 0 {
			return false
		}
		s.replaceReceived(<-s.prepared)
	}
	return s.received.position == position
}

func (s *chunkSource) replaceReceived(chunk *preparedChunk) {
	if s.received != nil {
		chunkPool.Put(s.received)
	}
	s.received = chunk
}

func (p chunkPosition) compareTo(other chunkPosition) int {
	return cmp.Or(cmp.Compare(p.requestIndex, other.requestIndex), cmp.Compare(p.chunkIndex, other.chunkIndex))
}
