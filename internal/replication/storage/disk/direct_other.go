//go:build !linux

package disk

import "github.com/cockroachdb/pebble/v2/vfs"

// SetDirectIO has an effect only on Linux.
func SetDirectIO(vfs.File, bool) {}
