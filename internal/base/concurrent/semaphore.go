package concurrent

import (
	"context"
	"sync"
)

// KeyedSemaphore has slotCount slots for each key, and stores only the keys in use.
type KeyedSemaphore struct {
	slotCount int

	mutex   sync.Mutex
	entries map[string]*semaphoreEntry
}

type semaphoreEntry struct {
	slots chan struct{}
	// userCount counts holders and waiters.
	userCount int
}

// NewKeyedSemaphore returns a semaphore whose slots are all free.
func NewKeyedSemaphore(slotCount int) *KeyedSemaphore {
	return &KeyedSemaphore{slotCount: slotCount, entries: map[string]*semaphoreEntry{}}
}

// AcquireSlot waits, in arrival order, for one of key's slots or until ctx ends.
func (s *KeyedSemaphore) AcquireSlot(ctx context.Context, key string) (release func(), err error) {
	entry := s.addUsers(key, 1)
	select {
	case entry.slots <- struct{}{}:
		return func() { <-entry.slots; s.addUsers(key, -1) }, nil
	case <-ctx.Done():
		s.addUsers(key, -1)
		return nil, ctx.Err()
	}
}

func (s *KeyedSemaphore) addUsers(key string, count int) *semaphoreEntry {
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
