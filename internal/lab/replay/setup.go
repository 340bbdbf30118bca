package replay

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/wait"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxMemberCalls bounds the concurrent batches of new members.
const maxMemberCalls = 4

// setUp funds the accounts, starts the agents and posts the backlog. It returns
// once the finder and the audit have seen all of that, so none of it is measured.
func (r *run) setUp(ctx context.Context) error {
	r.options.Observer.ObservePhase(PhaseSetUp)
	if err := r.checkCluster(ctx); err != nil {
		return err
	}
	if err := r.addMembers(ctx); err != nil {
		return err
	}
	if err := r.exchange.WaitForParts(ctx); err != nil {
		return err
	}
	if err := r.fundAccounts(ctx); err != nil {
		return err
	}
	if err := r.agents.startAll(ctx); err != nil {
		return err
	}
	if err := r.postBacklog(ctx); err != nil {
		return err
	}
	if err := r.waitForWrites(ctx); err != nil {
		return err
	}
	if rejections := r.recorder.getRejections(); len(rejections) > 0 {
		return fmt.Errorf("the cluster rejected deposits or backlog obligations: %v", rejections)
	}
	if err := r.exchange.WaitForParts(ctx); err != nil {
		return err
	}
	if err := r.waitForQuiescence(ctx); err != nil || r.day.DeferAudit {
		return err
	}
	return r.waitForAudit(ctx)
}

func (r *run) postBacklog(ctx context.Context) error {
	if r.day.Backlog == nil {
		return nil
	}
	for post := range r.day.Backlog {
		if !r.partition.HasLedger(post.Ledger) {
			continue
		}
		if err := r.writer.sendEvent(ctx, &post); err != nil {
			return err
		}
	}
	return nil
}

// checkCluster refuses a cluster on which the day cannot run as planned.
func (r *run) checkCluster(ctx context.Context) error {
	status, err := r.client.GetClusterStatus(ctx, &pb.GetClusterStatusRequest{})
	if err != nil {
		return fmt.Errorf("reach a gateway at %v: %w", r.access.GetGatewayAddresses(), err)
	}
	if r.day.Pool != nil && r.settings.FinderCount > 0 {
		return fmt.Errorf("finder_count=%d, expected 0: a finder would settle the cycles before they are submitted",
			r.settings.FinderCount)
	}
	for index, ledger := range status.Ledgers {
		if count := ledger.Status.GetPostedObligationCount(); count > 0 && r.day.postings == nil {
			return fmt.Errorf("ledger %d has %d obligations, expected none: generated days reuse their IDs", index+1,
				count)
		}
	}
	return nil
}

func (r *run) fundAccounts(ctx context.Context) error {
	// A deposit must be positive, so empty accounts are opened by participant.
	emptyAccounts := map[string][]uint32{}
	for account := range r.day.Accounts {
		if !r.partition.HasLedger(account.Ledger) {
			continue
		}
		if account.Balance == 0 {
			emptyAccounts[account.Participant] = append(emptyAccounts[account.Participant], account.Ledger)
		} else if err := r.writer.sendDeposit(ctx, account); err != nil {
			return err
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxSetUpCalls)
	for participant, ledgers := range emptyAccounts {
		group.Go(func() error {
			request := &pb.ConfigureParticipantRequest{
				RequestId: r.writer.createRequestID(), Participant: participant, Ledgers: ledgers,
			}
			if _, err := r.client.ConfigureParticipant(ctx, request); err != nil {
				return fmt.Errorf("open the accounts of participant %q: %w", participant, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (r *run) addMembers(ctx context.Context) error {
	if r.partition.Index != 0 {
		return nil
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxMemberCalls)
	for participants := range slices.Chunk(r.day.Participants, client.MaxBatchItems) {
		group.Go(func() error {
			response, err := r.client.AddMembers(ctx, &pb.AddMembersRequest{Participants: participants})
			if err != nil {
				return fmt.Errorf("add members: %w", err)
			}
			if len(response.Rejections) > 0 {
				return fmt.Errorf("add members: %d are rejected, first %v", len(response.Rejections),
					response.Rejections[0])
			}
			return nil
		})
	}
	return group.Wait()
}

// waitForAudit returns when the audit has read every event that the ledgers have now.
func (r *run) waitForAudit(ctx context.Context) error {
	status, err := r.client.GetClusterStatus(ctx, &pb.GetClusterStatusRequest{})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, r.getStallTimeout())
	defer cancel()
	// The day has no row for a ledger that has been added since its start.
	for index, ledger := range status.Ledgers[:min(len(status.Ledgers), r.settings.LedgerCount)] {
		number := uint32(index + 1)
		for r.partition.HasLedger(number) && r.auditor.GetCursor(number) < ledger.Status.GetEventCursor() {
			if err := wait.SleepFor(ctx, 10*time.Millisecond); err != nil {
				return fmt.Errorf("read the events of ledger %d: %w", number, err)
			}
		}
	}
	return nil
}
