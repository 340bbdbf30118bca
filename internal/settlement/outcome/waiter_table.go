package outcome

import (
	"iter"

	"github.com/cervane/cervane/internal/base/compact"
)

const (
	minBucketCount = 64
	// prefetchCount look-ups overlap their cache misses. A waiter is untouched while its cycle is in flight.
	prefetchCount = 32
)

// waiterTable is a hash table whose buckets are lists through waiter.next. The zero value is empty.
type waiterTable struct {
	buckets []*waiter
	// byteCount is the size of the submissions of the count waiters.
	count, byteCount int
	prefetcher       compact.Prefetcher
}

// getBucket returns the list that has the waiters with idHash, among others. The table must have had a waiter.
func (t *waiterTable) getBucket(idHash uint64) **waiter {
	return &t.buckets[idHash&uint64(len(t.buckets)-1)]
}

func (t *waiterTable) addWaiter(added *waiter) {
	t.count++
	t.byteCount += len(added.submission)
	if t.count > len(t.buckets)/2 {
		previous := waiterTable{buckets: t.buckets}
		t.buckets = make([]*waiter, max(2*len(t.buckets), minBucketCount))
		for moved := range previous.iterateWaiters() {
			t.linkWaiter(moved)
		}
	}
	t.linkWaiter(added)
}

func (t *waiterTable) linkWaiter(added *waiter) {
	bucket := t.getBucket(added.idHash)
	added.next, *bucket = *bucket, added
}

// removeWaiter keeps removed.next, so an iteration over its bucket can continue.
func (t *waiterTable) removeWaiter(removed *waiter) {
	link := t.getBucket(removed.idHash)
	for *link != removed {
		link = &(*link).next
	}
	*link = removed.next
	t.count--
	t.byteCount -= len(removed.submission)
}

// prefetchWaiters loads the first waiter of each bucket of idHashes, with its ID.
func (t *waiterTable) prefetchWaiters(idHashes []uint64) {
	for _, idHash := range idHashes {
		compact.Prefetch(&t.prefetcher, t.getBucket(idHash))
	}
	t.prefetcher.Flush()
	for _, idHash := range idHashes {
		if first := *t.getBucket(idHash); first != nil {
			compact.PrefetchWhole(&t.prefetcher, first)
		}
	}
	t.prefetcher.Flush()
	for _, idHash := range idHashes {
		if first := *t.getBucket(idHash); first != nil {
			t.prefetcher.PrefetchString(first.id)
		}
	}
	t.prefetcher.Flush()
}

// iterateWaiters yields every waiter, in no particular order. The caller may move the one that it gets.
func (t *waiterTable) iterateWaiters() iter.Seq[*waiter] {
	return func(yield func(*waiter) bool) {
		for _, next := range t.buckets {
			for next != nil {
				current := next
				next = next.next
				if !yield(current) {
					return
				}
			}
		}
	}
}
