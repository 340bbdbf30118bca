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
	access *cluster.Access
	// ledgers is indexed by ledger - 1, and includes target.
	ledgers []*groupclient.Ledger
	shards  []*groupclient.Shard
	target  *groupclient.Ledger
	// submissions is keyed by submission ID.
	submissions map[string]*pb.CycleSubmission
	// lossStartMS and lossEndMS span the accepted losses of target, on its own clock.
	lossStartMS, lossEndMS int64
	// clockDistanceMS bounds the difference between the clocks of two groups.
	clockDistanceMS int64
	// awaitsCompletion and version are those of target at the start of the run.
	awaitsCompletion bool
	version          uint32
}

func newCompleter(access *cluster.Access, ledger uint32) (*completer, error) {
	settings := access.Config.Settings
	if err := swap.ValidateLedger(ledger, settings.LedgerCount); err != nil {
		return nil, err
	}
	c := &completer{access: access, clockDistanceMS: 2 * settings.GetClockSkewMargin().Milliseconds()}
	for index := range uint32(settings.LedgerCount) {
		c.ledgers = append(c.ledgers, access.NewLedgerClient(index+1))
	}
	for index := range uint32(settings.GetShards().Count) {
		c.shards = append(c.shards, access.NewShardClient(index+1))
	}
	c.target = c.ledgers[ledger-1]
	return c, nil
}

func (c *completer) closeClients() {
	for _, ledger := range c.ledgers {
		ledger.Close()
	}
	for _, shard := range c.shards {
		shard.Close()
	}
}

// CompleteLegs claims, on ledger, each leg of a claimed cycle that it has lost and whose funds and debts it has. It then
// restores the lost restrictions, and lets the ledger move money again. It needs every other group. It may be repeated.
//
// It returns both the report and an error while a cycle is split. The ledger then makes only the payments that fund its legs.
// submissions are clients' original requests, which name the debts of cycles that a shard has lost too.
func CompleteLegs(ctx context.Context, access *cluster.Access, ledger uint32, submissions ...*pb.CycleSubmission) (*Report, error) {
	c, err := newCompleter(access, ledger)
	if err != nil {
		return nil, err
	}
	defer c.closeClients()
	c.submissions = map[string]*pb.CycleSubmission{}
	for _, submission := range submissions {
		c.submissions[submission.SubmissionId] = submission
	}
	if err := c.prepareTarget(ctx); err != nil {
		return nil, err
	}
	report, lost, err := c.completeLostCycles(ctx)
	if err != nil {
		return nil, err
	}
	if report.RestoredControls, err = c.restoreControls(ctx, access.Config.Settings); err != nil {
		return nil, err
	}
	if !c.awaitsCompletion || len(report.MissingLegs) == report.UndoneLegCount {
		if err := c.finishCompletion(ctx); err != nil {
			return nil, err
		}
		return report, nil
	}
	// The finder would net the debts of those legs in other cycles, and the legs could then never be completed.
	return report, errors.Join(c.listWaitingLegs(ctx, lost), fmt.Errorf(`ledger=%d makes no payment while lost legs lack funds or debts, except one that funds them. `+
		`Repeat the lost deposits, posts, transfers and payments, and run "cervane cluster complete-legs ledger-%[1]d". `+
		`If a vault backed the ledger, its attestors repeat the deposits, once it is bound again. The flag --abandon leaves the cycles split`, ledger))
}

// AbandonLegs lets ledger move money again, although it may lack legs. It needs no other group.
func AbandonLegs(ctx context.Context, access *cluster.Access, ledger uint32) error {
	c, err := newCompleter(access, ledger)
	if err != nil {
		return err
	}
	defer c.closeClients()
	if err := c.repeatCutOffs(ctx, nil); err != nil {
		return err
	}
	return c.finishCompletion(ctx)
}

func (c *completer) finishCompletion(ctx context.Context) error {
	_, err := c.executeCommands(ctx, []*pb.CompletionCommand{{Kind: &pb.CompletionCommand_Finish{Finish: true}}})
	return err
}

