package migration

import (
	"bytes"

	oldpb "github.com/cervane/cervane/internal/migration/format1/pb"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/coordinator"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// convertShard loads state into target. The present snapshot only adds fields to that of format 1.
func convertShard(
	state *oldpb.CoordinatorSnapshot, target *coordinator.Machine, past machine.HistoryReader, history machine.History,
) error {
	if err := convertShardIDs(past, history); err != nil {
		return err
	}
	return target.Restore(bytes.NewReader(pb.Encode(state)))
}
