package storage

import (
	"cmp"

	pb "github.com/cervane/cervane/proto/cervane/v1"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/replication/storage/disk"
)

const (
	// replacementName is a data directory inside a data directory, and a file that marks its data.
	replacementName = "replacement"
	// replacedName receives the replaced data inside the replacement, so that a crash leaves none of it in use.
	replacedName = "replaced"
	// attachedCopyName is a file with the last header that had was_attached. It is replaced with the store's data.
	attachedCopyName = "attached_copy"
)

var replacementFormat = disk.Format{Name: "cervane-replacement", Version: 1}

// OpenReplacement returns an empty store that InstallReplacement can put in the place of the one of options.
func OpenReplacement(options Options) (*Store, error) {
	if err := DiscardReplacement(options); err != nil {
		return nil, err
	}
	options.Directory = getReplacementPath(options)
	return Open(options)
}

// RecordArchiveCopy records which copy the store holds, and whether that is proven complete. It takes effect at the next Open.
func (s *Store) RecordArchiveCopy(header *pb.ArchiveCopyPart_Header) error {
	return s.directory.WriteMessage(replacementName, replacementFormat, header)
}

// MergeAttachment stores header if it has WasAttached. Otherwise it sets WasAttached if the stored header describes the
// same entries, because the log archive forgets it in a restart. See journal/bugs/recovery/restart-during-rebuild.md.
func (s *Store) MergeAttachment(header *pb.ArchiveCopyPart_Header) error {
	stored := &pb.ArchiveCopyPart_Header{}
	// A damaged file counts as absent, which leaves the copy unproven.
	exists, err := s.directory.ReadMessage(attachedCopyName, replacementFormat, stored)
	switch {
	case exists && err == nil && stored.LastAppendTimeMs == header.LastAppendTimeMs &&
		proto.Equal(stored.Last, header.Last) && proto.Equal(stored.Committed, header.Committed):
		header.WasAttached = true
	case header.WasAttached:
		return s.directory.WriteMessage(attachedCopyName, replacementFormat, header)
	}
	return nil
}

func getReplacementPath(options Options) string {
	return cmp.Or(options.FS, vfs.Default).PathJoin(options.Directory, replacementName)
}

// DiscardReplacement removes the files of a closed result of OpenReplacement, if there are any.
func DiscardReplacement(options Options) error {
	return cmp.Or(options.FS, vfs.Default).RemoveAll(getReplacementPath(options))
}

// InstallReplacement replaces the data of a closed store with that of its closed replacement. A crash leaves the old data,
// the new data or an empty store.
func InstallReplacement(options Options) error {
	root, lock, err := disk.LockDirectory(options.FS, options.Directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	if root.HasEntry(disk.CurrentName) {
		if err := root.Rename(disk.CurrentName, root.FS.PathJoin(replacementName, replacedName)); err != nil {
			return err
		}
	}
	if err := root.Rename(root.FS.PathJoin(replacementName, disk.CurrentName), disk.CurrentName); err != nil {
		return err
	}
	if err := root.Sync(); err != nil {
		return err
	}
	return DiscardReplacement(options)
}
