// Package logarchive is the log archive's side of its protocol with the groups. The archive runs no state machine and
// does not vote. It stores each leader's entries before the group applies them, so that a group whose disks are lost can
// be rebuilt. Package core has the replica's side, and package archivestore the files.
//
// Archive starts no goroutine and reads no clock, so the simulation runs it. Service adds gRPC.
package logarchive

import (
	"errors"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/cervane/cervane/internal/base/chunks"
	"github.com/cervane/cervane/internal/replication/archivestore"
	"github.com/cervane/cervane/internal/replication/replica/core"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// leaseDuration is shorter than a replica's, by more than any difference between the rates of two monotonic clocks.
const leaseDuration = core.ArchiveLeaseDuration * 98 / 100

// ErrStopped reports a request that follows Archive.Stop.
var ErrStopped = errors.New("log archive is stopping")

// Archive is one run of a log archive's process. It is safe for concurrent use.
type Archive struct {
	store       *archivestore.Store
	id          uint32
	incarnation uint64

	mutex     sync.Mutex
	sessions  map[string]*session
	isStopped bool
	// nextExpiry is at or before the end of every lease.
	nextExpiry time.Duration
}

// session is what the archive knows of a group's leader.
type session struct {
	// term is that of the last probe, or 0.
	term uint64
	// matchIndex is the last entry that is known to be in the log of that term's leader.
	matchIndex uint64
	// leaseEndsAt is 0 while the group is detached.
	leaseEndsAt time.Duration
	// leasedIndex is the end of the chain at its last append under a lease. It is 0 once the group has reported that it has
	// applied a later entry.
	leasedIndex uint64
}

// New takes a store that has just been opened. id is the pb.ArchiveLeaseToken.archive_id, and incarnation is random.
func New(store *archivestore.Store, id uint32, incarnation uint64) *Archive {
	return &Archive{store: store, id: id, incarnation: incarnation, sessions: map[string]*session{}}
}

// HandleRequest takes a request from a replica of group, which arrived before the monotonic time now. The caller
// synchronizes the store before it sends the response. Any error but ErrStopped is a failure of the store.
func (a *Archive) HandleRequest(now time.Duration, group string, request *pb.ArchiveRequest) (*pb.ArchiveResponse, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.isStopped {
		return nil, ErrStopped
	}
	if err := a.expireLeases(now); err != nil {
		return nil, err
	}
	if a.sessions[group] == nil {
		a.sessions[group] = &session{}
	}
	leader, state := a.sessions[group], a.store.GetGroup(group)
	response := &pb.ArchiveResponse{Term: max(leader.term, state.Tail.Term), Sequence: request.Sequence}
	switch {
	case request.Term < response.Term:
	case len(request.Entries.GetEntries()) == 0:
		leader.term, leader.matchIndex = request.Term, state.Committed.Index
	case request.Term == leader.term:
		err := a.appendEntries(now, state, request)
		if err != nil && !errors.Is(err, archivestore.ErrChainMismatch) {
			return nil, err
		}
		response.IsAppended, state = err == nil, a.store.GetGroup(group)
	}
	if leader.leaseEndsAt != 0 {
		leader.leasedIndex = state.Tail.Index
	} else if request.AppliedIndex > leader.leasedIndex {
		leader.leasedIndex = 0
	}
	response.Committed, response.IsAttached = getCommittedPosition(state), leader.leasedIndex != 0
	response.IsComplete, response.NeedsSnapshot, response.SnapshotIndex = state.IsComplete, state.NeedsSnapshot, state.SnapshotIndex
	response.MinSnapshotIndex, response.IsDamaged = state.MinSnapshotIndex, state.IsDamaged
	response.LeaseToken = &pb.ArchiveLeaseToken{Incarnation: a.incarnation, IssuedAtNs: int64(now), ArchiveId: a.id}
	return response, nil
}

func getCommittedPosition(state archivestore.GroupState) *pb.ArchivePosition {
	if !state.HasChain {
		return nil
	}
	return encodePosition(state.Committed)
}

func encodePosition(position archivestore.Position) *pb.ArchivePosition {
	return &pb.ArchivePosition{Index: position.Index, Term: position.Term, TermId: position.TermID}
}

func convertPosition(position *pb.ArchivePosition) archivestore.Position {
	return archivestore.Position{Index: position.GetIndex(), Term: position.GetTerm(), TermID: position.GetTermId()}
}

// appendEntries returns archivestore.ErrChainMismatch if an earlier request was lost or this one is outdated.
func (a *Archive) appendEntries(now time.Duration, state archivestore.GroupState, request *pb.ArchiveRequest) error {
	leader := a.sessions[state.Name]
	if start := request.ChainStart; start != nil {
		if state.HasChain != (start.Replaced != nil) || state.Committed != convertPosition(start.Replaced) {
			return archivestore.ErrChainMismatch
		}
		if err := a.store.StartChain(state.Name, convertPosition(start.Base)); err != nil {
			return err
		}
		leader.matchIndex, leader.leaseEndsAt, leader.leasedIndex = start.Base.GetIndex(), 0, 0
	}
	if request.Entries.FirstIndex > leader.matchIndex+1 {
		return archivestore.ErrChainMismatch
	}
	entries := core.DecodeArchiveEntries(request.Entries)
	if err := a.store.Append(state.Name, entries, convertPosition(request.Committed)); err != nil {
		return err
	}
	leader.matchIndex = max(leader.matchIndex, entries[len(entries)-1].GetIndex())

	token := request.LeaseToken
	endsAt := time.Duration(token.GetIssuedAtNs()) + leaseDuration
	if token == nil || token.Incarnation != a.incarnation || endsAt <= max(now, leader.leaseEndsAt) {
		return nil
	}
	leader.leaseEndsAt, a.nextExpiry = endsAt, min(a.nextExpiry, endsAt)
	return a.store.SetAttached(state.Name, true)
}

// expireLeases precedes each append, which may depend on an entry that a detached group has applied.
func (a *Archive) expireLeases(now time.Duration) error {
	if now < a.nextExpiry {
		return nil
	}
	a.nextExpiry = now + leaseDuration
	for _, group := range slices.Sorted(maps.Keys(a.sessions)) {
		switch leader := a.sessions[group]; {
		case leader.leaseEndsAt > now:
			a.nextExpiry = min(a.nextExpiry, leader.leaseEndsAt)
		case leader.leaseEndsAt != 0:
			leader.leaseEndsAt = 0
			if err := a.store.SetAttached(group, false); err != nil {
				return err
			}
		}
	}
	return nil
}

// CheckLeases reports whether every group that is attached at now has returned a token that was issued at since or
// later. The store then has each entry that such a group has committed before since, whatever the clocks' rates.
// It detaches each group whose lease has expired, so the result is true one lease after since.
func (a *Archive) CheckLeases(now, since time.Duration) (areRenewed bool, err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if err := a.expireLeases(now); err != nil {
		return false, err
	}
	for _, leader := range a.sessions {
		if leader.leaseEndsAt != 0 && leader.leaseEndsAt < since+leaseDuration {
			return false, nil
		}
	}
	return true, nil
}

// wasAttached reports whether group was attached until its last request, as far as an archive can know: a group that is
// cut off from it for its whole detachment sends no request either.
func (a *Archive) wasAttached(group string) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	leader := a.sessions[group]
	return leader != nil && leader.leasedIndex != 0
}

