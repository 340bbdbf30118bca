package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	heldID = "cycle"
	// releaseTimeout is the first timeout plus a few inquiries, and far below the release bound.
	releaseTimeout = 45 * time.Second
)

// loseCommands loses the shard's messages to ledgers that have a command of kind.
func loseCommands(c *Cluster, kind wire.CommandKind, ledgers ...uint32) {
	c.Intercept = func(message *Message) {
		message.IsLost = message.HasCommand(kind) && slices.Contains(ledgers, message.Ledger)
	}
}

// cutLink separates two ledgers in both directions.
func cutLink(c *Cluster, left, right uint32) {
	lefts, rights := []*process{c.GetLedger(left).member.process}, []*process{c.GetLedger(right).member.process}
	c.world.addLinkFault(&linkFault{sources: lefts, destinations: rights, lossPercent: 100})
	c.world.addLinkFault(&linkFault{sources: rights, destinations: lefts, lossPercent: 100})
}

func waitUntilReleased(c *Cluster, ledger uint32) {
	c.t.Helper()
	if c.GetLedger(ledger).GetStatus().LockedLegCount == 0 {
		c.t.Fatalf("ledger=%d has no escrow to release", ledger)
	}
	c.RunUntil("the release of the held escrow", releaseTimeout,
		func() bool { return c.GetLedger(ledger).GetStatus().LockedLegCount == 0 })
}

// requireOutcomeAfterRecovery ends every outage.
func requireOutcomeAfterRecovery(c *Cluster, expected pb.CycleStatus) {
	c.t.Helper()
	c.DeriveCycle(heldID)
	c.Intercept = nil
	for _, ledger := range c.ledgers {
		ledger.IsDown, ledger.IsWatcherPaused = false, false
	}
	c.Shard.Restart()
	c.RequireOutcome(heldID, 10*time.Second, expected)
	c.RunFor(2 * time.Second)
	c.RequireCleanAudit()
}

// claimAllButLedger3 leaves a triangle whose secret only ledger 2 and the dead ledger 1 have. Ledger 2 would
// relay a parallel reveal by itself, so that no inquiry would be needed.
func claimAllButLedger3(t *testing.T, ledgersWithoutClaim ...uint32) *Cluster {
	c := NewCluster(t, "parallel_reveal=false")
	loseCommands(c, wire.CommandClaim, ledgersWithoutClaim...)
	c.GetLedger(3).IsWatcherPaused = true
	c.StartCycle(heldID, 100, NewTriangle()...)
	c.RunUntilLegs(heldID, 2, pb.LegClaimed, 5*time.Second)
	c.Shard.Kill()
	c.GetLedger(1).IsDown, c.GetLedger(3).IsWatcherPaused = true, false
	return c
}

func TestHeldEscrowIsClaimedWithTheSecretOfAThirdLedger(t *testing.T) {
	for name, ledgersWithoutClaim := range map[string][]uint32{"follow-up": {3}, "relay": {2, 3}} {
		t.Run(name, func(t *testing.T) {
			c := claimAllButLedger3(t, ledgersWithoutClaim...)
			c.GetLedger(2).Restart()
			waitUntilReleased(c, 3)
			requireOutcomeAfterRecovery(c, pb.CycleStatus_CYCLE_STATUS_SETTLED)
		})
	}
}

func TestExpiredClaimOfAThirdLedgerRefundsNothing(t *testing.T) {
	c := claimAllButLedger3(t, 3)
	c.RunFor(time.Second)
	c.GetLedger(2).ExpireHistory()
	c.RunFor(releaseTimeout)
	if count := c.GetLedger(3).GetStatus().LockedLegCount; count != 1 {
		t.Fatalf("ledger=3 has locked_leg_count=%d, expected 1", count)
	}
	c.GetLedger(1).IsDown = false
	c.RunUntilLegs(heldID, 3, pb.LegClaimed, 5*time.Second)
}

