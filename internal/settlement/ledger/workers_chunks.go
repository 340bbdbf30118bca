package ledger

import (
	"cmp"
	"sync"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/base/tasks"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
)

// Workers prepare and probe this many chunks ahead of the current one. A chunk executes in about 0.1 ms, and a
// worker may be descheduled for a few milliseconds.
const (
	preparedChunkCount = 40
	probedChunkCount   = 20
)

var chunkPool = sync.Pool{New: func() any { return &scheduledChunk{} }}

// scheduledChunk is a chunk that a task prepares.
type scheduledChunk struct {
	preparedChunk
	// isPastEnd is true if the entry had no chunk left.
	isPastEnd   bool
	preparation *tasks.Task
	probeTasks  [debts.PartitionCount]*tasks.Task
}

// chunkSource supplies the prepared chunks of the current entry.
type chunkSource struct {
	// own is the current chunk without workers.
	own     preparedChunk
	pool    *tasks.Pool
	history machine.History
	// ahead has the next chunks, of which the first probedCount have their probeTasks.
	ahead                          compact.Queue[*scheduledChunk]
	probedCount                    int
	lastPreparation, lastScreening *tasks.Task
	// current may be nil.
	current *scheduledChunk

	// With workers, the remaining fields belong to their tasks.
	_            compact.CacheLinePad
	preparer     preparer
	reader       chunkReader
	requests     []machine.Request
	_            compact.CacheLinePad
	probeBuilder probeBuilder
}

func (s *chunkSource) startPreparing(pool *tasks.Pool, requests []machine.Request, history machine.History) {
	s.pool, s.history, s.requests = pool, history, requests
	s.reader = chunkReader{position: chunkPosition{requestIndex: -1}, isFinished: true}
	s.schedulePreparations()
}

// stopPreparing requires that every task is done.
func (s *chunkSource) stopPreparing() {
	for s.ahead.GetLength() > 0 {
		recycleChunk(s.ahead.Pop())
	}
	s.probedCount = 0
	s.pool, s.history, s.requests, s.lastPreparation, s.lastScreening = nil, nil, nil, nil, nil
}

func recycleChunk(chunk *scheduledChunk) {
	chunk.preparation, chunk.probeTasks = nil, [debts.PartitionCount]*tasks.Task{}
	chunkPool.Put(chunk)
}

// releaseCurrentChunk leaves a chunk of writes to the open block, because operations up to that block refer to it.
func (l *Ledger) releaseCurrentChunk() {
	released, block := l.chunks.current, l.records.block
	l.chunks.current = nil
	switch {
	case released == nil:
	case len(released.writes) > 0:
		block.chunks = append(block.chunks, released)
		l.submitFullBlock()
	default:
		recycleChunk(released)
	}
}

func (s *chunkSource) schedulePreparations() {
	for s.ahead.GetLength() < preparedChunkCount {
		chunk := chunkPool.Get().(*scheduledChunk)
		s.lastPreparation = s.pool.Add(func() { s.prepareNext(chunk) }, s.lastPreparation)
		// Screening a post's ID takes as long as preparing it, and either takes longer than deciding it.
		s.lastScreening = s.pool.Add(func() {
			if !chunk.isPastEnd {
				s.probeBuilder.buildProbes(&chunk.preparedChunk, s.history)
			}
		}, s.lastScreening, s.lastPreparation)
		chunk.preparation = s.lastScreening
		s.ahead.Push(chunk)
	}
}

func (s *chunkSource) prepareNext(chunk *scheduledChunk) {
	for index := s.reader.position.requestIndex + 1; s.reader.isFinished && index < len(s.requests); index++ {
		s.reader = newChunkReader(index, s.requests[index].Payload)
	}
	chunk.isPastEnd = s.reader.isFinished
	if !chunk.isPastEnd {
		s.preparer.prepareChunk(&s.reader, &chunk.preparedChunk)
	}
}

// readChunk returns the chunk at reader, which it advances, and selects whether its commands defer their changes of
// debts. If so, its probes are answered. The result is valid until the next call.
func (l *Ledger) readChunk(reader *chunkReader) *preparedChunk {
	s := l.chunks
	if l.pool == nil {
		s.preparer.prepareChunk(reader, &s.own)
		return &s.own
	}
	// Earlier chunks belong to requests that were rejected as a whole.
	for s.current == nil || s.current.position.compareTo(reader.position) < 0 {
		l.pool.Await(s.ahead.Peek().preparation)
		l.scheduleProbes()
		l.releaseCurrentChunk()
		s.current = s.ahead.Pop()
		s.probedCount--
		s.schedulePreparations()
		for _, task := range s.current.probeTasks {
			l.pool.Await(task)
		}
	}
	*reader = s.current.next
	l.setDefersDebts(s.current.probes.isDeferrable)
	compact.PrefetchWhole(&l.prefetcher, &s.current.probes.byIndex)
	for _, probes := range s.current.probes.lists {
		compact.PrefetchRange(&l.prefetcher, probes, 0, len(probes))
	}
	l.prefetcher.Flush()
	return &s.current.preparedChunk
}

// scheduleProbes requires that the next chunk is prepared.
func (l *Ledger) scheduleProbes() {
	for s := l.chunks; s.probedCount < probedChunkCount; s.probedCount++ {
		chunk := *s.ahead.Get(s.probedCount)
		if !chunk.preparation.IsDone() || chunk.isPastEnd {
			return
		}
		for number, probes := range chunk.probes.lists {
			if partition := l.debts.GetPartition(int32(number)); len(probes) > 0 && chunk.probes.isDeferrable {
				chunk.probeTasks[number] = l.addPartitionTask(number, func() { partition.AnswerProbes(probes) })
				// The partition is no longer idle.
				l.defersDebts = true
			}
		}
	}
}

// getProbe returns the answered probe of the command at index of the current chunk, or nil.
func (l *Ledger) getProbe(chunk *preparedChunk, index int) *debts.Probe {
	if !l.defersDebts {
		return nil
	}
	return chunk.probes.byIndex[index]
}

func (p chunkPosition) compareTo(other chunkPosition) int {
	return cmp.Or(cmp.Compare(p.requestIndex, other.requestIndex), cmp.Compare(p.chunkIndex, other.chunkIndex))
}
