//go:build amd64 || arm64

package compact

// issuePrefetches executes a prefetch instruction, which never faults, for each address.
//
//go:noescape
func issuePrefetches(addresses []uintptr)

// issueWritePrefetches also takes each cache line from the other cores.
//
//go:noescape
func issueWritePrefetches(addresses []uintptr)
