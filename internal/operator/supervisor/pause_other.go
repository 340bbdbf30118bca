//go:build !linux

package supervisor

// waitUntilStopped does not wait, because it needs Linux's waitid.
func waitUntilStopped(int) {}