func TestHeldEscrowIsRefundedOnTheEvidenceOfReachableLedgers(t *testing.T) {
	const refused, refunded = pb.CycleStatus_CYCLE_STATUS_REFUSED, pb.CycleStatus_CYCLE_STATUS_REFUNDED
	// Each function leaves an escrow on ledger 3 that awaits ledger 1.
	testCases := map[string]struct {
		prepare  func(c *Cluster)
		expected pb.CycleStatus
	}{
		"leg that never arrived": {func(c *Cluster) {
			loseCommands(c, wire.CommandReserve, 2)
			c.StartCycle(heldID, 100, NewTriangle()...)
			c.RunUntilLegs(heldID, 2, pb.LegLocked, 2*time.Second)
		}, refused},
		"own leg that was never locked": {func(c *Cluster) {
			hops := []Hop{{"alice", 3}, {"bob", 3}, {"carol", 1}}
			for _, hop := range hops {
				c.WithdrawMandate(hop)
			}
			c.StartCycle(heldID, 100, hops...)
			c.RunUntil("the ordered attempt", 5*time.Second, func() bool {
				return c.GetLedger(3).GetStatus().ReservedLegCount == 2 &&
					c.GetLedger(1).GetStatus().ReservedLegCount == 1
			})
			lock := &pb.LockCommand{Hashlock: c.Shard.GetRecord(heldID).Terms.Hashlock, Payer: "alice"}
			c.executeAccepted(3, &pb.LedgerCommand{Kind: &pb.LedgerCommand_Lock{Lock: lock}})
		}, refused},
		"cancellation on a third ledger": {func(c *Cluster) {
			abortOnLedger(c, 2)
		}, refused},
		"marker that a gateway has copied": {func(c *Cluster) {
			abortOnLedger(c, 1)
			derived := c.DeriveCycle(heldID)
			abandon := &pb.AbandonCommand{
				SubmissionId: heldID, Reason: derived.Reason, FirstTimeoutMs: derived.FirstTimeoutMs,
			}
			c.executeAccepted(2, &pb.LedgerCommand{Kind: &pb.LedgerCommand_Abandon{Abandon: abandon}})
		}, refused},
		"refund on a third ledger": {func(c *Cluster) {
			lockWithoutReveal(c, NewTriangle()...)
			c.GetLedger(3).IsWatcherPaused = true
			c.RunUntilLegs(heldID, 2, pb.LegRefunded, releaseTimeout)
		}, refunded},
		"watermarks of two ledgers together": {func(c *Cluster) {
			lockWithoutReveal(c, Hop{"alice", 3}, Hop{"bob", 2}, Hop{"carol", 4}, Hop{"dave", 1})
			// Of the two ledgers that go down, ledger 3 hears only ledger 4, and ledger 2 only ledger 1.
			c.Intercept = func(message *Message) {
				if message.Caller == machine.RoleSelf && message.Ledger != 0 {
					command := decodeMessage[pb.LedgerRequest](c.world, message.Payload).Commands[0]
					link := [2]uint32{message.Ledger, command.GetRelay().GetSourceLedger()}
					message.IsLost = link == [2]uint32{3, 1} || link == [2]uint32{2, 4}
				}
			}
			c.RunUntilLegs(heldID, 2, pb.LegRefunded, releaseTimeout)
			c.RunFor(time.Second)
			c.GetLedger(4).IsDown = true
		}, refunded},
	}
	for name, testCase := range testCases {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t)
			testCase.prepare(c)
			c.Shard.Kill()
			c.GetLedger(1).IsDown, c.GetLedger(3).IsWatcherPaused = true, false
			waitUntilReleased(c, 3)
			c.RunFor(time.Duration(swap.RefundWaitMS) * time.Millisecond)
			requireOutcomeAfterRecovery(c, testCase.expected)
		})
		t.Run(name+"/outcome from ledger 3 alone", func(t *testing.T) {
			c := NewCluster(t)
			testCase.prepare(c)
			c.Shard.Kill()
			c.GetLedger(1).IsDown, c.GetLedger(3).IsWatcherPaused = true, false
			waitUntilReleased(c, 3)
			c.GetLedger(2).IsDown, c.GetLedger(4).IsDown = true, true
			cycle := c.DeriveCycle(heldID)
			c.RunFor(time.Duration(int64(cycle.HopCount-1)*cycle.StaggerMs+swap.RefundWaitMS) * time.Millisecond)
			if status := c.DeriveCycle(heldID).Status; status != testCase.expected {
				t.Errorf("status=%s, expected %s", status, testCase.expected)
			}
		})
	}
}

