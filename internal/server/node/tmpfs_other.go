//go:build !linux

package node

// isTmpfs is false because only Linux has a /dev/shm that is known to be in memory.
func isTmpfs(string) bool { return false }
