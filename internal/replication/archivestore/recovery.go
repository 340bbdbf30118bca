package archivestore

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/replication/storage"
	"github.com/cervane/cervane/internal/replication/storage/disk"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// recoverState continues in a new segment, so that no write follows a torn one.
func (s *Store) recoverState(root disk.Directory) (err error) {
	s.directory, err = disk.CreateDirectory(root.FS, root.GetPath(disk.CurrentName))
	if err != nil {
		return err
	}
	// After a process crash, a name that is readable need not be durable yet.
	if err := errors.Join(s.directory.Sync(), root.Sync()); err != nil {
		return err
	}
	lastSequence, err := s.findLastSequence()
	if err != nil {
		return err
	}
	s.catalog = new(pb.StoredArchiveCatalog)
	var lastSize int64
	if lastSequence > 0 {
		if err := s.recoverSegments(lastSequence); err != nil {
			return err
		}
		lastSize = s.getLastSegment().size
	}
	s.catalog.TimeMs = max(s.catalog.TimeMs, s.options.Now().UnixMilli(), 1)
	for _, group := range s.catalog.Groups {
		group.IsAttached = false
	}
	if err := s.createSegmentFile(s.addSegment(lastSequence+1, lastSize)); err != nil {
		return err
	}
	return s.removeUnlistedFiles()
}

func (s *Store) findLastSequence() (lastSequence uint64, err error) {
	names, err := s.directory.FS.List(s.directory.Path)
	for _, name := range names {
		if sequence, err := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 10, 64); err == nil {
			lastSequence = max(lastSequence, sequence)
		}
	}
	return lastSequence, disk.ConvertMediaError(err)
}

// recoverSegments loads the catalog, and checks that the files that it needs are whole.
func (s *Store) recoverSegments(lastSequence uint64) error {
	last, err := s.replayLastSegment(lastSequence)
	if err != nil {
		return err
	}
	s.segments = []*segment{last}
	for sequence := lastSequence - 1; sequence > 0 && s.directory.HasEntry(formatSegmentName(sequence)); sequence-- {
		loaded := &segment{header: new(pb.StoredArchiveHeader), size: s.getLastSegment().header.PreviousSize}
		if _, err := s.directory.ReadMessage(formatSegmentName(sequence), segmentFormat, loaded.header); err != nil {
			return err
		}
		if err := s.checkFileSize(formatSegmentName(sequence), loaded.size); err != nil {
			return err
		}
		loaded.precedingBytes = s.getLastSegment().precedingBytes - loaded.size
		s.segments = append(s.segments, loaded)
	}
	slices.Reverse(s.segments)
	if first := s.segments[0].header.Sequence; findFirstSegment(s.catalog, lastSequence) < first {
		return disk.NewCorruptionError("%s is missing", s.directory.GetPath(formatSegmentName(first-1)))
	}
	for _, origin := range ListOrigins(s.catalog) {
		if origin.Index > 0 {
			err = errors.Join(err, s.checkFileSize(formatSnapshotName(origin), origin.Size))
		}
	}
	return err
}

func (s *Store) checkFileSize(name string, expectedSize int64) error {
	if !s.directory.HasEntry(name) {
		return disk.NewCorruptionError("%s is missing", s.directory.GetPath(name))
	}
	info, err := s.directory.FS.Stat(s.directory.GetPath(name))
	if err == nil && info.Size() < expectedSize {
		return disk.NewCorruptionError("%s has size=%d, expected at least %d",
			s.directory.GetPath(name), info.Size(), expectedSize)
	}
	return disk.ConvertMediaError(err)
}

func (s *Store) replayLastSegment(sequence uint64) (*segment, error) {
	file, err := s.directory.OpenReadWrite(formatSegmentName(sequence))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// After a process crash, the records that are readable need not be durable yet.
	if err := file.Sync(); err != nil {
		return nil, err
	}
	content, err := io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64))
	if err != nil {
		return nil, disk.ConvertMediaError(err)
	}
	reader, err := newSegmentReader(bytes.NewReader(content), sequence)
	if err != nil {
		return nil, err
	}
	if reader.header.ClusterId != s.options.ClusterID {
		return nil, fmt.Errorf("segment has cluster_id=%q, expected %q: %w",
			reader.header.ClusterId, s.options.ClusterID, storage.ErrWrongOwner)
	}
	s.catalog = proto.CloneOf(reader.header.Catalog)
	err = reader.readRecords(func(record *pb.StoredArchiveRecord) error { return applyRecord(s.catalog, record) })
	// A write begins only when its predecessor is durable. So damage is a torn write unless another write follows it.
	if errors.Is(err, disk.ErrCorrupt) && !bytes.Contains(content[reader.offset+1:], disk.AppendFrame(nil, reader.header.Id)) {
		err = nil
	}
	return &segment{header: reader.header, size: reader.offset}, err
}

// removeUnlistedFiles removes interrupted uploads, and the files whose removal a crash has undone.
func (s *Store) removeUnlistedFiles() error {
	isListed := make(map[string]bool)
	for _, listed := range s.segments {
		isListed[formatSegmentName(listed.header.Sequence)] = true
	}
	for _, origin := range ListOrigins(s.catalog) {
		isListed[formatSnapshotName(origin)] = true
	}
	return s.directory.RemoveExcept(func(name string) bool { return isListed[name] })
}
