//go:build !linux

package threads

// YieldCore does nothing on this system.
func YieldCore() {}
