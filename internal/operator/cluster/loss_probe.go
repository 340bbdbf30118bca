package cluster

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// firstProbeTimeout is how long a group of the previous cluster may fail to answer before it counts as lost. It
	// covers an election, and a ledger's commit delay is added to it.
	firstProbeTimeout = 5 * time.Second
	// laterProbeTimeout applies once the group has answered. The read may saturate the link, or the group restart.
	laterProbeTimeout = time.Minute
	probeInterval     = time.Second
)

// readWhileAnswering calls read with a client of a group, and a context that ends once the group has stopped
// answering. Nothing else bounds read, because a large record or a slow link says nothing about the group.
func (a *Access) readWhileAnswering(
	ctx context.Context, role config.Role, number uint32, read func(context.Context, *replica.Client) error,
) error {
	// The probes have connections of their own, so that they do not queue behind the data.
	prober := a.openConnections()
	defer prober.Close()
	probed, query := prober.NewGroupClient(role, number), pb.Encode(&pb.CoordinatorQuery{
		Kind: &pb.CoordinatorQuery_UndecidedUntilDate{},
	})
	defer probed.Close()
	firstTimeout := firstProbeTimeout
	if role == config.RoleLedger {
		firstTimeout += a.Config.Settings.GetLedger(number).CommitDelay
		query = pb.Encode(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Status{Status: &pb.LedgerStatusQuery{}}})
	}
	ctx, cancel := context.WithCancelCause(ctx)
	var probes sync.WaitGroup
	defer probes.Wait()
	defer cancel(nil)
	sendProbe := func(timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		_, err := probed.QueryLinearizable(ctx, query)
		return err
	}
	if err := sendProbe(firstTimeout); err != nil {
		return fmt.Errorf("no answer within %s: %w", firstTimeout, err)
	}
	probes.Go(func() {
		for wait.SleepUnlessDone(ctx, probeInterval) {
			if err := sendProbe(laterProbeTimeout); err != nil {
				cancel(fmt.Errorf("it answered at first, and then not for %s: %w", laterProbeTimeout, err))
			}
		}
	})
	group := a.NewGroupClient(role, number)
	defer group.Close()
	err := read(ctx, group)
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}
