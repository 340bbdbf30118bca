package chaos

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/lab/cases"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/lab/workload"
	"github.com/cervane/cervane/internal/operator/audit"
	"github.com/cervane/cervane/internal/operator/audit/live"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/completion"
	"github.com/cervane/cervane/internal/operator/dayfile"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// postInterval separates the batches of a loss run's traffic, and batchSize bounds those that must all apply.
	postInterval = 50 * time.Millisecond
	batchSize    = 1000
	// recoveryTimeout bounds each step of the operator, who repeats a failed one after retryInterval.
	recoveryTimeout = 3 * time.Minute
	retryInterval   = 200 * time.Millisecond
)

// lossRun destroys one ledger while the log archives are down, and acts as the operator and the members afterwards.
type lossRun struct {
	*cluster.Local
	api       *client.Client
	generator *workload.Generator
	ledger    uint32
	// groups are the ledger and, in half of the seeds, the first shard.
	groups []string
	// lostInterval is the time for which the groups run without their archives. It starts at a third of the traffic.
	lostInterval time.Duration
}

// BuildLossCase returns the case that loses confirmed writes of a ledger under load, accepts that loss and completes
// the legs. The usual audit must fail then, so the case compares it with the completion's report instead.
func BuildLossCase(parameters workload.Parameters) cases.Case {
	return cases.Case{Overrides: ShortTimeouts, Execute: func(ctx context.Context, runner *cases.Runner) (err error) {
		settings, random := runner.Settings, rand.New(rand.NewPCG(parameters.Seed, chaosStream))
		if settings.ArchiveCount == 0 || settings.FinderCount == 0 || settings.LedgerCount < 2 {
			return fmt.Errorf("archive_count=%d, finder_count=%d and ledger_count=%d, expected at least 1, 1 and 2",
				settings.ArchiveCount, settings.FinderCount, settings.LedgerCount)
		}
		parameters.LedgerCount = settings.LedgerCount
		run := &lossRun{ledger: 1 + random.Uint32N(uint32(settings.LedgerCount))}
		if run.groups = []string{fmt.Sprint("ledger-", run.ledger)}; parameters.Seed%2 == 1 {
			run.groups = append(run.groups, "coordinator-1")
		}
		run.lostInterval = time.Duration((0.3 + 0.2*random.Float64()) * float64(parameters.Duration))
		if run.generator, err = workload.New(parameters); err != nil {
			return err
		}
		return runner.WithFaultyCluster(ctx, func(local *cluster.Local) error {
			clientConfig, err := local.NewClientConfig()
			if err != nil {
				return err
			}
			if run.api, err = client.New(clientConfig); err != nil {
				return err
			}
			defer run.api.Close()
			run.Local = local
			return run.execute(ctx, runner)
		})
	}}
}

func (r *lossRun) execute(ctx context.Context, runner *cases.Runner) error {
	if err := r.openAccounts(ctx); err != nil {
		return err
	}
	var posts []*pb.Write
	var traffic sync.WaitGroup
	traffic.Go(func() { posts = r.sendTraffic(ctx) })
	first, err := r.loseWrites(ctx)
	if traffic.Wait(); err != nil {
		return err
	}
	if err := r.applyWrites(ctx, posts); err != nil {
		return fmt.Errorf("repeat the posts: %w", err)
	}
	last, err := r.completeLegs(ctx)
	if err != nil {
		return err
	}
	if err := completion.AbandonLegs(ctx, r.Access, r.ledger); err != nil {
		return fmt.Errorf("abandon the missing legs of ledger=%d: %w", r.ledger, err)
	}
	completedCount := first.CompletedLegCount + last.CompletedLegCount
	runner.AddCheck(completedCount > 0, "lost legs are completed", "%s: %d completed, %d of them inferred; %d missing",
		strings.Join(r.groups, " and "), completedCount, first.InferredLegCount+last.InferredLegCount, len(last.MissingLegs))
	return errors.Join(r.checkDebts(ctx, runner, posts), r.checkAudit(ctx, runner, last))
}

func (r *lossRun) openAccounts(ctx context.Context) error {
	for names := range slices.Chunk(r.generator.GetNames(), batchSize) {
		if _, err := r.api.AddMembers(ctx, &pb.AddMembersRequest{Participants: names}); err != nil {
			return err
		}
	}
	var deposits []*pb.Write
	for account := range r.generator.GenerateAccounts() {
		if account.Balance > 0 {
			deposit := &pb.FundsRequest{Ledger: account.Ledger, Participant: account.Participant, Amount: account.Balance, RequestId: account.Participant}
			deposits = append(deposits, &pb.Write{Kind: &pb.Write_Deposit{Deposit: deposit}})
		}
	}
	return r.applyWrites(ctx, deposits)
}

