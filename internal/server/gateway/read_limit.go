package gateway

import (
	"context"
	"sync"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// These bound one caller's reads of one group, or of the finders. Further reads wait in
// the gateway, because each one that waits in a replica holds a capture of its state.
const (
	maxConcurrentScans   = 2
	maxConcurrentLookups = 16
	// An operator or an auditor reads for all participants, and so has larger bounds.
	maxConcurrentNetworkScans   = 16
	maxConcurrentNetworkLookups = 1024
	// maxHeldPages bounds the pages of events that have been read and not yet sent.
	maxHeldPages = 8
)

type readLimits struct{ scans, lookups, networkScans, networkLookups, heldPages *keyedSemaphore }

func newReadLimits() readLimits {
	return readLimits{
		scans:          newKeyedSemaphore(maxConcurrentScans),
		lookups:        newKeyedSemaphore(maxConcurrentLookups),
		networkScans:   newKeyedSemaphore(maxConcurrentNetworkScans),
		networkLookups: newKeyedSemaphore(maxConcurrentNetworkLookups),
		heldPages:      newKeyedSemaphore(maxHeldPages),
	}
}

// admitQuery waits until the caller in ctx may run query. The gateway's own queries do not wait.
func (l readLimits) admitQuery(ctx context.Context, query pb.Marshaler) (release func(), err error) {
	client, hasCaller := ctx.Value(callerKey{}).(*caller)
	if !hasCaller {
		return func() {}, nil
	}
	scans, lookups := l.scans, l.lookups
	if client.seesEverything() {
		scans, lookups = l.networkScans, l.networkLookups
	}
	if isLookup(query) {
		return lookups.acquireSlot(ctx, client.getShareKey())
	}
	return scans.acquireSlot(ctx, client.getShareKey())
}

// isLookup reports whether query reads records by their keys. Any other, a newly added one included, is a scan.
func isLookup(query pb.Marshaler) bool {
	switch query := query.(type) {
	case *pb.LedgerQuery:
		obligations := query.GetObligations()
		return query.GetStatus() != nil || query.GetSubmissions() != nil ||
			query.GetAccounts().GetParticipant() != "" ||
			obligations.GetId() != "" && obligations.GetDebtor() != "" || query.GetDay() != nil ||
			query.GetDeposits() != nil || query.GetConfiguration() != nil || query.GetMemberNotes() != nil
	case *pb.CoordinatorQuery:
		return query.GetStatus() != nil || query.GetCycles() != nil && query.GetCycles().CycleId == ""
	case *pb.TokensQuery:
		return query.TokenId != ""
	}
	return false
}

// keyedSemaphore has slotCount slots for each key, and stores only the keys in use.
type keyedSemaphore struct {
	slotCount int

	mutex   sync.Mutex
	entries map[string]*semaphoreEntry
}

type semaphoreEntry struct {
	slots chan struct{}
	// userCount counts holders and waiters.
	userCount int
}

func newKeyedSemaphore(slotCount int) *keyedSemaphore {
	return &keyedSemaphore{slotCount: slotCount, entries: map[string]*semaphoreEntry{}}
}

// acquireSlot waits, in arrival order, for one of key's slots or until ctx ends.
func (s *keyedSemaphore) acquireSlot(ctx context.Context, key string) (release func(), err error) {
	entry := s.addUsers(key, 1)
	select {
	case entry.slots <- struct{}{}:
		return func() { <-entry.slots; s.addUsers(key, -1) }, nil
	case <-ctx.Done():
		s.addUsers(key, -1)
		return nil, ctx.Err()
	}
}

func (s *keyedSemaphore) addUsers(key string, count int) *semaphoreEntry {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry := s.entries[key]
	if entry == nil {
		entry = &semaphoreEntry{slots: make(chan struct{}, s.slotCount)}
		s.entries[key] = entry
	}
	entry.userCount += count
	if entry.userCount == 0 {
		delete(s.entries, key)
	}
	return entry
}
