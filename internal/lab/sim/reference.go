package sim

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage"
	"github.com/cervane/cervane/internal/replication/storage/memory"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// stateCheckInterval is the distance between the indexes at which whole states are compared.
	stateCheckInterval = 16
	// clockTolerance covers the drift of a run.
	clockTolerance = 50 * time.Millisecond
)

// reference is a group's single true history. It applies each entry when the
// first member does, to a state machine that never restarts and keeps its
// history in memory. Every member must agree with it, whatever it has been
// through, and the checks of the protocol read their facts from it.
type reference struct {
	group        *group
	stateMachine machine.StateMachine
	history      *memory.History
	// observe receives each entry, its responses and its record of each stream.
	observe func(entry *machine.Entry, responses [][]byte, records [machine.StreamCount][]byte)

	// index is the cursor of the last entry, and logIndex its Raft index.
	index, logIndex, term uint64
	timeMS                int64
	entryDigests          map[uint64]uint64
	stateDigests          map[uint64]uint64
	leaderByTerm          map[uint64]*incarnationState
	// entryCursors and entryTimesMS have one element for each entry with a time.
	entryCursors []uint64
	entryTimesMS []int64
}

func newReference(g *group, stateMachine machine.StateMachine) *reference {
	return &reference{
		group:        g,
		stateMachine: stateMachine,
		history:      memory.NewHistory(),
		entryDigests: map[uint64]uint64{},
		stateDigests: map[uint64]uint64{},
		leaderByTerm: map[uint64]*incarnationState{},
	}
}

func digestEntry(entry *machine.Entry) uint64 {
	encoded := append(binary.LittleEndian.AppendUint64(nil, uint64(entry.TimeMS)), entry.Entropy[:]...)
	for _, request := range entry.Requests {
		encoded = append(append(encoded, byte(request.Caller)), request.Payload...)
	}
	return xxhash.Sum64(encoded)
}

func (r *reference) digestState(stateMachine machine.StateMachine) uint64 {
	digest := xxhash.New()
	r.group.world.requireNoError(stateMachine.Snapshot()(digest))
	return digest.Sum64()
}

// isStateCheckDue is false in a Cluster, whose states can be too large to serialize so often.
func (r *reference) isStateCheckDue(index uint64) bool {
	return index%stateCheckInterval == 0 && !r.group.world.isTestDriven
}

func (r *reference) observeEntry(m *member, entry *machine.Entry) {
	w := r.group.world
	if entry.Index > r.index {
		r.history.BeginEntry(entry.Index, entry.TimeMS, m.store.History.GetReader().GetHorizonMS())
		skippedMS := m.applier.GetPosition().Gaps.IDs.SkippedMS
		r.history.ExpireIDs(entry.TimeMS - r.group.config.IDRetention.Milliseconds() - skippedMS)
		r.logIndex, r.term = m.applier.GetPosition().Index, m.applier.GetPosition().Term
		r.applyEntry(*entry)
	} else if digestEntry(entry) != r.entryDigests[entry.Index] {
		w.failRun("S8", "%s applies another entry at index=%d than a member did before: a commit is lost",
			m.name, entry.Index)
	}
	if r.isStateCheckDue(entry.Index) && r.digestState(m.role.getStateMachine()) != r.stateDigests[entry.Index] {
		w.failRun("determinism", "%s has another state than the reference at index=%d", m.name, entry.Index)
	}
}

func (r *reference) applyEntry(entry machine.Entry) {
	w := r.group.world
	latest := w.getWallTime() + r.group.config.ClockSkew + r.group.clockOffset + clockTolerance
	if entry.TimeMS < r.timeMS || entry.TimeMS > latest.Milliseconds() {
		w.failRun("clock", "%s has time_ms=%d at index=%d, expected %d to %d",
			r.group.name, entry.TimeMS, entry.Index, r.timeMS, latest.Milliseconds())
	}
	r.executeEntry(&entry)
	r.entryDigests[entry.Index] = digestEntry(&entry)
	w.digest = w.digest*31 + r.entryDigests[entry.Index]
	if r.isStateCheckDue(entry.Index) {
		r.stateDigests[entry.Index] = r.digestState(r.stateMachine)
	}
}

