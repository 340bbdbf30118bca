package swap

import "github.com/cespare/xxhash/v2"

// Shards assigns submission IDs to coordinator shards.
//
// An ID's first shard depends only on the initial shards. Shard N, when it is added, takes over one in N of the IDs
// that are still unused. A submission visits its shards in order, and stops at the first that knows its ID or has no
// successor for it. So no ID is admitted by two shards. See journal/decisions/growth.md.
type Shards struct {
	// Count includes AddedCount.
	Count, AddedCount int
}

// GetFirst returns the shard, numbered from 1, to which a submission goes first.
func (s Shards) GetFirst(submissionID string) int {
	return GetShard(submissionID, s.Count-s.AddedCount)
}

// GetNext returns the shard that follows shard for submissionID, or 0 if there is none.
func (s Shards) GetNext(submissionID string, shard int) int {
	for next := max(shard, s.Count-s.AddedCount) + 1; next <= s.Count; next++ {
		var digest xxhash.Digest
		digest.ResetWithSeed(uint64(next))
		_, _ = digest.WriteString(submissionID) // It never fails.
		if digest.Sum64()%uint64(next) == 0 {
			return next
		}
	}
	return 0
}

// ListVisited returns each shard that may know submissionID. The last one admits it if none does.
func (s Shards) ListVisited(submissionID string, shards []int) []int {
	for shard := s.GetFirst(submissionID); shard != 0; shard = s.GetNext(submissionID, shard) {
		shards = append(shards, shard)
	}
	return shards
}

// GetLast returns the shard that admits an unused submissionID.
func (s Shards) GetLast(submissionID string) int {
	var buffer [8]int
	visited := s.ListVisited(submissionID, buffer[:0])
	return visited[len(visited)-1]
}
