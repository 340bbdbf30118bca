package compact

import "unsafe"

const cacheLineBytes = 64

// CacheLinePad separates fields that different goroutines write. Processors fetch cache lines in pairs.
type CacheLinePad [2 * cacheLineBytes]byte

// Prefetcher loads memory into the processor's cache ahead of its use. In a
// table of a gigabyte, a load that depends on the previous one takes some 25
// times as long as one of many independent loads; see journal/finder-throughput.md.
// Addresses are queued because a prefetch instruction waits for its address translation,
// and only a tight loop lets many translations overlap. The zero value is ready.
type Prefetcher struct {
	addresses []uintptr
	// issuedCount addresses have been flushed by FlushPart.
	issuedCount int
}

// NewPrefetcher returns a prefetcher with room for addressCount queued addresses.
func NewPrefetcher(addressCount int) *Prefetcher {
	return &Prefetcher{addresses: make([]uintptr, 0, addressCount)}
}

// Prefetch queues the first byte of element.
func Prefetch[T any](prefetcher *Prefetcher, element *T) {
	prefetcher.addresses = append(prefetcher.addresses, uintptr(unsafe.Pointer(element)))
}

// PrefetchWhole queues every cache line of element, which must not be empty.
func PrefetchWhole[T any](prefetcher *Prefetcher, element *T) {
	first, size := uintptr(unsafe.Pointer(element)), unsafe.Sizeof(*element)
	for offset := uintptr(cacheLineBytes); offset+1 < size; offset += cacheLineBytes {
		prefetcher.addresses = append(prefetcher.addresses, first+offset)
	}
	prefetcher.addresses = append(prefetcher.addresses, first, first+size-1)
}

// PrefetchBounds is a cheaper PrefetchWhole for an element that spans at most two cache lines.
func PrefetchBounds[T any](prefetcher *Prefetcher, element *T) {
	first := uintptr(unsafe.Pointer(element))
	prefetcher.addresses = append(prefetcher.addresses, first, first+unsafe.Sizeof(*element)-1)
}

// PrefetchEnds queues the first and the last element of a slice, which may be empty.
func PrefetchEnds[T any](prefetcher *Prefetcher, elements []T) {
	if len(elements) > 0 {
		prefetcher.addresses = append(prefetcher.addresses,
			uintptr(unsafe.Pointer(&elements[0])), uintptr(unsafe.Pointer(&elements[len(elements)-1])))
	}
}

// PrefetchString is PrefetchEnds for a string.
func (p *Prefetcher) PrefetchString(text string) {
	PrefetchEnds(p, unsafe.Slice(unsafe.StringData(text), len(text)))
}

// Flush starts to load the queued addresses, and returns before they arrive. Other goroutines may write to them.
func (p *Prefetcher) Flush() {
	issuePrefetches(p.addresses[p.issuedCount:])
	p.addresses, p.issuedCount = p.addresses[:0], 0
}

// FlushForWriting is Flush for memory that the caller will modify, which another core may hold.
func (p *Prefetcher) FlushForWriting() {
	issueWritePrefetches(p.addresses[p.issuedCount:])
	p.addresses, p.issuedCount = p.addresses[:0], 0
}

// FlushPart is FlushForWriting for the oldest 1/partCount of the queued addresses. A processor
// tracks a limited number of misses, so a queue of hundreds is better spread over other work.
func (p *Prefetcher) FlushPart(partCount int) {
	end := p.issuedCount + (len(p.addresses)-p.issuedCount)/partCount
	issueWritePrefetches(p.addresses[p.issuedCount:end])
	p.issuedCount = end
}

// PrefetchRange queues every cache line of the elements of list from index first to before end, within its capacity.
func PrefetchRange[T any](prefetcher *Prefetcher, list []T, first, end int) {
	start, size := uintptr(unsafe.Pointer(unsafe.SliceData(list))), int(unsafe.Sizeof(list[0]))
	for offset := first * size; offset < min(end, cap(list))*size; offset += cacheLineBytes {
		prefetcher.addresses = append(prefetcher.addresses, start+uintptr(offset))
	}
}

// PrefetchTail queues a cache line of the spare capacity of a list that grows by at most one between two calls.
// Stores complete in order, so an append that misses the cache delays every later store.
func PrefetchTail[T any](prefetcher *Prefetcher, list []T) {
	const distanceBytes = 8 * cacheLineBytes
	if size := unsafe.Sizeof(list[0]); uintptr(cap(list)-len(list))*size > distanceBytes {
		end := uintptr(unsafe.Pointer(unsafe.SliceData(list))) + uintptr(len(list))*size
		prefetcher.addresses = append(prefetcher.addresses, end+distanceBytes)
	}
}