// executeEntry applies entry, and passes its output through the checks.
func (r *reference) executeEntry(entry *machine.Entry) (responses [][]byte, records [machine.StreamCount][]byte) {
	w, previousIndex := r.group.world, r.index
	r.index, r.timeMS = entry.Index, entry.TimeMS
	r.entryCursors, r.entryTimesMS = append(r.entryCursors, entry.Index), append(r.entryTimesMS, entry.TimeMS)
	entry.NeedsResponses = true
	responses = r.history.Apply(r.stateMachine, entry)
	for stream := range machine.StreamCount {
		w.requireNoError(r.history.GetReader().ReadRecords(stream, previousIndex, func(_ uint64, record []byte) bool {
			records[stream] = record
			return true
		}))
	}
	r.observe(entry, responses, records)
	for _, output := range append(responses, records[:]...) {
		w.rules.checkSecrecy(r.group.name+" outputs", output)
	}
	return responses, records
}

// getTimeMSAt returns the time of the first entry from cursor on, or of the last one if there is none.
func (r *reference) getTimeMSAt(cursor uint64) int64 {
	index, _ := slices.BinarySearch(r.entryCursors, cursor)
	if index == len(r.entryCursors) {
		return r.timeMS
	}
	return r.entryTimesMS[index]
}

func (r *reference) observeAcknowledgement(m *member, arrivedAt time.Duration) {
	w := r.group.world
	if elapsed := w.now - arrivedAt; elapsed < r.group.config.CommitDelay {
		w.failRun("commit delay", "%s acknowledges after %s, expected at least %s",
			m.name, elapsed, r.group.config.CommitDelay)
	}
}

// checkMember runs after each step of a member's Core.
func (r *reference) checkMember(m *member) {
	w := r.group.world
	if !m.isCaughtUp && !m.core.IsFenced() {
		m.isCaughtUp, m.hasServed, m.hasServedWithRecord, m.isDestroyed = true, true, true, false
		if index := m.applier.GetPosition().GetCursor(); index < m.startIndex {
			w.failRun("S8", "%s serves at index=%d, although index=%d was applied before it started",
				m.name, index, m.startIndex)
		}
		if slices.ContainsFunc(r.group.members, func(peer *member) bool { return !peer.isUp }) {
			w.statistics["fences lifted while a member is down"]++
			if r.group.damaged == m {
				w.statistics["disks repaired while a member is down"]++
			}
		}
		if r.group.damaged == m {
			r.group.damaged = nil
		}
	}
	if !m.isLeading() {
		return
	}
	status := m.core.GetStatus(m.readClocks())
	if status.GetLeaderId() == m.id && r.leaderByTerm[status.GetTerm()] != m.incarnationState {
		if r.leaderByTerm[status.GetTerm()] != nil {
			w.failRun("S8", "%s is a second leader of term=%d", m.name, status.GetTerm())
		}
		r.leaderByTerm[status.GetTerm()] = m.incarnationState
		w.statistics["elections"]++
	}
}

// compareStreams requires the member's retained streams to equal the reference's up to its applied index.
func (r *reference) compareStreams(m *member) {
	var lastExpiredCursor uint64
	if expiredCount, _ := slices.BinarySearch(r.entryTimesMS, r.history.GetReader().GetHorizonMS()); expiredCount > 0 {
		lastExpiredCursor = r.entryCursors[expiredCount-1]
	}
	readStream := func(reader machine.HistoryReader, stream machine.Stream) (content []byte, err error) {
		err = reader.ReadRecords(stream, lastExpiredCursor, func(cursor uint64, record []byte) bool {
			if cursor <= m.applier.GetPosition().GetCursor() {
				content = append(binary.LittleEndian.AppendUint64(content, cursor), record...)
			}
			return true
		})
		return content, err
	}
	for stream := range machine.StreamCount {
		expected, expectedErr := readStream(r.history.GetReader(), stream)
		actual, err := readStream(m.store.History.GetReader(), stream)
		if errors.Is(err, storage.ErrCorrupt) && r.group.corrupted == m {
			return
		}
		r.group.world.requireNoError(errors.Join(expectedErr, err))
		if !bytes.Equal(actual, expected) {
			r.group.world.failRun("determinism", "%s has other records in stream=%d than the reference", m.name, stream)
		}
	}
}

func (r *reference) runQuery(payload []byte) []byte {
	continuation := r.stateMachine.Query(machine.Request{Caller: machine.RoleGateway, Payload: payload})
	response, err := continuation(r.history.GetReader())
	r.group.world.requireNoError(err)
	return response
}

// queryLedger reads a ledger's reference.
func (r *reference) queryLedger(query *pb.LedgerQuery) *pb.LedgerQueryResult {
	return decodeMessage[pb.LedgerQueryResult](r.group.world, r.runQuery(pb.Encode(query)))
}
