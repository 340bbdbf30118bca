package archivestore

import (
	"errors"
	"slices"
	"strings"

	"github.com/cervane/cervane/internal/replication/storage/disk"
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
// that size while the archive's log grows by fastLogBytesPerMS. A busy device then counts as another upload.
// See journal/decisions/bytes-for-a-posting.md.
const (
	deferredSnapshotFactor = 3
	fastLogSnapshotFactor  = 8
	fastLogBytesPerMS      = 4 << 10
	// minLogRateWindowMS keeps the first writes of a segment from counting as a rate.
	minLogRateWindowMS     = 4000
	maxLogRateSegmentCount = 16
)

// While the log grows fast, such uploads together get 1/logBytesPerUploadByte of its rate. They then take about a quarter of
// the time between them. See journal/decisions/latency-of-long-runs.md.
const (
	logBytesPerUploadByte = 2
	minUploadBytesPerMS   = 8 << 10
	// An upload's rate is at least the log's for each uploadSpeedupSegmentCount segments' worth of bytes that it has sent.
	// It so grows exponentially, and a history of any size arrives within a fraction of maxRetainedSegmentCount segments.
	uploadSpeedupSegmentCount = 32
)

// getLogBytesPerMS requires mutex. It returns the rate of the last two segments, or of those that cover minLogRateWindowMS.
func (s *Store) getLogBytesPerMS() int64 {
	getAgeMS := func(index int) int64 { return s.catalog.TimeMs - s.segments[index].header.Catalog.GetTimeMs() }
	first, last := max(len(s.segments)-2, 0), s.getLastSegment()
	for first > max(len(s.segments)-maxLogRateSegmentCount, 0) && getAgeMS(first) < minLogRateWindowMS {
		first--
	}
	return (last.precedingBytes + last.size - s.segments[first].precedingBytes) / max(getAgeMS(first), minLogRateWindowMS)
}

// getLoadFactor requires mutex. It returns fastLogSnapshotFactor if the log grows fast, or else 1.
func (s *Store) getLoadFactor() int64 {
	if s.getLogBytesPerMS() > fastLogBytesPerMS {
		return fastLogSnapshotFactor
	}
	return 1
}

// GetUploadLimit returns the rate for a call of SaveSnapshot that has read receivedBytes, or 0 if it has no limit.
// isUrgent is true if group is unprotected until the snapshot has arrived.
func (s *Store) GetUploadLimit(group string, receivedBytes int64) (bytesPerMS int64, isUrgent bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	chain, logBytesPerMS := findGroup(s.catalog, group).GetChain(), s.getLogBytesPerMS()
	if isUrgent = chain.GetOrigin() == nil || s.isDamaged(chain); isUrgent || logBytesPerMS <= fastLogBytesPerMS {
		return 0, isUrgent
	}
	sharedBytesPerMS := max(logBytesPerMS/logBytesPerUploadByte, minUploadBytesPerMS) / int64(max(s.activeUploadCount, 1))
	speedup := float64(receivedBytes) / float64(uploadSpeedupSegmentCount*s.options.SegmentBytes)
	return max(sharedBytesPerMS, int64(speedup*float64(logBytesPerMS))), false
}

// getSnapshotInterval requires mutex. It returns the size of the entries after origin at which a snapshot is needed.
func (s *Store) getSnapshotInterval(origin *pb.StoredChainOrigin) int64 {
	loadFactor := s.getLoadFactor()
	intervalBytes := loadFactor * max(s.options.SnapshotLogBytes, origin.Size)
	if s.activeUploadCount > 0 || loadFactor > 1 && s.options.IsDeviceBusy != nil && s.options.IsDeviceBusy() {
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

	var segmentNames []string
	for _, unused := range removed {
		segmentNames = append(segmentNames, formatSegmentName(unused.header.Sequence))
	}
	names, err := s.directory.FS.List(s.directory.Path)
	snapshotNames := slices.DeleteFunc(names, func(name string) bool { return isUsed[name] || !strings.HasSuffix(name, snapshotSuffix) })
	// A snapshot is read only through a Checkpoint that keeps it, but a segment may have other readers.
	return errors.Join(disk.ConvertMediaError(err), s.directory.RemoveGradually(segmentNames, false), s.directory.RemoveGradually(snapshotNames, true))
}
