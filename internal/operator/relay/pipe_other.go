//go:build !linux

package relay

import "os"

// countUnreadBytes returns 0, because only Linux tells a pipe's writer.
func countUnreadBytes(*os.File) (int, error) { return 0, nil }
