//go:build !linux

package disk

import "syscall"

// errStructureDamaged repeats EBADMSG, because EUCLEAN exists only on Linux.
const errStructureDamaged = syscall.EBADMSG
