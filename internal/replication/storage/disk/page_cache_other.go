//go:build !linux

package disk

// EvictRange does nothing on this system.
func (f *File) EvictRange(_, _ int64) {}
