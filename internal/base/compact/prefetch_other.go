//go:build !amd64 && !arm64

package compact

func issuePrefetches([]uintptr) {}
