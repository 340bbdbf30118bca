//go:build !linux

package compact

// AdviseHugePages does nothing: only Linux has transparent huge pages on request.
func AdviseHugePages() {}