// Stop makes the archive refuse every further request, after which a group need not wait for the end of its lease.
func (a *Archive) Stop() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.isStopped = true
}

// SendCopy passes the parts of the group's copy to send, unless the archive has none that is later than last in Raft's order.
func (a *Archive) SendCopy(group string, last *pb.ArchivePosition, send func(*pb.ArchiveCopyPart) error) error {
	wasAttached := a.wasAttached(group)
	stored, err := a.store.OpenCopy(group)
	if errors.Is(err, archivestore.ErrNoCopy) {
		return nil
	} else if err != nil {
		return err
	}
	defer stored.Close()
	if tail := stored.Tail; tail.Term < last.GetTerm() || tail.Term == last.GetTerm() && tail.Index <= last.GetIndex() {
		return nil
	}
	err = send(&pb.ArchiveCopyPart{Header: &pb.ArchiveCopyPart_Header{
		SnapshotIndex: stored.SnapshotIndex, Committed: encodePosition(stored.Committed), Last: encodePosition(stored.Tail.Position),
		LastAppendTimeMs: stored.LastAppendTime.UnixMilli(), WasAttached: wasAttached, IsImported: stored.IsImported,
	}})
	if err == nil && stored.SnapshotIndex != 0 {
		err = sendSnapshot(stored, send)
	}
	if err != nil {
		return err
	}
	return sendEntries(stored, send)
}

func sendSnapshot(stored *archivestore.Copy, send func(*pb.ArchiveCopyPart) error) error {
	snapshot, err := stored.OpenSnapshot()
	if err != nil {
		return err
	}
	defer snapshot.Close()
	return chunks.WriteBuffered(func(writer io.Writer) error {
		_, err := io.Copy(writer, snapshot)
		return err
	}, func(data []byte) error { return send(&pb.ArchiveCopyPart{SnapshotData: data}) })
}

// sendEntries joins the store's batches, because the receiver synchronizes its log after each part.
func sendEntries(stored *archivestore.Copy, send func(*pb.ArchiveCopyPart) error) error {
	var pending []*raftpb.Entry
	pendingBytes := 0
	return stored.ReadEntries(stored.SnapshotIndex, func(entries []*raftpb.Entry) error {
		for _, entry := range entries {
			pending, pendingBytes = append(pending, entry), pendingBytes+len(entry.GetData())
			if pendingBytes < chunks.MaxBytes && entry.GetIndex() < stored.Tail.Index {
				continue
			}
			if err := send(&pb.ArchiveCopyPart{Entries: core.EncodeArchiveEntries(pending)}); err != nil {
				return err
			}
			pending, pendingBytes = nil, 0
		}
		return nil
	})
}
