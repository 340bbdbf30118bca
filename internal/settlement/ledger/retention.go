package ledger

import (
	"slices"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/journal"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxShardCount bounds the memory that a RetainCommand can allocate.
const maxShardCount = 1 << 16

// retention tells which history an unfinished cycle may still need.
type retention struct {
	// firstTimeoutsMS is indexed by shard - 1, and is 0 for a shard that has not
	// reported. It is replaced, never modified.
	firstTimeoutsMS []int64
	// maxLeadMS is the longest interval from a swap's first command to its first
	// timeout, so nothing about a swap is written before first timeout - maxLeadMS.
	maxLeadMS int64
}

func (l *Ledger) retainHistory(command *pb.RetainCommand) *pb.LedgerResult {
	if command.Shard < 1 || command.Shard > command.ShardCount || command.ShardCount > maxShardCount {
		return newRejection(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"shard=%d and shard_count=%d, expected 1 <= shard <= shard_count <= %d",
			command.Shard, command.ShardCount, maxShardCount)
	}
	firstTimeoutsMS := make([]int64, max(int(command.ShardCount), len(l.retention.firstTimeoutsMS)))
	copy(firstTimeoutsMS, l.retention.firstTimeoutsMS)
	firstTimeoutsMS[command.Shard-1] = command.FirstTimeoutMs
	l.retention = retention{firstTimeoutsMS: firstTimeoutsMS, maxLeadMS: max(l.retention.maxLeadMS, command.LeadMs)}
	return accepted
}

// GetRetainedFromMS implements machine.Retainer. Nothing expires until every shard has reported,
// or while an operator reconciles a restored ledger or one that has lost data.
func (l *Ledger) GetRetainedFromMS() int64 {
	if len(l.retention.firstTimeoutsMS) == 0 || l.paymentsSuspended || l.awaitsCompletion {
		return 0
	}
	fromMS := min(slices.Min(l.retention.firstTimeoutsMS)-l.retention.maxLeadMS, l.getUnarchivedFromMS())
	if l.version >= machine.VersionWholeSecondRetention {
		return journal.GetRequiredHorizonMS(fromMS)
	}
	return fromMS
}
