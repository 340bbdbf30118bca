package compact

import "unsafe"

const cacheLineBytes = 64

// CacheLinePad separates fields that different goroutines write. Processors fetch cache lines in pairs.
type CacheLinePad [2 * cacheLineBytes]byte

// Prefetcher loads memory into the processor's cache ahead of its use. In a
// table of a gigabyte, a load that depends on the previous one takes some 25
// times as long as one of many independent loads; see journal/measurements/finder-throughput.md.
// Addresses are queued because a prefetch instruction waits for its address translation,
// and only a tight loop lets many translations overlap. The zero value is ready.
type Prefetcher struct {
	// count addresses have been queued, of which FlushPart has issued issuedCount.
	count, issuedCount uint
	addresses          [maxQueuedAddresses]uintptr
}

// maxQueuedAddresses exceeds the lines of a first-level cache. Further addresses replace the oldest.
const maxQueuedAddresses = 1024

// addAddress takes a third of the instructions of an append.
func (p *Prefetcher) addAddress(address uintptr) {
	p.addresses[p.count%maxQueuedAddresses] = address
	p.count++
}

func (p *Prefetcher) addAddresses(first, second uintptr) {
	count := p.count
	p.addresses[count%maxQueuedAddresses], p.addresses[(count+1)%maxQueuedAddresses] = first, second
	p.count = count + 2
}

func (p *Prefetcher) getUnissued() []uintptr {
	return p.addresses[p.issuedCount:min(p.count, maxQueuedAddresses)]
}

// Prefetch queues the first byte of element.
func Prefetch[T any](prefetcher *Prefetcher, element *T) {
	prefetcher.addAddress(uintptr(unsafe.Pointer(element)))
}

// PrefetchWhole queues every cache line of element, which must not be empty.
func PrefetchWhole[T any](prefetcher *Prefetcher, element *T) {
	prefetcher.addLines(uintptr(unsafe.Pointer(element)), unsafe.Sizeof(*element))
}

// addLines queues the cache lines of size bytes from start on.
func (p *Prefetcher) addLines(start, size uintptr) {
	count := p.count
	for address := start &^ (cacheLineBytes - 1); address < start+size; address += cacheLineBytes {
		p.addresses[count%maxQueuedAddresses] = address
		count++
	}
	p.count = count
}

// PrefetchBounds is a cheaper PrefetchWhole for an element that spans at most two cache lines.
func PrefetchBounds[T any](prefetcher *Prefetcher, element *T) {
	first := uintptr(unsafe.Pointer(element))
	prefetcher.addAddresses(first, first+unsafe.Sizeof(*element)-1)
}

// PrefetchEnds queues the first and the last element of a slice, which may be empty.
func PrefetchEnds[T any](prefetcher *Prefetcher, elements []T) {
	if len(elements) > 0 {
		first, last := &elements[0], &elements[len(elements)-1]
		prefetcher.addAddresses(uintptr(unsafe.Pointer(first)), uintptr(unsafe.Pointer(last)))
	}
}

// PrefetchEnd queues the address at which the next element of list will be appended.
func PrefetchEnd[T any](prefetcher *Prefetcher, list []T) {
	prefetcher.addAddress(uintptr(unsafe.Pointer(unsafe.SliceData(list))) + uintptr(len(list))*unsafe.Sizeof(list[0]))
}

// PrefetchString is PrefetchEnds for a string.
func (p *Prefetcher) PrefetchString(text string) {
	PrefetchEnds(p, unsafe.Slice(unsafe.StringData(text), len(text)))
}

// Flush starts to load the queued addresses, and returns before they arrive. Other goroutines may write to them.
func (p *Prefetcher) Flush() {
	issuePrefetches(p.getUnissued())
	p.count, p.issuedCount = 0, 0
}

// FlushForWriting is Flush for memory that the caller will modify, which another core may hold.
func (p *Prefetcher) FlushForWriting() {
	issueWritePrefetches(p.getUnissued())
	p.count, p.issuedCount = 0, 0
}

// FlushPart is FlushForWriting for the oldest 1/partCount of the queued addresses. A processor
// tracks a limited number of misses, so a queue of hundreds is better spread over other work.
func (p *Prefetcher) FlushPart(partCount int) {
	unissued := p.getUnissued()
	unissued = unissued[:uint32(len(unissued))/uint32(partCount)]
	issueWritePrefetches(unissued)
	p.issuedCount += uint(len(unissued))
}

// PrefetchRange queues every cache line of the elements of list from index first to before end, within its capacity.
func PrefetchRange[T any](prefetcher *Prefetcher, list []T, first, end int) {
	start, size := uintptr(unsafe.Pointer(unsafe.SliceData(list))), int(unsafe.Sizeof(list[0]))
	if end = min(end, cap(list)); first < end {
		prefetcher.addLines(start+uintptr(first*size), uintptr((end-first)*size))
	}
}

// PrefetchTail queues a cache line of the spare capacity of a list that grows by at most one between two calls.
// Stores complete in order, so an append that misses the cache delays every later store.
func PrefetchTail[T any](prefetcher *Prefetcher, list []T) {
	const distanceBytes = 8 * cacheLineBytes
	if size := unsafe.Sizeof(list[0]); uintptr(cap(list)-len(list))*size > distanceBytes {
		end := uintptr(unsafe.Pointer(unsafe.SliceData(list))) + uintptr(len(list))*size
		prefetcher.addAddress(end + distanceBytes)
	}
}
