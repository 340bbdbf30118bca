// Package completion completes the legs that a ledger has lost with an accepted loss of its data. The shards know the
// legs of each claimed cycle, and its other ledgers the terms and the secret. If a shard has lost the cycle too, its
// legs are inferred from those on the other ledgers. No other group changes.
package completion

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// callTimeout covers an election of a group that has just restarted.
	callTimeout = 20 * time.Second
	// maxRequestBytes keeps a request far below a replica's payload limit, and its entry short.
	maxRequestBytes = 256 << 10
)

// ErrNoLoss and ErrOldVersion concern a ledger that awaits no completion.
var (
	ErrNoLoss     = errors.New("has no accepted loss of data, and so lacks no leg")
	ErrOldVersion = errors.New(`completes no legs before the end of the upgrade; run "cervane cluster finish-upgrade"`)
)

// completer is one run for one ledger.
type completer struct {
	// ledgers is indexed by ledger - 1, and includes target.
	ledgers []*groupclient.Ledger
	shards  []*groupclient.Shard
	target  *groupclient.Ledger
	// lossStartMS and lossEndMS span the accepted losses of target, on its own clock.
	lossStartMS, lossEndMS int64
	// clockDistanceMS bounds the difference between the clocks of two groups.
	clockDistanceMS int64
	// awaitsCompletion is that of target at the start of the run.
	awaitsCompletion bool
}

// CompleteLegs claims, on ledger, each leg of a claimed cycle that it has lost and whose funds and debts it has. It then
// restores the lost restrictions, and lets the ledger move money again. It needs every other group. It may be repeated.
//
// It returns both the report and an error, and the ledger still makes no payment, if a leg lacks funds.
// It does the same for CauseLostDebt, unless ignoresLostDebts is set.
func CompleteLegs(ctx context.Context, access *cluster.Access, ledger uint32, ignoresLostDebts bool) (*Report, error) {
	settings := access.Config.Settings
	if err := swap.ValidateLedger(ledger, settings.LedgerCount); err != nil {
		return nil, err
	}
	c := &completer{clockDistanceMS: 2 * settings.GetClockSkewMargin().Milliseconds()}
	for index := range uint32(settings.LedgerCount) {
		c.ledgers = append(c.ledgers, access.NewLedgerClient(index+1))
		defer c.ledgers[index].Close()
	}
	for index := range uint32(settings.GetShards().Count) {
		c.shards = append(c.shards, access.NewShardClient(index+1))
		defer c.shards[index].Close()
	}
	c.target = c.ledgers[ledger-1]
	report, err := c.completeLostCycles(ctx)
	if err != nil {
		return nil, err
	}
	if report.RestoredControls, err = c.restoreControls(ctx, settings); err != nil {
		return nil, err
	}
	isRepairable := func(leg MissingLeg) bool {
		return leg.Cause == CauseFunds || leg.Cause == CauseLostDebt && !ignoresLostDebts
	}
	if c.awaitsCompletion && slices.ContainsFunc(report.MissingLegs, isRepairable) {
		// The finder would net the debts of those legs in other cycles, and the legs could then never be completed.
		return report, fmt.Errorf(`ledger=%d makes no payment while lost legs lack funds or debts. Repeat the lost deposits and posts and run `+
			`"cervane cluster complete-legs ledger-%[1]d", or leave the cycles split with "cervane ledger resume %[1]d"`, ledger)
	}
	if _, err := c.executeCommands(ctx, []*pb.CompletionCommand{{Kind: &pb.CompletionCommand_Finish{Finish: true}}}); err != nil {
		return nil, err
	}
	return report, nil
}

