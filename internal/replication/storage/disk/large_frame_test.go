package disk_test

import (
	"bytes"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/storage/disk"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/longtest"
)

// Release 0.3.0 stored a block of any size in one frame, and a manifest still has one frame.
func TestSingleFrameAboveMaxPayloadBytesIsRead(t *testing.T) {
	longtest.SkipIfShort(t)
	expected := make([]byte, disk.MaxPayloadBytes+1)
	frame := disk.AppendUncompressedBlock(nil, expected)
	stored, err := disk.ReadAt(bytes.NewReader(frame), nil, 0, int64(len(frame)))
	require.NoError(t, err)
	actual, err := disk.DecodeBlocks(frame, stored)
	require.NoError(t, err)
	if !bytes.Equal(actual, expected) {
		t.Errorf("block with size=%d differs from the stored one with size=%d", len(actual), len(expected))
	}

	format, manifest := disk.Format{Name: "manifest", Version: 1}, new(pb.StoredManifest)
	encoded := format.EncodeMessage(&pb.StoredManifest{RaftMetadata: expected})
	require.NoError(t, format.ReadMessage(bytes.NewReader(encoded), manifest))
	if !bytes.Equal(manifest.RaftMetadata, expected) {
		t.Errorf("manifest with size=%d differs from the stored one", manifest.SizeVT())
	}
}
