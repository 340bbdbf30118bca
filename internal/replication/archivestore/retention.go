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

// getSnapshotRequest requires mutex. A group sends about one byte of snapshot for each byte of its log at most.
// minIndex is 0 if the group's own next snapshot will do.
func (s *Store) getSnapshotRequest(group string, chain *pb.StoredChain) (isNeeded bool, minIndex uint64) {
	origin := chain.Origin
	if origin == nil {
		return true, chain.Base.GetIndex()
	}
	retained := s.segments[origin.FirstSegment-s.segments[0].header.Sequence:]
	// A snapshot at the result needs no segment before retained[segmentIndex].
	getFreeingIndex := func(segmentIndex int) uint64 {
		return max(getLastIndex(findGroup(retained[segmentIndex].header.Catalog, group).GetChain()), origin.Index+1)
	}
	if s.isDamaged(chain) {
		return true, getFreeingIndex(int(s.damagedSequence - origin.FirstSegment + 1))
	}
	// The last segment is excluded, because no snapshot frees it.
	sealedBytes := retained[len(retained)-1].precedingBytes - retained[0].precedingBytes
	if len(retained) > maxRetainedSegmentCount ||
		sealedBytes > s.getLoadFactor()*sharedLogFactor*(s.options.SnapshotLogBytes+s.sumSnapshotBytes()) {
		return true, getFreeingIndex(len(retained) / 2)
	}
	return chain.EntryBytes-origin.EntryBytes >= s.getSnapshotInterval(origin), 0
}

// isDamaged requires mutex.
func (s *Store) isDamaged(chain *pb.StoredChain) bool {
	return chain.GetOrigin() != nil && chain.Origin.FirstSegment <= s.damagedSequence
}

// ReportDamage follows a read that has found segment sequence corrupt, or a snapshot whose first segment that is. Each
// group that needs the segment then needs a snapshot after it. A repetition asks for no further snapshot.
func (s *Store) ReportDamage(sequence uint64) error {
	s.mutex.Lock()
	isLast := sequence == s.getLastSegment().header.Sequence
	s.mutex.Unlock()
	if isLast {
		checkpoint, err := s.Seal()
		if err != nil {
			return err
		}
		checkpoint.Close()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.damagedSequence = max(s.damagedSequence, sequence)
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
