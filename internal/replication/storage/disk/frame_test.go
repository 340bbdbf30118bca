package disk_test

import (
	"bytes"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/storage/disk"
)

func TestUncompressedBlockDecodesAsAnyOther(t *testing.T) {
	for _, size := range []int{1, 60, 61, 1 << 16, 1<<24 + 1} {
		expected := bytes.Repeat([]byte("abc"), size)[:size]
		payload, rest, err := disk.ParseFrame(disk.AppendUncompressedBlock([]byte{0xee}, expected)[1:])
		require.NoError(t, err)
		actual, err := disk.DecodeBlock(nil, payload)
		require.NoError(t, err)
		if !bytes.Equal(actual, expected) || len(rest) > 0 {
			t.Errorf("size=%d gave %d other bytes, and %d after the frame", size, len(actual), len(rest))
		}
	}
}
