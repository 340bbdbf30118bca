package client

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cervane/cervane/internal/api/contract"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// With more than busyCycleCount open cycles, an agent leaves each claim to the coordinator for
	// guardedClaimDelay, so that its calls are mostly locks. The refund guard keeps the leg claimable.
	busyCycleCount    = 256
	guardedClaimDelay = time.Second
)

// AgentConfig describes the participant that an Agent acts for.
type AgentConfig struct {
	Participant string
	// MinStagger is the least stagger that the agent accepts in a cycle without
	// the refund guard: the time that it needs to claim after its payee has.
	MinStagger time.Duration
	// Approve, if set, adds the participant's own conditions to the agent's
	// checks. A cycle for which it returns an error is not locked, and is
	// refused after the cluster's lock_timeout. It must not block.
	Approve func(incoming, outgoing *pb.OpenLeg) error
	// Cursors, from GetCursors of an earlier agent, lets this one learn the
	// secrets that were revealed in between.
	Cursors map[uint32]uint64
	// Logger receives rejected cycles and failed calls. Nil discards them.
	Logger *slog.Logger
}

// Agent locks and claims the legs of a participant that has withdrawn its
// mandate (ConfigureParticipant with self_locking). It locks an outgoing leg
// only after it has seen, on the ledgers, an incoming leg with the same terms,
// and claims the incoming leg when its own payee reveals the secret.
type Agent struct {
	client *Client
	config AgentConfig
	slots  *callSlots

	mutex   sync.Mutex
	cursors map[uint32]uint64
	cycles  map[string]*agentCycle
	// deferredClaims is in order of dueAt.
	deferredClaims []deferredClaim
}

type deferredClaim struct {
	cycleID string
	dueAt   time.Time
}

// NewAgent returns an agent that acts with the client's token.
func NewAgent(client *Client, config AgentConfig) *Agent {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	cursors := map[uint32]uint64{}
	maps.Copy(cursors, config.Cursors)
	return &Agent{
		client: client, config: config, cursors: cursors, cycles: map[string]*agentCycle{},
		slots: newCallSlots(),
	}
}

// GetCursors returns the agent's position in each ledger's event stream.
func (a *Agent) GetCursors() map[uint32]uint64 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return maps.Clone(a.cursors)
}

// Run acts until ctx ends, and then returns ctx's error; it returns earlier on
// an error that is not retryable. A later call resumes where this one stopped.
func (a *Agent) Run(ctx context.Context) error {
	// The stream's handler must never wait for a call, because only later events end the calls to a dead ledger.
	calls, callCtx := errgroup.WithContext(ctx)
	// reconcile takes the due actions of one cycle until none is left.
	reconcile := func(cycleID string) {
		for action := a.startAction(cycleID); action != nil; action = a.startAction(cycleID) {
			action(callCtx)
			if callCtx.Err() != nil {
				return
			}
		}
	}
	loadedLedgers := map[uint32]bool{}
	request := &pb.StreamParticipantEventsRequest{
		Participant: a.config.Participant, AfterCursors: a.GetCursors(), FromTip: true, StartAgeMs: StartAtFirstAnswer,
	}
	calls.Go(func() error {
		return a.client.FollowParticipant(callCtx, request, func(batch *pb.LedgerEventBatch) error {
			for _, cycleID := range a.applyBatch(batch, time.Now()) {
				calls.Go(func() error { reconcile(cycleID); return nil })
			}
			// Legs that opened before the stream's start have no event in it.
			if !loadedLedgers[batch.Ledger] {
				loadedLedgers[batch.Ledger] = true
				calls.Go(func() error { return a.loadOpenLegs(callCtx, batch.Ledger, reconcile) })
			}
			return nil
		})
	})
	return calls.Wait()
}

func (a *Agent) loadOpenLegs(ctx context.Context, ledger uint32, reconcile func(cycleID string)) error {
	var calls sync.WaitGroup
	defer calls.Wait()
	listLegs := func(ctx context.Context, request *pb.ListOpenLegsRequest) (*pb.ListOpenLegsResponse, error) {
		response, err := a.client.ListOpenLegs(ctx, request)
		for ctx.Err() == nil && GetError(err).GetRetryable() {
			err = new(backoff{delay: maxRetryDelay}).waitForRetry(ctx)
			if err == nil {
				response, err = a.client.ListOpenLegs(ctx, request)
			}
		}
		return response, err
	}
	request := &pb.ListOpenLegsRequest{Ledger: ledger, Participant: a.config.Participant, Limit: MaxBatchItems}
	for leg, err := range iterateList(ctx, request, listLegs, (*pb.ListOpenLegsResponse).GetLegs) {
		if err != nil {
			return fmt.Errorf("list the open legs on ledger=%d: %w", ledger, err)
		}
		a.mutex.Lock()
		a.recordLeg(leg, nil)
		a.mutex.Unlock()
		calls.Go(func() { reconcile(leg.CycleId) })
	}
	return nil
}

