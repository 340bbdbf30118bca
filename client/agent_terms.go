package client

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// agentCycle is what an agent has seen of its two legs in one cycle.
type agentCycle struct {
	incoming, outgoing        *pb.OpenLeg
	secret                    []byte
	lockStarted, claimStarted bool
	isClaimDeferred           bool
	// expiresAtMS is a ledger time after which no lock or claim can succeed.
	expiresAtMS int64
}

// recordLeg keeps the later of two observations; a leg's states only increase.
func (c *agentCycle) recordLeg(participant string, leg *pb.OpenLeg, secret []byte) {
	if leg.Leg.Payer == participant && leg.Status.State >= getLegState(c.outgoing) {
		c.outgoing = leg
	}
	if leg.Leg.Payee == participant && leg.Status.State >= getLegState(c.incoming) {
		c.incoming = leg
	}
	if len(secret) > 0 {
		c.secret = secret
	}
}

func getLegState(leg *pb.OpenLeg) pb.LegState { return leg.GetStatus().GetState() }

func (c *agentCycle) hasEnded() bool {
	return min(getLegState(c.incoming), getLegState(c.outgoing)) > pb.LegState_LEG_STATE_LOCKED
}

func (c *agentCycle) needsLock() bool {
	incomingState := getLegState(c.incoming)
	return !c.lockStarted &&
		getLegState(c.outgoing) == pb.LegState_LEG_STATE_RESERVED && c.outgoing.Status.AwaitsPayer &&
		(incomingState == pb.LegState_LEG_STATE_RESERVED || incomingState == pb.LegState_LEG_STATE_LOCKED)
}

func (c *agentCycle) needsClaim() bool {
	return !c.claimStarted && !c.isClaimDeferred && c.secret != nil &&
		getLegState(c.incoming) == pb.LegState_LEG_STATE_LOCKED
}

// checkTerms verifies that paying outgoing entitles the participant to incoming.
// Equal terms mean one hashlock, one amount and one schedule of timeouts.
func (a *Agent) checkTerms(incoming, outgoing *pb.OpenLeg) error {
	terms := outgoing.Terms
	if !proto.Equal(incoming.Terms, terms) {
		return fmt.Errorf("the incoming leg has terms {%v}, expected the outgoing leg's {%v}", incoming.Terms, terms)
	}
	if expected := (incoming.Status.LegIndex + 1) % uint32(len(terms.Ledgers)); outgoing.Status.LegIndex != expected {
		return fmt.Errorf("the outgoing leg has leg_index=%d, expected %d", outgoing.Status.LegIndex, expected)
	}
	stagger := time.Duration(terms.StaggerMs) * time.Millisecond
	if !terms.RefundGuard && stagger < a.config.MinStagger {
		return fmt.Errorf("stagger=%s without the refund guard, expected at least %s", stagger, a.config.MinStagger)
	}
	if a.config.Approve != nil {
		return a.config.Approve(incoming, outgoing)
	}
	return nil
}
