package storage_test

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cervane/cervane/internal/replication/storage"
	"github.com/cervane/cervane/internal/replication/storage/disk"
)

func TestImportRejectsDamagedStream(t *testing.T) {
	t.Parallel()
	exported, options := exportSnapshotAt(t, 6), createOptions(vfs.NewMem())
	replica := startReplica(t, options)
	for offset := range exported {
		flipped := slices.Clone(exported)
		flipped[offset] ^= 4
		requireError(t, replica.installSnapshot(flipped), storage.ErrCorrupt)
		requireError(t, replica.installSnapshot(exported[:offset]), storage.ErrCorrupt)
	}
	if paths := listFiles(t, options.FS, "/data/current/files"); len(paths) != 0 {
		t.Errorf("failed imports left %v, expected no files", paths)
	}
	requireNoError(t, errors.Join(replica.installSnapshot(exported), replica.compareWithModel()))
}

func TestImportRejectsAnotherGroup(t *testing.T) {
	options := createOptions(vfs.NewMem())
	options.Group = "ledger-2"
	requireError(t, startReplica(t, options).installSnapshot(exportSnapshotAt(t, 1)), storage.ErrWrongOwner)
}

func TestDiscardRemovesImportedFiles(t *testing.T) {
	options := createOptions(vfs.NewMem())
	replica, reader := startReplica(t, options), bytes.NewReader(append(exportSnapshotAt(t, 50), "trailer"...))
	staged, err := replica.ImportSnapshot(reader)
	requireNoError(t, err)
	if staged.Metadata.GetIndex() != 50 || reader.Len() != len("trailer") {
		t.Errorf("imported index=%d and left %d bytes, expected 50 and 7", staged.Metadata.GetIndex(), reader.Len())
	}
	staged.Discard()
	paths := listFiles(t, options.FS, "/data/current/files")
	if len(paths) != 0 || replica.InstallSnapshot(staged) == nil {
		t.Errorf("Discard left %v, expected no files and no installation", paths)
	}
}

func TestSnapshotIndexNeverDecreases(t *testing.T) {
	options := createOptions(vfs.NewMem())
	replica := startReplica(t, options)
	requireNoError(t, replica.runEntries(20))
	commitOlder := replica.beginSnapshot()
	requireNoError(t, replica.installSnapshot(exportSnapshotAt(t, 200)))
	requireNoError(t, commitOlder())
	if err := replica.installSnapshot(exportSnapshotAt(t, 100)); err == nil {
		t.Error("installed index 100 over index 200, expected an error")
	}
	requireNoError(t, errors.Join(replica.runEntries(5), replica.compareWithModel(), replica.Close()))
	requireNoError(t, checkRecovery(options.FS, progress{lastIndex: 205, snapshotIndex: 200}))
}

// FuzzImportSnapshot overwrites part of one frame of a valid stream and repairs
// its checksum, so that the input reaches the manifest, index and block parsers.
// With the original checksum, the same input must be ErrCorrupt.
func FuzzImportSnapshot(f *testing.F) {
	exported := exportSnapshotAt(f, 12)
	for frameIndex := range uint8(24) {
		f.Add(frameIndex, uint16(frameIndex)*5, []byte{0xff, frameIndex})
	}
	f.Fuzz(func(t *testing.T, damagedFrameIndex uint8, offset uint16, patch []byte) {
		var stream []byte
		unrepaired := slices.Clone(exported)
		for frameIndex, rest := 0, unrepaired; len(rest) > 0; frameIndex++ {
			var payload []byte
			payload, rest, _ = disk.ParseFrame(rest)
			if frameIndex == int(damagedFrameIndex) {
				copy(payload[int(offset)%len(payload):], patch)
			}
			stream = disk.AppendFrame(stream, payload)
		}
		replica := startReplica(t, createOptions(vfs.NewMem()))
		isDamaged := !bytes.Equal(unrepaired, exported)
		if isDamaged {
			_, err := replica.ImportSnapshot(bytes.NewReader(unrepaired))
			if !errors.Is(err, storage.ErrCorrupt) || errors.Is(err, storage.ErrUndecodable) {
				t.Fatalf("error=%v for an invalid checksum, expected only ErrCorrupt", err)
			}
		}
		staged, err := replica.ImportSnapshot(bytes.NewReader(stream))
		if err == nil {
			requireNoError(t, replica.InstallSnapshot(staged))
			_, err = dumpHistory(replica.History.GetReader(), 12)
			err = errors.Join(err, replica.ReadSnapshotState(func(reader io.Reader) error {
				_, err := io.Copy(io.Discard, reader)
				return err
			}))
		}
		if !isDamaged {
			requireNoError(t, err)
		}
		if err != nil && !errors.Is(err, storage.ErrUnsupportedVersion) && !errors.Is(err, storage.ErrWrongOwner) &&
			!errors.Is(err, storage.ErrUndecodable) {
			requireError(t, err, storage.ErrCorrupt)
		}
		requireNoError(t, replica.Close())
	})
}