// lockWithoutReveal returns with every leg locked and the shard dead.
func lockWithoutReveal(c *Cluster, hops ...Hop) {
	loseCommands(c, wire.CommandClaim, 1, 2, 3, 4)
	c.StartCycle(heldID, 100, hops...)
	c.RunUntilLegs(heldID, len(hops), pb.LegLocked, 5*time.Second)
	c.Shard.Kill()
}

// abortOnLedger aborts a triangle whose leg on ledger 1 lacks funds. Only ledger gets the cancellation.
func abortOnLedger(c *Cluster, ledger uint32) {
	c.Intercept = func(message *Message) {
		message.IsLost = message.HasCommand(wire.CommandCancel) && message.Ledger != ledger
	}
	c.Deposit(100, NewTriangle()[:2]...)
	c.Submit(c.PostCycle(heldID, 100, NewTriangle()...))
	c.RunFor(2 * time.Second)
}

func TestWatcherReachesALedgerThroughOthers(t *testing.T) {
	for name, links := range map[string][][2]uint32{
		"one other":  {{1, 3}},
		"two others": {{1, 3}, {1, 2}, {3, 4}},
	} {
		for _, expected := range []pb.CycleStatus{
			pb.CycleStatus_CYCLE_STATUS_SETTLED, pb.CycleStatus_CYCLE_STATUS_REFUNDED,
		} {
			t.Run(name+"/"+expected.String(), func(t *testing.T) {
				c, hops := NewCluster(t), []Hop{{"alice", 3}, {"bob", 1}}
				if expected == pb.CycleStatus_CYCLE_STATUS_SETTLED {
					loseCommands(c, wire.CommandClaim, 3)
					c.GetLedger(3).IsWatcherPaused = true
					c.StartCycle(heldID, 100, hops...)
					c.RunUntilLegs(heldID, 1, pb.LegClaimed, 5*time.Second)
					c.Shard.Kill()
				} else {
					lockWithoutReveal(c, hops...)
				}
				for _, link := range links {
					cutLink(c, link[0], link[1])
				}
				c.GetLedger(3).IsWatcherPaused = false
				waitUntilReleased(c, 3)
				requireOutcomeAfterRecovery(c, expected)
			})
		}
	}
}

func TestInquiryReachesALedgerThroughAnother(t *testing.T) {
	c := claimAllButLedger3(t, 3)
	cutLink(c, 2, 3)
	waitUntilReleased(c, 3)
	requireOutcomeAfterRecovery(c, pb.CycleStatus_CYCLE_STATUS_SETTLED)
}

