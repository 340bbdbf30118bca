package archivestore

import (
	"errors"
	"slices"
	"strings"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A group with few entries keeps the segments of all others. It needs a snapshot once it keeps maxRetainedSegmentCount
// segments, or sharedLogFactor times the size of all snapshots and of Options.SnapshotLogBytes.
const (
	maxRetainedSegmentCount = 1024
	sharedLogFactor         = 8
)

// A snapshot that only shortens a replay or frees segments writes the group's whole history again. It waits for another
// group's upload until the log has deferredSnapshotFactor times its usual size, and until fastLogSnapshotFactor times
// that size while the archive's log grows by fastLogBytesPerMS. See journal/decisions/bytes-for-a-posting.md.
const (
	deferredSnapshotFactor = 3
	fastLogSnapshotFactor  = 8
	fastLogBytesPerMS      = 4 << 10
	// minLogRateWindowMS keeps the first writes of a segment from counting as a rate.
	minLogRateWindowMS = 4000
)

// getLoadFactor requires mutex. It returns fastLogSnapshotFactor if the last two segments have grown fast, or else 1.
func (s *Store) getLoadFactor() int64 {
	first, last := s.segments[max(len(s.segments)-2, 0)], s.getLastSegment()
	durationMS := max(s.catalog.TimeMs-first.header.Catalog.GetTimeMs(), minLogRateWindowMS)
	if last.precedingBytes+last.size-first.precedingBytes > fastLogBytesPerMS*durationMS {
		return fastLogSnapshotFactor
	}
	return 1
}

// getSnapshotInterval requires mutex. It returns the size of the entries after origin at which a snapshot is needed.
func (s *Store) getSnapshotInterval(origin *pb.StoredChainOrigin) int64 {
	intervalBytes := s.getLoadFactor() * max(s.options.SnapshotLogBytes, origin.Size)
	if s.activeUploadCount > 0 {
		return deferredSnapshotFactor * intervalBytes
	}
	return intervalBytes
}

// needsSnapshot requires mutex. A group sends about one byte of snapshot for each byte of its log at most.
func (s *Store) needsSnapshot(chain *pb.StoredChain) bool {
	origin := chain.Origin
	if origin == nil || chain.EntryBytes-origin.EntryBytes >= s.getSnapshotInterval(origin) {
		return true
	}
	if origin.FirstSegment <= s.damagedSequence {
		return true
	}
	retained := s.segments[origin.FirstSegment-s.segments[0].header.Sequence:]
	// The last segment is excluded, because no snapshot frees it.
	sealedBytes := retained[len(retained)-1].precedingBytes - retained[0].precedingBytes
	return len(retained) > maxRetainedSegmentCount ||
		sealedBytes > s.getLoadFactor()*sharedLogFactor*(s.options.SnapshotLogBytes+s.sumSnapshotBytes())
}

// ReportDamage follows a read that has found a file corrupt. Every group then needs a snapshot, after which no chain
// uses the present files.
func (s *Store) ReportDamage() error {
	checkpoint, err := s.Seal()
	if err != nil {
		return err
	}
	checkpoint.Close()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.damagedSequence = max(s.damagedSequence, checkpoint.lastSequence)
	return nil
}

// sumSnapshotBytes requires mutex.
func (s *Store) sumSnapshotBytes() (byteCount int64) {
	for _, group := range s.catalog.Groups {
		byteCount += getCompleteChain(group).GetOrigin().GetSize()
	}
	return byteCount
}

// GetSizeBytes returns the size of the segments and of each group's latest snapshot.
func (s *Store) GetSizeBytes() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	last := s.getLastSegment()
	return last.precedingBytes + last.size - s.segments[0].precedingBytes + s.sumSnapshotBytes()
}

// findFirstSegment returns the first segment that a chain of catalog needs, and lastSequence at most.
func findFirstSegment(catalog *pb.StoredArchiveCatalog, lastSequence uint64) uint64 {
	first := lastSequence
	for _, origin := range ListOrigins(catalog) {
		first = min(first, origin.FirstSegment)
	}
	for _, group := range catalog.Groups {
		if group.Chain != nil && group.Chain.Origin == nil {
			first = min(first, group.Chain.FirstSegment)
		}
	}
	return first
}

// removeUnusedFiles requires filesMutex. It syncs the store, and keeps what that state and the open checkpoints need.
func (s *Store) removeUnusedFiles() error {
	durable, err := s.openCheckpoint(false)
	if err != nil {
		return err
	}
	defer durable.Close()

	s.mutex.Lock()
	first, isUsed := durable.lastSequence, make(map[string]bool)
	for checkpoint := range s.checkpoints {
		first = min(first, findFirstSegment(checkpoint.catalog, checkpoint.lastSequence))
		for _, origin := range ListOrigins(checkpoint.catalog) {
			isUsed[formatSnapshotName(origin)] = true
		}
	}
	removedCount := first - s.segments[0].header.Sequence
	removed := s.segments[:removedCount]
	s.segments = slices.Clone(s.segments[removedCount:])
	s.mutex.Unlock()

	for _, unused := range removed {
		err = errors.Join(err, s.directory.FS.Remove(s.directory.GetPath(formatSegmentName(unused.header.Sequence))))
	}
	return errors.Join(err, s.directory.RemoveExcept(func(name string) bool {
		return isUsed[name] || !strings.HasSuffix(name, snapshotSuffix)
	}))
}
