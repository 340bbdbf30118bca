package archivestore

import (
	"slices"
	"strings"

	"github.com/cervane/cervane/internal/replication/storage/disk"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func searchGroup(catalog *pb.StoredArchiveCatalog, name string) (index int, isFound bool) {
	return slices.BinarySearchFunc(catalog.GetGroups(), name,
		func(group *pb.StoredArchiveGroup, name string) int { return strings.Compare(group.Name, name) })
}

// findGroup returns nil for an unknown name.
func findGroup(catalog *pb.StoredArchiveCatalog, name string) *pb.StoredArchiveGroup {
	if index, isFound := searchGroup(catalog, name); isFound {
		return catalog.Groups[index]
	}
	return nil
}

// getCompleteChain returns the latest chain of group that has an origin, or nil.
func getCompleteChain(group *pb.StoredArchiveGroup) *pb.StoredChain {
	if group.GetChain().GetOrigin() != nil {
		return group.Chain
	}
	return group.GetPreviousChain()
}

// ListOrigins returns the origin of each group that has a complete chain.
func ListOrigins(catalog *pb.StoredArchiveCatalog) (origins []*pb.StoredChainOrigin) {
	for _, group := range catalog.Groups {
		if chain := getCompleteChain(group); chain != nil {
			origins = append(origins, chain.Origin)
		}
	}
	return origins
}

// applyRecord advances catalog by one element of the arrival order. It keeps no reference to the entries' data.
func applyRecord(catalog *pb.StoredArchiveCatalog, record *pb.StoredArchiveRecord) error {
	catalog.TimeMs = max(catalog.TimeMs, record.TimeMs)
	index, isFound := searchGroup(catalog, record.Group)
	if !isFound {
		catalog.Groups = slices.Insert(catalog.Groups, index, &pb.StoredArchiveGroup{Name: record.Group})
	}
	group := catalog.Groups[index]
	switch kind := record.Kind.(type) {
	case *pb.StoredArchiveRecord_IsAttached:
		group.IsAttached = kind.IsAttached
	case *pb.StoredArchiveRecord_Chain:
		group.IsAttached, group.PreviousChain, group.Chain = false, getCompleteChain(group), kind.Chain
		catalog.ChainCount = kind.Chain.Number
	case *pb.StoredArchiveRecord_IsRemoved:
		catalog.Groups = slices.Delete(catalog.Groups, index, index+1)
	case *pb.StoredArchiveRecord_Entries:
		if err := applyEntries(group.Chain, kind.Entries); err != nil {
			return err
		}
		group.Chain.AppendTimeMs = record.TimeMs
	default:
		if group.Chain == nil || record.GetOrigin() == nil {
			return disk.NewDecodingError("record of group=%s has the unexpected kind=%T", record.Group, record.Kind)
		}
		group.Chain.Origin = record.GetOrigin()
	}
	if group.Chain.GetOrigin() != nil {
		group.PreviousChain = nil
	}
	return nil
}
