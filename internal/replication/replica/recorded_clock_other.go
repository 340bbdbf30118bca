//go:build !linux

package replica

func readMachineClocks() machineClocks { return machineClocks{} }

func isClockUnsynchronized() bool { return false }
