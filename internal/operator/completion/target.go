package completion

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/cervane/cervane/internal/base/concurrent"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/groupclient"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func readStatus(ctx context.Context, ledger *groupclient.Ledger) (*pb.LedgerQueryResult, error) {
	return queryLedger(ctx, ledger, &pb.LedgerQuery{Kind: &pb.LedgerQuery_Status{Status: &pb.LedgerStatusQuery{}}})
}

// CheckLossesAccepted returns an error that names a group whose loss of data awaits the operator. No completion can run then.
func CheckLossesAccepted(ctx context.Context, access *cluster.Access) error {
	isServing := func(status *pb.MemberStatus) bool {
		return status.Role == pb.MemberRole_MEMBER_ROLE_LEADER && !status.Fenced
	}
	hasLoss := func(status *pb.MemberStatus) bool { return status.DataLoss != "" }
	return cmp.Or(concurrent.MapItems(access.Config.Settings.ListGroups(), func(id config.NodeID) error {
		group := access.NewGroupClient(id.Role, id.Group)
		defer group.Close()
		if statuses := group.GetStatus(ctx); slices.ContainsFunc(statuses, hasLoss) && !slices.ContainsFunc(statuses, isServing) {
			return fmt.Errorf(`%s has lost data; run "cervane cluster accept-loss %[1]s", which completes every ledger`, id.GetGroupName())
		}
		return nil
	})...)
}

// ListAwaitingLedgers returns those that await their completion. It needs every ledger, as a completion does.
func ListAwaitingLedgers(ctx context.Context, access *cluster.Access) (numbers []uint32, err error) {
	for number := uint32(1); int(number) <= access.Config.Settings.LedgerCount; number++ {
		ledger := access.NewLedgerClient(number)
		result, err := readStatus(ctx, ledger)
		if ledger.Close(); err != nil {
			return nil, err
		}
		if result.Status.GetAwaitsCompletion() {
			numbers = append(numbers, number)
		}
	}
	return numbers, nil
}

// prepareTarget waits until the ledger can complete legs, and sets the fields that describe it.
func (c *completer) prepareTarget(ctx context.Context) error {
	if err := CheckLossesAccepted(ctx, c.access); err != nil {
		return err
	}
	if err := c.readLossInterval(ctx); err != nil {
		return err
	}
	// An earlier version completes fewer legs, which listWaitingLegs then reports.
	_ = c.access.RestoreGroupVersion(ctx, config.NodeID{Role: config.RoleLedger, Group: c.target.Number})
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for {
		result, err := readStatus(ctx, c.target)
		if err != nil {
			return err
		}
		if c.version, c.awaitsCompletion = result.Version, result.Status.GetAwaitsCompletion(); c.version < machine.VersionLegCompletion {
			return fmt.Errorf("%s %w", c.target.Name, ErrOldVersion)
		}
		if !result.Status.GetAwaitsControls() {
			return nil
		}
		if err := wait.SleepFor(ctx, pollInterval); err != nil {
			return fmt.Errorf("%s has yet to inherit the members' controls, for which a gateway must run: %w", c.target.Name, err)
		}
	}
}

// readLosses returns the accepted losses of ledger, once for each replica that reports them, and its present time.
func readLosses(ctx context.Context, ledger *groupclient.Ledger) (losses []*pb.AcceptedLoss, timeMS int64, err error) {
	// After this read, the replica that has answered it reports every loss.
	result, err := readStatus(ctx, ledger)
	if err != nil {
		return nil, 0, err
	}
	for _, status := range ledger.Client.GetStatus(ctx) {
		losses = append(losses, status.GetAcceptedLosses()...)
	}
	return losses, result.TimeMs, nil
}

// readLossInterval sets lossStartMS and lossEndMS.
func (c *completer) readLossInterval(ctx context.Context) error {
	losses, _, err := readLosses(ctx, c.target)
	if err != nil {
		return err
	}
	for _, loss := range losses {
		if c.lossEndMS == 0 || loss.StartMs < c.lossStartMS {
			c.lossStartMS = loss.StartMs
		}
		c.lossEndMS = max(c.lossEndMS, loss.EndMs)
	}
	if c.lossEndMS == 0 {
		return fmt.Errorf("%s %w", c.target.Name, ErrNoLoss)
	}
	return nil
}
