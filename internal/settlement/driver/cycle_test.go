package driver

import (
	"testing"
	"unsafe"
)

func TestCycleFillsWholeCacheLines(t *testing.T) {
	const lineBytes = 64
	var c cycle
	if size, end := unsafe.Sizeof(c), unsafe.Offsetof(c.lockDeadline); unsafe.Sizeof(&c) == 8 && (size%lineBytes != 0 || end > lineBytes) {
		t.Errorf("cycle has size=%d and a first part of %d bytes, expected a multiple of %d and at most that", size, end, lineBytes)
	}
}
