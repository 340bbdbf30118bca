package storage

import (
	"io"
	"slices"

	"github.com/cervane/cervane/internal/replication/storage/disk"
)

// ListSnapshotFiles returns the numbers of the latest snapshot's files, in ascending order.
func (s *Store) ListSnapshotFiles() (numbers []uint64) {
	// A store without a snapshot has none.
	_ = s.useSnapshot(func(latest *snapshot) error {
		for _, file := range latest.files {
			numbers = append(numbers, file.GetNumber())
		}
		return nil
	})
	slices.Sort(numbers)
	return numbers
}

// VerifyFile passes the verified frames of a file to writer, unless it has left the latest snapshot. Unlike
// ExportSnapshot, it keeps no other file from being removed meanwhile.
func (s *Store) VerifyFile(number uint64, writer io.Writer) error {
	var file *disk.File
	var size int64
	err := s.useSnapshot(func(latest *snapshot) error {
		if index := slices.IndexFunc(latest.files, func(file *disk.File) bool { return file.GetNumber() == number }); index >= 0 {
			file, size = latest.files[index], listStoredFiles(latest.manifest)[index].Size
			file.Retain()
		}
		return nil
	})
	if file == nil {
		return err
	}
	defer file.Release()
	return file.Export(writer, size)
}
