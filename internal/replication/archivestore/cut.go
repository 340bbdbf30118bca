package archivestore

import (
	"errors"
	"slices"
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

var errAfterLimit = errors.New("record has arrived after the time limit")

// Cut is a position of the arrival order at which every group was attached. An attached group applies only archived
// entries, so the copies equal the state after a power loss at Time: none depends on an entry that another lacks.
type Cut struct {
	// Time is the arrival time of the last record before the cut.
	Time time.Time
	// Copies has the order of CutQuery.Groups, without those that did not exist yet.
	Copies []*Copy
}

// CutQuery selects a cut.
type CutQuery struct {
	Source Source
	// Origins lists the snapshots of Source. It also has the segments that they need.
	Origins []*pb.StoredChainOrigin
	// Groups lists every group of the cluster.
	Groups []string
	// AddedGroups lists those of Groups that had no state before their first record. See IsArchivedFromStart.
	AddedGroups []string
	// The cut is in the segments from FirstSequence to LastSequence.
	FirstSequence, LastSequence uint64
	// Limit, unless zero, is the latest Time.
	Limit time.Time
}

// FindLastCut returns the last cut that can be replayed from the query's origins, or nil.
func FindLastCut(query CutQuery) (*Cut, error) {
	for sequence := query.LastSequence; sequence >= max(query.FirstSequence, 1); sequence-- {
		if cut, err := query.searchSegment(sequence); cut != nil || err != nil {
			return cut, err
		}
	}
	return nil, nil
}

func (q *CutQuery) searchSegment(sequence uint64) (last *Cut, err error) {
	var catalog *pb.StoredArchiveCatalog
	// Appended entries never invalidate a cut, so only the end of each run of them is examined.
	examinePosition := func() {
		if cut := q.buildCut(catalog, sequence); cut != nil {
			last = cut
		}
	}
	err = scanSegment(q.Source, sequence, func(segment *segmentReader) error {
		catalog = segment.header.Catalog
		return segment.readRecords(func(record *pb.StoredArchiveRecord) error {
			if q.isAfterLimit(record.TimeMs) {
				return errAfterLimit
			}
			if record.GetEntries() == nil {
				examinePosition()
			}
			return applyRecord(catalog, record)
		})
	})
	if err != nil && !errors.Is(err, errAfterLimit) {
		return nil, err
	}
	examinePosition()
	return last, nil
}

func (q *CutQuery) isAfterLimit(timeMS int64) bool {
	return !q.Limit.IsZero() && timeMS > q.Limit.UnixMilli()
}

// buildCut returns nil if the position of catalog is no cut.
func (q *CutQuery) buildCut(catalog *pb.StoredArchiveCatalog, sequence uint64) *Cut {
	if q.isAfterLimit(catalog.TimeMs) {
		return nil
	}
	cut := &Cut{Time: time.UnixMilli(catalog.TimeMs)}
	for _, name := range q.Groups {
		group := findGroup(catalog, name)
		if group == nil && slices.Contains(q.AddedGroups, name) {
			continue
		}
		origin := selectOrigin(q.Origins, name, group.GetChain())
		if !group.GetIsAttached() || origin == nil {
			return nil
		}
		cut.Copies = append(cut.Copies, newCopy(q.Source, origin, group.Chain, sequence))
	}
	return cut
}

// IsArchivedFromStart reports whether the chain of group in catalog has received its first entries before the group
// had applied one. catalog is the state at the end of segment LastSequence.
func (q *CutQuery) IsArchivedFromStart(catalog *pb.StoredArchiveCatalog, group string) (isFromStart bool, err error) {
	chain, isStarted := findGroup(catalog, group).GetChain(), false
	for sequence := chain.GetFirstSegment(); chain != nil && sequence >= q.FirstSequence && sequence <= q.LastSequence && err == nil; sequence++ {
		err = scanSegment(q.Source, sequence, func(segment *segmentReader) error {
			return segment.readRecords(func(record *pb.StoredArchiveRecord) error {
				isStarted = isStarted || record.GetChain().GetNumber() == chain.Number
				if !isStarted || record.Group != group || record.GetEntries() == nil {
					return nil
				}
				isFromStart = record.GetEntries().CommittedIndex == 0
				return errEndOfCopy
			})
		})
	}
	if errors.Is(err, errEndOfCopy) {
		err = nil
	}
	return isFromStart, err
}

// ListBlockingGroups returns those of groups that keep the position of catalog from being a cut.
func ListBlockingGroups(catalog *pb.StoredArchiveCatalog, groups []string) []string {
	return slices.DeleteFunc(slices.Clone(groups), func(name string) bool {
		group := findGroup(catalog, name)
		return group.GetIsAttached() && group.Chain.GetOrigin() != nil
	})
}

// selectOrigin returns the latest of origins from which chain can be replayed, or nil.
func selectOrigin(origins []*pb.StoredChainOrigin, group string, chain *pb.StoredChain) (latest *pb.StoredChainOrigin) {
	for _, origin := range origins {
		if origin.Group == group && origin.ChainNumber == chain.GetNumber() && origin.Index <= chain.GetCommitted().GetIndex() &&
			origin.Index >= latest.GetIndex() {
			latest = origin
		}
	}
	return latest
}