// completeLostCycles completes the shards' cycles first, because an inferred leg could take the debts that theirs name.
func (c *completer) completeLostCycles(ctx context.Context) (*Report, error) {
	if err := c.readLossInterval(ctx); err != nil {
		return nil, err
	}
	lost, err := c.findLostCycles(ctx)
	if err != nil {
		return nil, err
	}
	restored, err := c.restoreDebts(ctx, lost)
	if err != nil {
		return nil, err
	}
	if err := c.completeCycles(ctx, lost); err != nil {
		return nil, err
	}
	shardsWithLoss, err := c.findShardsWithLoss(ctx)
	if err != nil {
		return nil, err
	}
	if len(shardsWithLoss) > 0 {
		inferred, err := c.inferLostCycles(ctx, lost)
		if err != nil {
			return nil, err
		}
		lost = append(lost, inferred...)
		if err := c.completeCycles(ctx, lost); err != nil {
			return nil, err
		}
	}
	report := buildReport(c.target.Number, lost)
	report.RestoredDebts, report.ShardsWithLoss = restored, shardsWithLoss
	return report, nil
}

// findShardsWithLoss returns the shards with an accepted loss that overlaps those of the ledger.
func (c *completer) findShardsWithLoss(ctx context.Context) (numbers []uint32, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	isLeader := func(status *pb.MemberStatus) bool { return status.Role == pb.MemberRole_MEMBER_ROLE_LEADER }
	overlaps := func(loss *pb.AcceptedLoss) bool {
		return loss.StartMs <= c.lossEndMS+c.clockDistanceMS && loss.EndMs >= c.lossStartMS-c.clockDistanceMS
	}
	for index, shard := range c.shards {
		// Only a leader is sure to have applied every accepted loss.
		statuses := shard.Client.GetStatus(ctx)
		for ; !slices.ContainsFunc(statuses, isLeader); statuses = shard.Client.GetStatus(ctx) {
			if err := wait.SleepFor(ctx, pollInterval); err != nil {
				return nil, fmt.Errorf("read the accepted losses of shard=%d, whose leader does not answer: %w", index+1, err)
			}
		}
		if slices.ContainsFunc(statuses, func(status *pb.MemberStatus) bool {
			return slices.ContainsFunc(status.AcceptedLosses, overlaps)
		}) {
			numbers = append(numbers, uint32(index+1))
		}
	}
	return numbers, nil
}

// readLossInterval sets lossStartMS, lossEndMS and awaitsCompletion.
func (c *completer) readLossInterval(ctx context.Context) error {
	// After this read, the replica that has answered it reports every loss.
	result, err := queryLedger(ctx, c.target, &pb.LedgerQuery{Kind: &pb.LedgerQuery_Status{Status: &pb.LedgerStatusQuery{}}})
	if err != nil {
		return err
	}
	if result.Version < machine.VersionLegCompletion {
		return fmt.Errorf("%s %w", c.target.Name, ErrOldVersion)
	}
	c.awaitsCompletion = result.Status.GetAwaitsCompletion()
	for _, status := range c.target.Client.GetStatus(ctx) {
		for _, loss := range status.GetAcceptedLosses() {
			if c.lossEndMS == 0 || loss.StartMs < c.lossStartMS {
				c.lossStartMS = loss.StartMs
			}
			c.lossEndMS = max(c.lossEndMS, loss.EndMs)
		}
	}
	if c.lossEndMS == 0 {
		return fmt.Errorf("%s %w", c.target.Name, ErrNoLoss)
	}
	return nil
}

// restoreDebts opens each lost debt with the amount that the legs of lost have paid of it. No other group knows more.
func (c *completer) restoreDebts(ctx context.Context, lost []*lostCycle) ([]RestoredDebt, error) {
	type debtKey struct{ debtor, id string }
	var commands []*pb.CompletionCommand
	debts := map[debtKey]*pb.PostCommand{}
	for _, cycle := range lost {
		for _, leg := range cycle.iterateLegs(c.target.Number) {
			if leg.GetPurpose() != nil {
				continue
			}
			for _, allocation := range leg.Allocations {
				key := debtKey{leg.Payer, allocation.ObligationId}
				if debts[key] == nil {
					debts[key] = &pb.PostCommand{Debtor: leg.Payer, Id: allocation.ObligationId, Creditor: leg.Payee}
					commands = append(commands, &pb.CompletionCommand{Kind: &pb.CompletionCommand_RestoreDebt{RestoreDebt: debts[key]}})
				}
				debts[key].Amount += allocation.Amount
			}
		}
	}
	// A debt that the ledger rejects keeps its legs from being completed, which the report then tells.
	results, err := c.executeCommands(ctx, commands)
	restored := []RestoredDebt{}
	for index, result := range results {
		if debt := commands[index].GetRestoreDebt(); result.Error == nil && !result.Duplicate {
			restored = append(restored, RestoredDebt{Debtor: debt.Debtor, ID: debt.Id, Creditor: debt.Creditor, Amount: debt.Amount})
		}
	}
	return restored, err
}

