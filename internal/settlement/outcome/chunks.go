package outcome

import (
	"cmp"
	"context"
	"slices"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// maxIDsPerQuery keeps the time for which one query holds a group's state lock short.
	maxIDsPerQuery = 1000
	// maxRecordsPerQuery bounds the records of history that one query decodes. Each may have megabytes.
	maxRecordsPerQuery = 64
)

// location names the record that a look-up of a waiter reads. It is zero for none, and ledger is 0 for a shard's.
type location struct {
	ledger uint32
	cursor uint64
}

func listIDs(waiters []*waiter) []string {
	ids := make([]string, len(waiters))
	for index, pending := range waiters {
		ids[index] = pending.id
	}
	return ids
}

// chunkForShard splits waiters into queries that together read each of the shard's records about once.
func (t *Tracker) chunkForShard(ctx context.Context, waiters []*waiter) [][]*waiter {
	hasFailed := false
	return chunkByLocation(waiters, func(ids []string, locations []location) {
		if hasFailed {
			return
		}
		query := &pb.CoordinatorQuery_Cycles{Cycles: &pb.CyclesQuery{SubmissionIds: ids, CursorsOnly: true}}
		result := t.environment.QueryShard(ctx, t.config.Shard, &pb.CoordinatorQuery{Kind: query}, queryTimeout)
		hasFailed = len(result.GetSubmissionCursors()) != len(ids)
		if !hasFailed {
			setLocations(locations, 0, result.SubmissionCursors)
		}
	})
}

// chunkForLedgers is chunkForShard for the journal of each cycle's first ledger.
// The other ledgers have claimed the cycles in about the same order.
func (t *Tracker) chunkForLedgers(ctx context.Context, round *ledgerRound, waiters []*waiter) [][]*waiter {
	return chunkByLocation(waiters, func(ids []string, locations []location) {
		ledgers, results := t.querySubmissions(ctx, round, &pb.SubmissionsQuery{SubmissionIds: ids, CursorsOnly: true})
		for index, result := range results {
			if len(result.GetSubmissionCursors()) == len(ids) {
				setLocations(locations, ledgers[index], result.SubmissionCursors)
			}
		}
	})
}

// setLocations keeps the elements of locations that are set.
func setLocations(locations []location, ledger uint32, cursors []uint64) {
	for index, cursor := range cursors {
		if cursor != 0 && locations[index].cursor == 0 {
			locations[index] = location{ledger, cursor}
		}
	}
}

// chunkByLocation calls locate, which sets the locations of some IDs, unless waiters fit one query wherever they are.
func chunkByLocation(waiters []*waiter, locate func(ids []string, locations []location)) (chunks [][]*waiter) {
	ids, locations, order := listIDs(waiters), make([]location, len(waiters)), make([]int, len(waiters))
	for start := 0; start < len(ids) && len(ids) > maxRecordsPerQuery; start += maxIDsPerQuery {
		end := min(start+maxIDsPerQuery, len(ids))
		locate(ids[start:end], locations[start:end])
	}
	for index := range order {
		order[index] = index
	}
	slices.SortStableFunc(order, func(left, right int) int {
		return cmp.Or(cmp.Compare(locations[left].ledger, locations[right].ledger),
			cmp.Compare(locations[left].cursor, locations[right].cursor))
	})
	var recordCount int
	for position, index := range order {
		if position > 0 && locations[index] != locations[order[position-1]] {
			recordCount++
		}
		if position == 0 || recordCount == maxRecordsPerQuery || len(chunks[len(chunks)-1]) == maxIDsPerQuery {
			chunks, recordCount = append(chunks, nil), 0
		}
		chunks[len(chunks)-1] = append(chunks[len(chunks)-1], waiters[index])
	}
	return chunks
}
