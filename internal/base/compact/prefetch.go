package compact

import "unsafe"

// Prefetcher loads memory into the processor's cache ahead of its use. In a
// table of a gigabyte, a load that depends on the previous one takes some 25
// times as long as one of many independent loads; see journal/finder-throughput.md.
// Go exposes no prefetch instruction, so Flush reads the queued addresses in a
// loop that is tight enough for the loads to overlap. The zero value is ready.
type Prefetcher struct {
	addresses []*byte
	// checksum keeps the compiler from removing the loads.
	checksum byte
}

// Prefetch queues the first byte of element, which must not be nil.
func Prefetch[T any](prefetcher *Prefetcher, element *T) {
	prefetcher.addresses = append(prefetcher.addresses, (*byte)(unsafe.Pointer(element)))
}

// PrefetchWhole queues every cache line of element, which must not be nil or empty.
func PrefetchWhole[T any](prefetcher *Prefetcher, element *T) {
	const lineBytes = 64
	last := unsafe.Sizeof(*new(T)) - 1
	for offset := uintptr(0); offset < last; offset += lineBytes {
		prefetcher.addresses = append(prefetcher.addresses, (*byte)(unsafe.Add(unsafe.Pointer(element), offset)))
	}
	prefetcher.addresses = append(prefetcher.addresses, (*byte)(unsafe.Add(unsafe.Pointer(element), last)))
}

// PrefetchEnds queues the first and the last element of a slice, which may be empty.
func PrefetchEnds[T any](prefetcher *Prefetcher, elements []T) {
	if len(elements) > 0 {
		Prefetch(prefetcher, &elements[0])
		Prefetch(prefetcher, &elements[len(elements)-1])
	}
}

// PrefetchString queues the first byte of text, which may be empty.
func (p *Prefetcher) PrefetchString(text string) {
	if text != "" {
		Prefetch(p, unsafe.StringData(text))
	}
}

// Flush loads the queued addresses. It discards the values, so other goroutines may write to them.
//
//go:norace
func (p *Prefetcher) Flush() {
	checksum := p.checksum
	for _, address := range p.addresses {
		checksum += *address
	}
	p.checksum, p.addresses = checksum, p.addresses[:0]
}