// applyBatch records a batch's leg events and returns the cycles in which an action is due.
// The stream's progress batches make deferred claims due while there are no events.
func (a *Agent) applyBatch(batch *pb.LedgerEventBatch, now time.Time) (cycleIDs []string) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.cursors[batch.Ledger] = batch.Cursor
	for _, event := range batch.Events {
		if legEvent := event.GetLeg(); legEvent != nil {
			leg := contract.DescribeLeg(legEvent.Terms, legEvent.Leg, legEvent.Status)
			cycle := a.recordLeg(leg, legEvent.Secret)
			if leg.Terms.RefundGuard && len(legEvent.Secret) > 0 && len(a.cycles) > busyCycleCount {
				cycle.isClaimDeferred = true
				a.deferredClaims = append(a.deferredClaims, deferredClaim{leg.CycleId, now.Add(guardedClaimDelay)})
			}
			cycleIDs = append(cycleIDs, leg.CycleId)
		}
	}
	for ; len(a.deferredClaims) > 0 && !a.deferredClaims[0].dueAt.After(now); a.deferredClaims = a.deferredClaims[1:] {
		if cycleID := a.deferredClaims[0].cycleID; a.cycles[cycleID] != nil {
			a.cycles[cycleID].isClaimDeferred = false
			cycleIDs = append(cycleIDs, cycleID)
		}
	}
	if len(batch.Events) == 0 {
		maps.DeleteFunc(a.cycles, func(_ string, cycle *agentCycle) bool { return batch.TimeMs > cycle.expiresAtMS })
	}
	return slices.DeleteFunc(cycleIDs, func(cycleID string) bool {
		cycle := a.cycles[cycleID]
		return cycle == nil || !cycle.needsLock() && !cycle.needsClaim()
	})
}

// recordLeg requires a.mutex.
func (a *Agent) recordLeg(leg *pb.OpenLeg, secret []byte) *agentCycle {
	cycle := a.cycles[leg.CycleId]
	if cycle == nil {
		cycle = &agentCycle{expiresAtMS: swap.GetFinalTimeoutMS(leg.Terms) + swap.ReleaseBoundMS}
		a.cycles[leg.CycleId] = cycle
	}
	cycle.recordLeg(a.config.Participant, leg, secret)
	if cycle.hasEnded() {
		delete(a.cycles, leg.CycleId)
	}
	return cycle
}

// startAction returns the lock or claim that is due in a cycle, or nil.
func (a *Agent) startAction(cycleID string) func(context.Context) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	cycle := a.cycles[cycleID]
	switch {
	case cycle == nil:
		return nil
	case cycle.needsLock():
		cycle.lockStarted = true
		if err := a.checkTerms(cycle.incoming, cycle.outgoing); err != nil {
			a.config.Logger.Warn("cycle rejected", "cycle_id", cycleID, "error", err)
			return nil
		}
		leg := cycle.outgoing
		request := &pb.LockLegRequest{
			Ledger: leg.Leg.Ledger, CycleId: cycleID, LegIndex: leg.Status.LegIndex,
			Payer: a.config.Participant, SubmissionId: leg.Terms.SubmissionId,
		}
		return func(ctx context.Context) {
			err := a.slots.runCall(ctx, legCall{
				ledger: request.Ledger, isLock: true,
				hasLegEnded: func() bool {
					incoming, outgoing := a.getLegStates(cycle)
					return max(incoming, outgoing) > pb.LegLocked
				},
				send: func(ctx context.Context) error {
					_, err := a.client.LockLeg(ctx, request)
					return err
				},
			})
			a.finishAction(ctx, "lock", cycleID, &cycle.lockStarted, err)
		}
	case cycle.needsClaim():
		cycle.claimStarted = true
		leg := cycle.incoming
		request := &pb.ClaimLegRequest{
			Ledger: leg.Leg.Ledger, Secret: cycle.secret, SubmissionId: leg.Terms.SubmissionId,
		}
		return func(ctx context.Context) {
			err := a.slots.runCall(ctx, legCall{
				ledger: request.Ledger,
				hasLegEnded: func() bool {
					incoming, _ := a.getLegStates(cycle)
					return incoming > pb.LegLocked
				},
				send: func(ctx context.Context) error {
					_, err := a.client.ClaimLeg(ctx, request)
					return err
				},
			})
			a.finishAction(ctx, "claim", cycleID, &cycle.claimStarted, err)
		}
	}
	return nil
}

func (a *Agent) getLegStates(cycle *agentCycle) (incoming, outgoing pb.LegState) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return getLegState(cycle.incoming), getLegState(cycle.outgoing)
}

// finishAction clears started if the call got no final answer, so that it is made again.
func (a *Agent) finishAction(ctx context.Context, action, cycleID string, started *bool, err error) {
	if err == nil || errors.Is(err, errLegEnded) {
		return
	}
	if ctx.Err() == nil {
		a.config.Logger.Warn(action+" failed", "cycle_id", cycleID, "error", err)
	}
	if GetError(err).Retryable {
		_ = new(backoff{delay: maxRetryDelay}).waitForRetry(ctx)
		a.mutex.Lock()
		*started = false
		a.mutex.Unlock()
	}
}
