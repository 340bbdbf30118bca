//go:build !amd64 && !arm64

package compact

func issuePrefetches([]uintptr) {}

func issueWritePrefetches([]uintptr) {}