// listWaitingLegs tells the ledger which payments to admit.
func (c *completer) listWaitingLegs(ctx context.Context, lost []*lostCycle) error {
	if c.version < machine.VersionWaitingLegs {
		return fmt.Errorf(`%s admits no repeated transfer or payment before "cervane cluster finish-upgrade"`, c.target.Name)
	}
	var pairs []*pb.WaitingLegs_Pair
	for _, cycle := range lost {
		for _, leg := range cycle.iterateLegs(c.target.Number) {
			if cycle.isWaiting() && leg.Payer != "" {
				pairs = append(pairs, &pb.WaitingLegs_Pair{Payer: leg.Payer, Payee: leg.Payee})
				if !leg.SetOff {
					pairs[len(pairs)-1].Cash = swap.GetLegAmount(leg, cycle.Amount)
				}
			}
		}
	}
	var commands []*pb.CompletionCommand
	for start := 0; start == 0 || start < len(pairs); start += pageSize {
		list := &pb.WaitingLegs{Pairs: pairs[start:min(start+pageSize, len(pairs))], IsFirst: start == 0, IsLast: start+pageSize >= len(pairs)}
		commands = append(commands, &pb.CompletionCommand{Kind: &pb.CompletionCommand_ListWaitingLegs{ListWaitingLegs: list}})
	}
	_, err := c.executeCommands(ctx, commands)
	return err
}

// completeLostCycles completes the shards' cycles first, because an inferred leg could take the debts that theirs name.
func (c *completer) completeLostCycles(ctx context.Context) (*Report, []*lostCycle, error) {
	lost, err := c.findLostCycles(ctx)
	if err != nil {
		return nil, nil, err
	}
	if err := c.addLostDays(ctx); err != nil {
		return nil, nil, err
	}
	restored, err := c.restoreDebts(ctx, lost)
	if err != nil {
		return nil, nil, err
	}
	if err := c.completeCycles(ctx, lost); err != nil {
		return nil, nil, err
	}
	shardsWithLoss, err := c.findShardsWithLoss(ctx)
	if err != nil {
		return nil, nil, err
	}
	if len(shardsWithLoss) > 0 {
		inferred, err := c.inferLostCycles(ctx, lost)
		if err != nil {
			return nil, nil, err
		}
		lost = append(lost, inferred...)
		// A guess could take the debts of a leg whose parties are known.
		for _, step := range []func(context.Context, []*lostCycle) error{c.completeCycles, c.guessParties, c.completeCycles} {
			if err := step(ctx, lost); err != nil {
				return nil, nil, err
			}
		}
	}
	if err := c.repeatCutOffs(ctx, lost); err != nil {
		return nil, nil, err
	}
	report := buildReport(c.target.Number, lost)
	report.RestoredDebts, report.ShardsWithLoss = restored, shardsWithLoss
	return report, lost, nil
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
	for hasProgress := true; hasProgress; {
		pending := c.selectCompletable(lost)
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
		hasProgress = slices.ContainsFunc(pending, (*lostCycle).isCompleted)
	}
	return nil
}

// selectCompletable holds back each inferred leg that could take a debt which a waiting leg of its pair names.
func (c *completer) selectCompletable(lost []*lostCycle) (selected []*lostCycle) {
	isNamed := map[partyPair]bool{}
	for _, cycle := range lost {
		for _, leg := range cycle.iterateLegs(c.target.Number) {
			if cycle.isWaiting() && cycle.obstacle == "" && len(leg.Allocations) > 0 && leg.GetPurpose() == nil {
				isNamed[partyPair{leg.Payer, leg.Payee}] = true
			}
		}
	}
	for _, cycle := range lost {
		isCompletable := cycle.isWaiting() && cycle.obstacle == ""
		for _, leg := range cycle.iterateLegs(c.target.Number) {
			isCompletable = isCompletable && (len(leg.Allocations) > 0 || !isNamed[partyPair{leg.Payer, leg.Payee}])
		}
		if isCompletable {
			selected = append(selected, cycle)
		}
	}
	return selected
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
		for _, result := range response.Results {
			if result.Error.GetRetryable() {
				return nil, fmt.Errorf("write to %s: %w", c.target.Name, result.Error)
			}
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
