package driver

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"sync"
	"time"

	"github.com/cervane/cervane/client"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/blackbox/record"
)

// behavior is how one participant without a mandate acts.
type behavior struct {
	name string
	// agentUptime, if not 0, runs the SDK's agent for this long, stops it for as long, and repeats.
	agentUptime time.Duration

	locks     bool
	lockDelay time.Duration
	// claims sends the secret as soon as the outgoing leg reveals it; claimsLate waits for first_timeout.
	claims, claimsLate bool
	// guessesSecret claims the incoming leg before the reveal, with wrong secrets.
	guessesSecret bool
	// withdraws tries to withdraw the whole balance while a part of it is reserved.
	withdraws bool
}

var behaviors = []behavior{
	{name: "agent", agentUptime: 24 * time.Hour},
	{name: "intermittent-agent", agentUptime: 4 * time.Second},
	{name: record.ManualMarker + "absent"},
	{name: record.ManualMarker + "vanishing", locks: true},
	{name: record.ManualMarker + "prompt", locks: true, claims: true},
	{name: record.ManualMarker + "late-lock", locks: true, lockDelay: 2900 * time.Millisecond},
	{name: record.ManualMarker + "late-claim", locks: true, claims: true, claimsLate: true},
	{name: record.ManualMarker + "wrong-secret", locks: true, guessesSecret: true},
	{name: record.ManualMarker + "withdrawing", locks: true, withdraws: true},
}

func (d *Driver) startSelfLockingParticipants() {
	for index, behavior := range behaviors {
		member := d.population.selfLocking[index]
		if behavior.agentUptime > 0 {
			agent := client.NewAgent(member.session.Client, client.AgentConfig{Participant: member.name})
			d.startLoop(behavior.agentUptime, func(ctx context.Context) {
				ctx, cancel := context.WithTimeout(ctx, behavior.agentUptime)
				defer cancel()
				d.recordStreamFailure(ctx, "Agent.Run", agent.Run(ctx))
			})
			continue
		}
		d.actors.Go(func() {
			var reactions sync.WaitGroup
			defer reactions.Wait()
			d.followParticipant(member, func(event *pb.LegEvent) {
				reactions.Go(func() { d.reactToLeg(d.actors.ctx, member, behavior, event) })
			})
		})
	}
}

func (d *Driver) reactToLeg(ctx context.Context, member participant, behavior behavior, event *pb.LegEvent) {
	s, terms, leg, state := member.prober, event.Terms, event.Leg, event.Status.State
	switch isPayer := leg.Payer == member.name; {
	case isPayer && state == pb.LegState_LEG_STATE_RESERVED && behavior.locks:
		if behavior.withdraws && event.PayerBalance > 0 {
			_, err := recordCall(ctx, s, record.Write, s.executeWrite,
				d.newWithdrawal(leg.Ledger, member.name, event.PayerBalance))
			if err == nil {
				probeCall(ctx, d.operator, record.Write, d.operator.executeWrite,
					d.newDeposit(leg.Ledger, member.name, event.PayerBalance))
			}
		}
		if sleepUnlessDone(ctx, behavior.lockDelay) {
			probeCall(ctx, s, record.Call, s.LockLeg, &pb.LockLegRequest{
				Ledger: leg.Ledger, CycleId: hex.EncodeToString(terms.Hashlock), LegIndex: event.Status.LegIndex,
				SubmissionId: terms.SubmissionId,
			})
		}
	case isPayer && state == pb.LegState_LEG_STATE_CLAIMED && behavior.claims:
		if behavior.claimsLate && !sleepUnlessDone(ctx, time.Duration(d.network.FirstTimeoutMs)*time.Millisecond) {
			return
		}
		incomingLedger := terms.Ledgers[(int(event.Status.LegIndex)+len(terms.Ledgers)-1)%len(terms.Ledgers)]
		probeCall(ctx, s, record.Call, s.ClaimLeg,
			&pb.ClaimLegRequest{Ledger: incomingLedger, Secret: event.Secret, SubmissionId: terms.SubmissionId})
	case !isPayer && isOpenLeg(state) && behavior.guessesSecret:
		for _, secret := range [][]byte{terms.Hashlock, make([]byte, sha256.Size)} {
			probeCall(ctx, s, record.WrongSecret, s.ClaimLeg,
				&pb.ClaimLegRequest{Ledger: leg.Ledger, Secret: secret, SubmissionId: terms.SubmissionId})
		}
	case !isPayer && state == pb.LegState_LEG_STATE_RESERVED && behavior.claims:
		// The payee tries to lock its payer's leg.
		probeCall(ctx, s, record.Forbidden, s.LockLeg, &pb.LockLegRequest{
			Ledger: leg.Ledger, CycleId: hex.EncodeToString(terms.Hashlock),
			LegIndex: event.Status.LegIndex, Payer: leg.Payer,
		})
	}
}

func isOpenLeg(state pb.LegState) bool {
	return state == pb.LegState_LEG_STATE_RESERVED || state == pb.LegState_LEG_STATE_LOCKED
}
