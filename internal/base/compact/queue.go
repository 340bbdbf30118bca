package compact

// Queue is a first-in, first-out queue. The zero value is empty.
type Queue[T any] struct {
	// ring has a power-of-two length.
	ring          []T
	start, length int
}

// GetLength returns the number of elements.
func (q *Queue[T]) GetLength() int {
	return q.length
}

// Push adds element at the back.
func (q *Queue[T]) Push(element T) {
	if q.length == len(q.ring) {
		grown := make([]T, max(2*q.length, 8))
		copy(grown[copy(grown, q.ring[q.start:]):], q.ring[:q.start])
		q.ring, q.start = grown, 0
	}
	q.ring[(q.start+q.length)&(len(q.ring)-1)] = element
	q.length++
}

// Peek returns the front element of a non-empty queue.
func (q *Queue[T]) Peek() T {
	return q.ring[q.start]
}

// Get returns the element that is position places behind the front.
func (q *Queue[T]) Get(position int) *T {
	return &q.ring[(q.start+position)&(len(q.ring)-1)]
}

// Pop removes and returns the front element of a non-empty queue.
func (q *Queue[T]) Pop() T {
	var zero T
	element := q.ring[q.start]
	q.ring[q.start] = zero
	q.start = (q.start + 1) & (len(q.ring) - 1)
	q.length--
	return element
}
