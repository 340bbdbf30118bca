// Package attestor connects a ledger to its vault: it reports the vault's finalized events to the ledger, and signs the
// ledger's payouts for the vault. It stores nothing, so it may be killed at any time. Two of three must agree on each.
package attestor

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/evm/chain"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	stepTimeout = 2 * time.Minute
	// scanTimeout leaves the rest of a step to the payouts. The adapter continues the scan in the next step.
	scanTimeout = 30 * time.Second
)

// ErrOtherVault means that the adapter's vault does not back the ledger.
var ErrOtherVault = errors.New("the ledger has another vault than this attestor")

// Attestor is one of a vault's three. It is not safe for concurrent use.
type Attestor struct {
	// API has an auditor's token for Name.
	API     *client.Client
	Name    string
	Ledger  uint32
	Adapter chain.Adapter
}

// Run takes a step in each interval, and passes its error, or nil, to onStep. It returns when ctx ends, or with an error
// that no retry cures.
func (a *Attestor) Run(ctx context.Context, interval time.Duration, onStep func(error)) error {
	for {
		stepCtx, cancel := context.WithTimeout(ctx, stepTimeout)
		err := a.takeStep(stepCtx)
		cancel()
		if isPermanent(err) || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		}
		onStep(err)
		wait.SleepUnlessDone(ctx, interval)
	}
}

func isPermanent(err error) bool {
	apiError, _ := errors.AsType[*pb.Error](err)
	return errors.Is(err, chain.ErrFinalityViolated) || errors.Is(err, ErrOtherVault) ||
		apiError.GetCode() == pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED || apiError.GetCode() == pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED
}

func (a *Attestor) takeStep(ctx context.Context) error {
	backing, err := a.API.GetBacking(ctx, &pb.GetBackingRequest{Ledger: a.Ledger})
	if err != nil {
		return err
	}
	if backing.Vault.Id != a.Adapter.DescribeVault().Id {
		return fmt.Errorf("%w: vault=%s", ErrOtherVault, backing.Vault.Id)
	}
	events, err := a.readEvents(ctx, backing)
	if err == nil {
		err = a.reportEvents(ctx, backing, events)
	}
	// An unread event may start another cluster's incarnation, which this ledger's start would fence.
	if isPermanent(err) || backing.FirstIncarnationId != 0 && (err != nil || len(events) == swap.MaxAttestedEvents) {
		return err
	}
	if !backing.IsIncarnationStarted {
		return errors.Join(err, a.startIncarnation(ctx, backing))
	}
	return errors.Join(err, a.signPayouts(ctx, backing.IncarnationId))
}

// startIncarnation casts no vote for a new binding while the vault has an incarnation that the ledger has not applied. That may
// be another cluster's, which the ledger refuses once it is final.
func (a *Attestor) startIncarnation(ctx context.Context, backing *pb.Backing) error {
	if backing.FirstIncarnationId != 0 {
		if latestID, err := a.Adapter.ReadLatestIncarnation(ctx); err != nil || latestID != 0 {
			return err
		}
	}
	return a.Adapter.StartIncarnation(ctx, backing.IncarnationId)
}

// getReportLimit returns the length of the others' shortest report, because two reports must be equal.
func (a *Attestor) getReportLimit(backing *pb.Backing) int {
	limit := uint64(swap.MaxAttestedEvents)
	for _, report := range backing.Attestations {
		if report.Attestor != a.Name {
			limit = min(limit, report.LastSequence-backing.LastEvent.GetSequence())
		}
	}
	return int(limit)
}

func (a *Attestor) readEvents(ctx context.Context, backing *pb.Backing) ([]*pb.ChainEvent, error) {
	ctx, cancel := context.WithTimeout(ctx, scanTimeout)
	defer cancel()
	return a.Adapter.ReadEvents(ctx, backing.LastEvent, a.getReportLimit(backing))
}

func (a *Attestor) reportEvents(ctx context.Context, backing *pb.Backing, events []*pb.ChainEvent) error {
	// The ledger returns a deposit for an unknown name only if its report shows that no lost incarnation has paid anything since.
	if !backing.IsIncarnationStarted && len(events) < a.getReportLimit(backing) {
		events = events[:swap.CountEventsBeforeLastDeposits(events)]
	}
	if len(events) == 0 {
		return nil
	}
	digest := pb.ExtendChainDigest(backing.EventsSha256, events)
	if slices.ContainsFunc(backing.Attestations, func(report *pb.Attestation) bool {
		return report.Attestor == a.Name && bytes.Equal(report.EventsSha256, digest)
	}) {
		return nil
	}
	_, err := a.API.AttestEvents(ctx, &pb.AttestEventsRequest{Ledger: a.Ledger, Events: events})
	return err
}

func (a *Attestor) signPayouts(ctx context.Context, incarnationID uint64) error {
	var payouts []*pb.Payout
	for request := (&pb.ListPayoutsRequest{Ledger: a.Ledger}); ; {
		page, err := a.API.ListPayouts(ctx, request)
		if err != nil {
			return err
		}
		if page.Backing.IncarnationId != incarnationID {
			return nil
		}
		if payouts, request.PageToken = append(payouts, page.Payouts...), page.NextPageToken; request.PageToken == "" {
			break
		}
	}
	if len(payouts) == 0 {
		return nil
	}
	return a.Adapter.SubmitPayouts(ctx, incarnationID, payouts)
}