// S1 also covers the escrows of an attempt that the shard has lost.
func TestRepetitionDoesNotWaitForTheEscrowsOfItsLostAttempt(t *testing.T) {
	c := NewCluster(t)
	c.Deposit(100, NewTriangle()...)
	submission, rollBack := c.PostCycle(heldID, 100, NewTriangle()...), c.Shard.SaveState()
	loseCommands(c, wire.CommandClaim, 1, 2, 3)
	c.Submit(submission)
	c.RunUntilLegs(heldID, 3, pb.LegLocked, 2*time.Second)
	rollBack()
	c.Shard.Restart()
	c.RunFor(3 * time.Second)
	c.Submit(submission)
	c.RunFor(3 * time.Second)
	if count := c.CountLegs(heldID, pb.LegLocked); count != 3 {
		t.Fatalf("locked_leg_count=%d, expected the 3 of the lost attempt", count)
	}
	if status := c.Shard.GetStatus(); status.InFlightCount+status.CancellingCount != 0 {
		t.Fatalf("the shard has status={%v}, expected no cycle", status)
	}
	c.RunUntil("REFUNDED", releaseTimeout, func() bool {
		return c.DeriveCycle(heldID).GetStatus() == pb.CycleStatus_CYCLE_STATUS_REFUNDED
	})
}

func TestRefundByInquiryProvesTheOutcome(t *testing.T) {
	deriveStatus := func(relayDelay time.Duration) pb.CycleStatus {
		c := NewCluster(t)
		loseCommands(c, wire.CommandClaim, 1, 2)
		c.StartCycle(heldID, 100, Hop{"alice", 2}, Hop{"bob", 1})
		c.RunUntilLegs(heldID, 2, pb.LegLocked, 2*time.Second)
		c.Shard.Kill()
		c.Intercept = func(message *Message) {
			if message.Caller == machine.RoleSelf &&
				decodeMessage[pb.LedgerRequest](c.world, message.Payload).Commands[0].GetRelay() != nil {
				message.CommitAtMS += relayDelay.Milliseconds()
			}
		}
		c.RunUntilLegs(heldID, 2, pb.LegRefunded, releaseTimeout)
		c.Intercept = nil
		// Every relay arrives, and the final timeout plus swap.RefundWaitMS passes.
		c.RunFor(45 * time.Second)
		c.GetLedger(1).IsDown = true
		return c.DeriveCycle(heldID).GetStatus()
	}
	if status := deriveStatus(0); status != refunded {
		t.Fatalf("status=%s after a refund by the guard, expected REFUNDED", status)
	}
	if status := deriveStatus(10 * time.Second); status != refunded {
		t.Errorf("status=%s after a refund by an inquiry, expected REFUNDED", status)
	}
}

func TestRefundByTheShardProvesTheOutcome(t *testing.T) {
	for decision, intercept := range map[string]func(*Message){
		"reveal": func(message *Message) { message.IsLost = message.HasCommand(wire.CommandClaim) },
		"abort":  func(message *Message) { message.IsResponseLost = message.HasCommand(wire.CommandReserve) },
	} {
		t.Run(decision, func(t *testing.T) {
			for _, isReportLost := range []bool{false, true} {
				c := NewCluster(t)
				c.Intercept = intercept
				c.StartCycle(heldID, 100, Hop{"alice", 2}, Hop{"bob", 1})
				c.RunUntilLegs(heldID, 2, pb.LegLocked, 2*time.Second)
				c.RunFor(time.Second)
				c.Shard.Kill()
				requireProvenRefund(c, isReportLost)
			}
		})
	}
}

// requireProvenRefund has the shard cancel the escrow of ledger 2 before that has the lock report of ledger 1.
func requireProvenRefund(c *Cluster, isReportLost bool) {
	c.GetLedger(2).IsWatcherPaused = true
	c.RunUntilLegs(heldID, 1, pb.LegRefunded, releaseTimeout)
	c.Intercept = nil
	c.Shard.Restart()
	c.RunUntilLegs(heldID, 2, pb.LegRefunded, releaseTimeout)
	c.Shard.Kill()
	c.GetLedger(2).IsWatcherPaused = isReportLost
	c.RunFor(45 * time.Second)
	c.GetLedger(1).IsDown = true
	if status := c.DeriveCycle(heldID).GetStatus(); status != refunded {
		c.t.Errorf("status=%s after a refund by the shard with is_report_lost=%t, expected REFUNDED", status, isReportLost)
	}
}
