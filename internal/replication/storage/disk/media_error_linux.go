package disk

import "syscall"

// errStructureDamaged is the kernel's EFSCORRUPTED, which ext4, XFS and Btrfs return.
const errStructureDamaged = syscall.EUCLEAN
