//go:build !linux

package cluster

// waitUntilStopped does not wait, because it needs Linux's waitid.
func waitUntilStopped(int) {}
