//go:build !linux

package heap

// RequestHugePages does nothing: only Linux has transparent huge pages on request.
func RequestHugePages() {}

func limitHugePages(uint64) {}

// Collapser restores huge pages on Linux.
type Collapser struct{}

// NewCollapser returns nil.
func NewCollapser() *Collapser { return nil }

// CollapseNextRanges does nothing.
func (*Collapser) CollapseNextRanges() error { return nil }
