//go:build !linux

package heap

// RequestHugePages does nothing: only Linux has transparent huge pages on request.
func RequestHugePages() {}

func limitHugePages(uint64) {}
