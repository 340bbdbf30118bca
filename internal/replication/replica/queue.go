package replica

import (
	"context"
	"sync"

	"github.com/cervane/cervane/internal/base/wait"
)

// queue hands items to one consumer, which takes all of them at once so that
// it batches under load. Each producer applies its own bound.
type queue[T any] struct {
	mutex  sync.Mutex
	items  []T
	signal chan struct{}
}

func newQueue[T any]() *queue[T] {
	return &queue[T]{signal: make(chan struct{}, 1)}
}

func (q *queue[T]) push(items ...T) {
	if len(items) == 0 {
		return
	}
	q.mutex.Lock()
	q.items = append(q.items, items...)
	q.mutex.Unlock()
	wait.NotifyWaiter(q.signal)
}

func (q *queue[T]) getLength() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.items)
}

func (q *queue[T]) takeAll() []T {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	items := q.items
	q.items = nil
	return items
}

// waitForItems returns nil once ctx has ended.
func (q *queue[T]) waitForItems(ctx context.Context) []T {
	for ctx.Err() == nil {
		if items := q.takeAll(); len(items) > 0 {
			return items
		}
		select {
		case <-q.signal:
		case <-ctx.Done():
		}
	}
	return nil
}