// completeCycles sets the result of each of lost that has a claim. A cycle may need the funds of a later one, because
// a shard logs outcomes in another order than that of their claims. So it repeats the others while any succeeds.
func (c *completer) completeCycles(ctx context.Context, lost []*lostCycle) error {
	pending := slices.DeleteFunc(slices.Clone(lost), func(cycle *lostCycle) bool {
		return cycle.claim == nil || cycle.obstacle != "" || cycle.isCompleted()
	})
	for previousCount := 0; len(pending) != previousCount; {
		commands := make([]*pb.CompletionCommand, len(pending))
		for index, cycle := range pending {
			commands[index] = &pb.CompletionCommand{Kind: &pb.CompletionCommand_CompleteLegs{CompleteLegs: cycle.claim}}
		}
		results, err := c.executeCommands(ctx, commands)
		if err != nil {
			return err
		}
		for index, cycle := range pending {
			cycle.result = results[index]
		}
		previousCount, pending = len(pending), slices.DeleteFunc(pending, (*lostCycle).isCompleted)
	}
	return nil
}

// executeCommands returns the result of each of commands, which apply in order.
func (c *completer) executeCommands(ctx context.Context, commands []*pb.CompletionCommand) (results []*pb.LedgerResult, err error) {
	for len(commands) > 0 {
		var batch []*pb.LedgerCommand
		for _, command := range commands[:max(pb.CountFittingItems(commands, maxRequestBytes), 1)] {
			batch = append(batch, &pb.LedgerCommand{Kind: &pb.LedgerCommand_Completion{Completion: command}})
		}
		batchResults, err := c.submitCommands(ctx, batch)
		if err != nil {
			return nil, err
		}
		results, commands = append(results, batchResults...), commands[len(batch):]
	}
	return results, nil
}

func (c *completer) submitCommands(ctx context.Context, batch []*pb.LedgerCommand) ([]*pb.LedgerResult, error) {
	responses := make(chan *pb.LedgerResponse, 1)
	c.target.SubmitCommands(batch, replica.PriorityHigh, func(response *pb.LedgerResponse) { responses <- response })
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case response := <-responses:
		if response.Cursor == 0 {
			return nil, fmt.Errorf("write to %s: %w", c.target.Name, response.Results[0].Error)
		}
		return response.Results, nil
	}
}

func queryLedger(ctx context.Context, ledger *groupclient.Ledger, query *pb.LedgerQuery) (*pb.LedgerQueryResult, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	result := &pb.LedgerQueryResult{}
	if err := ledger.FetchResult(ctx, query, result); err != nil {
		return nil, fmt.Errorf("read %s: %w", ledger.Name, err)
	}
	return result, nil
}

func queryShard(ctx context.Context, shard *groupclient.Shard, query *pb.CoordinatorQuery) (*pb.CoordinatorQueryResult, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	result := &pb.CoordinatorQueryResult{}
	if err := shard.FetchResult(ctx, query, result); err != nil {
		return nil, fmt.Errorf("read %s: %w", shard.Name, err)
	}
	return result, nil
}

// compareOutcomes puts the cycles in flight last.
func compareOutcomes(left, right *lostCycle) int {
	const inFlightMS = 1 << 62
	return cmp.Compare(cmp.Or(left.FinishedAtMs, inFlightMS), cmp.Or(right.FinishedAtMs, inFlightMS))
}