// sendTraffic returns the posts of the day, which it has sent at their times without regard to their results.
func (r *lossRun) sendTraffic(ctx context.Context) (posts []*pb.Write) {
	var calls sync.WaitGroup
	defer calls.Wait()
	startedAt, sentCount := time.Now(), 0
	for event := range r.generator.GenerateEvents() {
		if event.Action != dayfile.ActionPost {
			continue
		}
		if delay := time.Until(startedAt.Add(time.Duration(event.AtMS) * time.Millisecond)); delay > 0 {
			for batch := range slices.Chunk(posts[sentCount:], batchSize) {
				calls.Go(func() { _, _ = r.api.WriteBatch(ctx, &pb.WriteBatchRequest{Writes: batch}) })
			}
			sentCount = len(posts)
			wait.SleepUnlessDone(ctx, max(delay, postInterval))
		}
		posts = append(posts, &pb.Write{Kind: &pb.Write_Post{Post: &pb.PostObligationRequest{
			Ledger: event.Ledger, Debtor: event.Participant, Id: event.ID, Creditor: event.Counterparty, Amount: event.Amount,
		}}})
	}
	return posts
}

func (r *lossRun) applyWrites(ctx context.Context, writes []*pb.Write) error {
	for batch := range slices.Chunk(writes, batchSize) {
		err := retryStep(ctx, func(ctx context.Context) error {
			response, err := r.api.WriteBatch(ctx, &pb.WriteBatchRequest{Writes: batch})
			for index, result := range response.GetResults() {
				if result.Error != nil {
					return fmt.Errorf("write={%v}: %w", batch[index], result.Error)
				}
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// loseWrites returns the report of the completion that follows the acceptance, as in "cluster accept-loss".
func (r *lossRun) loseWrites(ctx context.Context) (*completion.Report, error) {
	if err := errors.Join(wait.SleepFor(ctx, r.generator.GetParameters().Duration/3), r.WaitUntilAttached(ctx)); err != nil {
		return nil, err
	}
	var archiveStarts []func()
	for index := range uint32(r.Config.Settings.ArchiveCount) {
		archiveStarts = append(archiveStarts, r.StopProcess(config.NodeID{Role: config.RoleArchive, Member: index + 1}, false))
	}
	if err := wait.SleepFor(ctx, r.lostInterval); err != nil {
		return nil, err
	}
	injector := fault.NewInjector(r.Access)
	for _, group := range r.groups {
		injection, err := injector.StartFault(ctx, fault.Fault{Action: fault.ActionWipe, Target: strings.ReplaceAll(group, "-", "/")})
		if err == nil {
			err = injector.EndFault(ctx, injection.ID)
		}
		if err != nil {
			return nil, err
		}
	}
	for _, startArchive := range archiveStarts {
		startArchive()
	}
	for _, group := range r.groups {
		err := retryStep(ctx, func(ctx context.Context) error {
			_, err := r.AcceptLoss(ctx, []string{group}, nil)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return r.completeLegs(ctx)
}

// completeLegs does not fail for legs that lack their funds or debts, which the report lists.
func (r *lossRun) completeLegs(ctx context.Context) (*completion.Report, error) {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	report, err := completion.CompleteLegs(ctx, r.Access, r.ledger)
	if report != nil {
		return report, nil
	}
	return nil, err
}

// checkDebts requires that the loss and the repetition have neither dropped nor doubled a debt.
func (r *lossRun) checkDebts(ctx context.Context, runner *cases.Runner, posts []*pb.Write) error {
	type pair struct{ debtor, creditor string }
	differences := map[pair]int64{}
	for _, write := range posts {
		if post := write.GetPost(); post.Ledger == r.ledger {
			differences[pair{post.Debtor, post.Creditor}] -= post.Amount
		}
	}
	for debt, err := range r.api.IterateObligations(ctx, &pb.ListObligationsRequest{Ledger: r.ledger}) {
		if err != nil {
			return err
		}
		differences[pair{debt.Debtor, debt.Creditor}] += debt.Amount
	}
	pairCount := len(differences)
	maps.DeleteFunc(differences, func(_ pair, difference int64) bool { return difference == 0 })
	runner.AddCheck(len(differences) == 0, "each pair's debts equal its posts", "%d of %d pairs differ", len(differences), pairCount)
	return nil
}

func (r *lossRun) checkAudit(ctx context.Context, runner *cases.Runner, completed *completion.Report) error {
	auditor := audit.New(audit.Config{LedgerCount: r.Config.Settings.LedgerCount, Detached: true})
	result, err := live.Follow(ctx, r.api, auditor, live.Options{}).Finish(ctx)
	if err != nil {
		return err
	}
	listed, split := map[string]bool{}, map[string]bool{}
	for _, leg := range completed.MissingLegs {
		if leg.Cause != completion.CauseNoClaim {
			listed[leg.CycleID] = true
		}
	}
	for _, leg := range result.Report.UnpaidLegs {
		split[leg.CycleID] = true
	}
	for _, verdict := range result.Report.Promises {
		switch verdict.Promise {
		case audit.PromiseConservation:
			runner.AddCheck(verdict.Passed, "money is conserved", "violations=%v", verdict.Violations)
		case audit.PromiseAtomicity:
			runner.AddCheck(maps.Equal(listed, split) && verdict.ViolationCount == len(split), "exactly the listed cycles are split",
				"%d listed, %d split, %d violations of atomicity", len(listed), len(split), verdict.ViolationCount)
		}
	}
	return nil
}

// retryStep returns the last error of step after recoveryTimeout, and a final rejection at once.
func retryStep(ctx context.Context, step func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	for {
		err := step(ctx)
		if rejection, isRejected := errors.AsType[*pb.Error](err); err == nil || isRejected && !rejection.Retryable || !wait.SleepUnlessDone(ctx, retryInterval) {
			return err
		}
	}
}
