package cluster

import (
	"context"
	"errors"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// legKey identifies a leg of one attempt of a cycle.
type legKey struct {
	hashlock wire.Hash
	legIndex uint32
}

func buildLegKey(event *pb.LegEvent) legKey {
	return legKey{wire.Hash(event.Terms.Hashlock), event.Status.LegIndex}
}

// readSettledLegs passes each leg of the cycles that a shard has admitted after the backup, and has settled, to visit.
// An earlier cycle is in the backup, even if its outcome is not.
func (a *Access) readSettledLegs(ctx context.Context, backup *Backup, number uint32, visit func(*pb.LegEvent)) error {
	position, err := backup.readGroupPosition(config.NodeID{Role: config.RoleCoordinator, Group: number})
	if err != nil {
		return err
	}
	read := func(ctx context.Context, shard *replica.Client) error {
		if position.eventCursor != 0 {
			if err := position.checkHistory(ctx, shard); err != nil {
				return err
			}
		}
		if err := readOutcomes(ctx, shard, position, a.Config.Settings.RefundGuard, visit); err != nil {
			return err
		}
		return position.checkAcceptedLoss(ctx, shard)
	}
	return a.readWhileAnswering(ctx, config.RoleCoordinator, number, read)
}

func readOutcomes(
	ctx context.Context, shard *replica.Client, position groupPosition, refundGuard bool, visit func(*pb.LegEvent),
) error {
	var (
		lastCursor uint64
		renderer   wire.Renderer
		outcome    wire.Outcome
	)
	err := shard.Subscribe(ctx, machine.StreamEvents, replica.CursorTip, func(cursor uint64, _ int64, _ []byte) error {
		lastCursor = cursor
		return errEndOfRead
	})
	if !errors.Is(err, errEndOfRead) {
		return err
	}
	err = shard.Subscribe(ctx, machine.StreamEvents, position.cursor,
		func(cursor uint64, _ int64, record []byte) error {
			reader := wire.NewOutcomeReader(record)
			for reader.ReadOutcome(&outcome) {
				if outcome.Status == pb.CycleStatus_CYCLE_STATUS_SETTLED && outcome.SubmittedAtMS > position.timeMS {
					visitLegs(renderer.RenderCycle(&outcome), outcome.Hashlock[:], refundGuard, visit)
				}
			}
			if err := reader.GetError(); err != nil || cursor < lastCursor {
				return err
			}
			return errEndOfRead
		})
	if errors.Is(err, errEndOfRead) {
		return nil
	}
	return err
}

// visitLegs gives each leg the time of the cycle's outcome, which follows its claim.
func visitLegs(cycle *pb.Cycle, hashlock []byte, refundGuard bool, visit func(*pb.LegEvent)) {
	terms := &pb.SwapTerms{
		Hashlock: hashlock, FirstTimeoutMs: cycle.FirstTimeoutMs, StaggerMs: cycle.StaggerMs, RefundGuard: refundGuard,
	}
	for _, leg := range cycle.Legs {
		terms.Ledgers = append(terms.Ledgers, leg.Ledger)
	}
	for index, leg := range cycle.Legs {
		if len(leg.Allocations) == 0 {
			// The shard need not know which debts a found leg has paid.
			leg.Allocations = []*pb.Allocation{{Amount: cycle.Amount}}
		}
		status := &pb.LegStatus{LegIndex: uint32(index), ReleasedAtMs: cycle.FinishedAtMs}
		visit(&pb.LegEvent{Terms: terms, Leg: leg, Status: status})
	}
}
