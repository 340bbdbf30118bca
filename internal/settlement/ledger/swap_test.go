package ledger_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	queued   = pb.LegState_LEG_STATE_QUEUED
	reserved = pb.LegState_LEG_STATE_RESERVED
	locked   = pb.LegState_LEG_STATE_LOCKED
	claimed  = pb.LegState_LEG_STATE_CLAIMED
	refunded = pb.LegState_LEG_STATE_REFUNDED
	released = pb.LegState_LEG_STATE_RELEASED
	refused  = pb.LegState_LEG_STATE_REFUSED
)

func TestReserveLockClaimMovesFundsOnce(t *testing.T) {
	f := newFundedFixture(t)
	reserve := buildLastLeg("s", "x", 60)
	lock := &pb.LockCommand{Hashlock: reserve.Terms.Hashlock, LegIndex: 1, SubmissionId: "s"}
	f.requireAccepted(reserve)
	f.expectFunds("alice", 100, 60, 0)
	f.expectCode(&pb.TransferCommand{RequestId: "w", Payer: "alice", Payee: swap.Issuer, Amount: 41},
		pb.ErrorCode_ERROR_CODE_INSUFFICIENT_FUNDS)
	f.expectCode(buildClaim("s"), pb.ErrorCode_ERROR_CODE_INVALID_LEG_STATE)
	f.requireAccepted(lock)
	f.expectFunds("alice", 40, 0, 60)
	f.requireAccepted(buildClaim("s"))
	for _, repeated := range []any{reserve, lock, buildClaim("s")} {
		if result := f.requireAccepted(repeated); !result.Duplicate || result.Legs[0].State != claimed {
			t.Errorf("repeated %T has result={%v}, expected a claimed duplicate", repeated, result)
		}
	}
	f.expectCode(buildCancel(reserve), pb.ErrorCode_ERROR_CODE_INVALID_LEG_STATE)
	f.expectFunds("alice", 40, 0, 0)
	f.expectFunds("bob", 60, 0, 0)
}

func TestReserveNamesItsRefusal(t *testing.T) {
	configure := func(command *pb.ConfigureAccountCommand) any { command.RequestId = "r"; return command }
	testCases := []struct {
		preparation any
		expected    pb.RefusalReason
	}{
		{
			&pb.TransferCommand{RequestId: "r", Payer: "alice", Payee: "bob", Amount: 41},
			pb.RefusalReason_REFUSAL_REASON_STALE_BALANCE,
		},
		{
			&pb.AmendCommand{RequestId: "r", Debtor: "alice", Id: "x", Amount: 59},
			pb.RefusalReason_REFUSAL_REASON_STALE_OBLIGATION,
		},
		{
			&pb.CancelObligationCommand{RequestId: "r", Debtor: "alice", Id: "x"},
			pb.RefusalReason_REFUSAL_REASON_STALE_OBLIGATION,
		},
		{buildLastLeg("other", "y", 41), pb.RefusalReason_REFUSAL_REASON_CONTENTION},
		{&pb.SetPausedCommand{RequestId: "r", Paused: true}, pb.RefusalReason_REFUSAL_REASON_LEDGER_PAUSED},
		{
			configure(&pb.ConfigureAccountCommand{Participant: "bob", Suspended: proto.Bool(true)}),
			pb.RefusalReason_REFUSAL_REASON_PARTICIPANT_SUSPENDED,
		},
		{
			configure(&pb.ConfigureAccountCommand{Participant: "alice", EscrowCap: proto.Int64(59)}),
			pb.RefusalReason_REFUSAL_REASON_ESCROW_CAP,
		},
		{&pb.AbandonCommand{SubmissionId: "s"}, pb.RefusalReason_REFUSAL_REASON_COORDINATOR_UNAVAILABLE},
		{buildCancel(buildLastLeg("s", "x", 60)), pb.RefusalReason_REFUSAL_REASON_CONTENTION},
	}
	for _, testCase := range testCases {
		f := newFundedFixture(t)
		f.requireAccepted(testCase.preparation)
		f.restartLedger()
		status := f.requireAccepted(buildLastLeg("s", "x", 60)).Legs[0]
		if status.State != refused || status.Reason != testCase.expected {
			t.Errorf("after %T the leg has status={%v}, expected reason=%s",
				testCase.preparation, status, testCase.expected)
		}
	}
}

func TestQueueGrantsInArrivalOrder(t *testing.T) {
	f := newFundedFixture(t)
	holder := buildLastLeg("holder", "x", 70)
	f.requireAccepted(holder)
	f.requireAccepted(withWait(buildLastLeg("large", "y", 80)))
	f.requireAccepted(withWait(buildLastLeg("small", "x", 25)))
	f.expectLeg("small", queued)
	f.restartLedger()
	f.requireAccepted(buildCancel(holder))
	f.expectLeg("large", reserved)
	f.expectLeg("small", queued)
	f.advanceTo(startMS + 5_000)
	f.expectLeg("small", refused)
	f.advanceTo(leaseMS - 1)
	f.expectLeg("large", reserved)
	f.advanceTo(leaseMS)
	f.expectLeg("large", released)
	f.expectFunds("alice", 100, 0, 0)
}

func TestQueuedLegIsRefusedWhenItsFundsAreSpent(t *testing.T) {
	f := newFundedFixture(t)
	f.requireAccepted(withLock(buildLastLeg("holder", "x", 70)))
	f.requireAccepted(withWait(buildLastLeg("waiter", "y", 80)))
	f.requireAccepted(buildClaim("holder"))
	if reason := f.expectLeg("waiter", refused).Reason; reason != pb.RefusalReason_REFUSAL_REASON_STALE_BALANCE {
		t.Errorf("reason=%s, expected STALE_BALANCE", reason)
	}
}

func TestOnlyThePayerLocksWithoutMandate(t *testing.T) {
	f := newFundedFixture(t)
	f.requireAccepted(&pb.ConfigureAccountCommand{RequestId: "r", Participant: "alice", SelfLocking: proto.Bool(true)})
	reserve := withLock(buildLastLeg("s", "x", 60))
	if status := f.requireAccepted(reserve).Legs[0]; !status.AwaitsPayer {
		t.Fatalf("status={%v}, expected awaits_payer", status)
	}
	lock := &pb.LockCommand{Hashlock: reserve.Terms.Hashlock, LegIndex: 1, Payer: "bob"}
	f.expectCode(lock, pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED)
	f.executeAs(machine.RoleGateway, lock)
	f.expectLeg("s", reserved)
	lock.Payer = "alice"
	f.executeAs(machine.RoleGateway, lock)
	f.expectLeg("s", locked)
}

func TestTimeoutIsStrict(t *testing.T) {
	for offsetMS, expected := range map[int64]pb.LegState{-1: claimed, 0: refunded, 1: refunded} {
		f := newFundedFixture(t)
		reserve := withLock(buildLastLeg("s", "x", 60))
		reserve.Terms.RefundGuard = false
		f.requireAccepted(reserve)
		f.timeMS = firstTimeoutMS + offsetMS
		f.executeCommand(buildClaim("s"))
		status := f.expectLeg("s", expected)
		if expected == refunded && status.ReleasedAtMs != firstTimeoutMS+offsetMS {
			t.Errorf("released_at_ms=%d, expected the commit time %d", status.ReleasedAtMs, firstTimeoutMS+offsetMS)
		}
	}
}

func TestRejectedClaimDoesNotLeakItsSecret(t *testing.T) {
	f := newFundedFixture(t)
	f.requireAccepted(withLock(buildReserve(buildTerms("s", 60, 1, 2), 0, "alice", "bob", "x")))
	f.timeMS = firstTimeoutMS
	claim := buildClaim("s")
	claim.NotAfterMs = firstTimeoutMS
	output := pb.Encode(f.expectCode(claim, pb.ErrorCode_ERROR_CODE_EXPIRED))
	f.advanceTo(firstTimeoutMS + 1)
	output = append(output, f.takeSnapshot()...)
	for stream := range machine.StreamCount {
		if err := f.history.GetReader().ReadRecords(stream, 0, func(_ uint64, record []byte) bool {
			output = append(output, record...)
			return true
		}); err != nil {
			t.Fatal(err)
		}
	}
	if bytes.Contains(output, claim.Secret) {
		t.Error("the secret is in the result, the snapshot or a stream")
	}
}

func TestGuardHoldsEscrowUntilTheSourceIsHeard(t *testing.T) {
	testCases := map[string]struct {
		reveals  []byte
		expected pb.LegState
	}{
		"no reveal":             {nil, refunded},
		"reveal in time":        {encodeReveal("s", firstTimeoutMS-1), claimed},
		"reveal at the timeout": {encodeReveal("s", firstTimeoutMS), refunded},
	}
	for name, testCase := range testCases {
		t.Run(name, func(t *testing.T) {
			f := newFundedFixture(t)
			f.requireAccepted(withLock(buildLastLeg("s", "x", 60)))
			f.requireAccepted(&pb.RelayCommand{SourceLedger: 2, ToMs: firstTimeoutMS - 1})
			f.advanceTo(firstTimeoutMS + staggerMS + swap.ReleaseBoundMS)
			f.restartLedger()
			if awaited := f.expectLeg("s", locked).AwaitedLedgers; !slices.Equal(awaited, []uint32{2}) {
				t.Errorf("awaited_ledgers=%v, expected [2]", awaited)
			}
			f.requireAccepted(&pb.RelayCommand{
				SourceLedger: 2, FromMs: firstTimeoutMS - 1, ToMs: firstTimeoutMS + 1, Reveals: testCase.reveals,
			})
			f.expectLeg("s", testCase.expected)
			if count := f.ledger.GetStatus().OverdueLegCount; count != 0 {
				t.Errorf("overdue_leg_count=%d, expected 0", count)
			}
		})
	}
}

func TestRevealIsKeptUntilAcknowledged(t *testing.T) {
	f := newFundedFixture(t)
	countReveals := func(destination uint32) int {
		query := &pb.RevealsQuery{DestinationLedger: destination}
		relay := f.executeQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Reveals{Reveals: query}}).Relay
		reveals, err := wire.DecodeReveals(nil, relay.Reveals)
		if err != nil {
			t.Fatal(err)
		}
		return len(reveals)
	}
	f.requireAccepted(withLock(buildLastLeg("s", "x", 60)))
	f.requireAccepted(buildClaim("s"))
	atSameTime := countReveals(2)
	f.advanceTo(startMS + 1)
	f.requireAccepted(&pb.RelayCommand{SourceLedger: 2, ToMs: 1, AcknowledgedMs: startMS})
	f.restartLedger()
	unacknowledged, unrelated := countReveals(2), countReveals(3)
	f.requireAccepted(&pb.RelayCommand{SourceLedger: 2, ToMs: 2, AcknowledgedMs: startMS + 1})
	actual := []int{atSameTime, unacknowledged, unrelated, countReveals(2)}
	if !slices.Equal(actual, []int{0, 1, 0, 0}) {
		t.Errorf("reveal counts=%v, expected [0 1 0 0]", actual)
	}
}

func TestRefusalMarkerNeverContradictsAnEarlierOutcome(t *testing.T) {
	f := newFundedFixture(t)
	reserve := withLock(buildLastLeg("s", "x", 60))
	f.requireAccepted(reserve)
	f.advanceTo(firstTimeoutMS)
	for _, command := range []any{&pb.AbandonCommand{SubmissionId: "s"}, buildCancel(reserve)} {
		if marker := f.requireAccepted(command).Refusal; marker != pb.RefusalReason_REFUSAL_REASON_UNSPECIFIED {
			t.Errorf("%T set refusal=%s, expected none", command, marker)
		}
	}
}

// lockChain locks the legs payers[i] -> payers[i+1] that lie on ledger 1, with set-off where it applies.
func lockChain(f *fixture, terms *pb.SwapTerms, payers ...string) {
	for index, ledger := range terms.Ledgers {
		if ledger != 1 {
			continue
		}
		payer, payee := payers[index], payers[(index+1)%len(payers)]
		f.requireAccepted(&pb.PostCommand{Debtor: payer, Id: "chain", Creditor: payee, Amount: terms.Amount})
		reserve := withLock(buildReserve(terms, uint32(index), payer, payee, "chain"))
		reserve.Leg.SetOff = terms.Ledgers[(index+len(payers)-1)%len(payers)] == 1
		f.requireAccepted(reserve)
	}
}

func TestSetOffRunIsClaimedWithItsFundingLeg(t *testing.T) {
	f := newFundedFixture(t)
	terms := buildTerms("s", 60, 1, 1, 2)
	lockChain(f, terms, "alice", "bob", "carol")
	f.advanceTo(swap.GetLegTimeoutMS(terms, 1))
	f.requireAccepted(buildClaim("s"))
	f.expectFunds("alice", 40, 0, 0)
	f.expectFunds("bob", 0, 0, 0)
	f.expectFunds("carol", 60, 0, 0)
	if settled := f.getObligation("bob", "chain").Settled; settled != 60 {
		t.Errorf("set-off obligation has settled=%d, expected 60", settled)
	}
}

func TestRingOnOneLedgerNeedsNoCash(t *testing.T) {
	for claimMS, expectedCount := range map[int64]uint64{firstTimeoutMS - 1: 3, firstTimeoutMS: 0} {
		f := newFixture(t)
		lockChain(f, buildTerms("s", 60, 1, 1, 1), "alice", "bob", "carol")
		f.timeMS = claimMS
		f.executeCommand(buildClaim("s"))
		if count := f.ledger.GetStatus().DischargedObligationCount; count != expectedCount {
			t.Errorf("claim at time_ms=%d discharged %d obligations, expected %d", claimMS, count, expectedCount)
		}
		f.expectFunds("alice", 0, 0, 0)
	}
}

// A short ID is stored in its swap's record, as is the leg that arrives first.
func TestSwapKeepsAnyIDAndAnyOrderOfLegs(t *testing.T) {
	for _, idLength := range []int{1, 33, 34, 128} {
		for _, order := range [][]uint32{{0, 1, 2}, {1, 0, 2}, {2, 1, 0}, {1, 2, 0}} {
			f, id := newFundedFixture(t), strings.Repeat("s", idLength)
			for _, legIndex := range order {
				f.requireAccepted(withLock(buildReserve(buildTerms(id, 10, 1, 1, 1, 2), legIndex, "alice", "bob", "x")))
			}
			expectLegs := func(expected pb.LegState) {
				t.Helper()
				record := f.getSubmission(id)
				if record.SubmissionId != id || len(record.Swaps) != 1 || len(record.Swaps[0].Legs) != len(order) {
					t.Fatalf("order=%v gave record={%v}, expected one swap of submission_id=%q", order, record, id)
				}
				for position, leg := range record.Swaps[0].Legs {
					if leg.Status.LegIndex != uint32(position) || leg.Status.State != expected {
						t.Fatalf("order=%v gave legs[%d]={%v}, expected %s", order, position, leg.Status, expected)
					}
				}
			}
			expectLegs(pb.LegLocked)
			f.requireAccepted(buildClaim(id))
			expectLegs(pb.LegClaimed)
			f.expectFunds("bob", 30, 0, 0)
		}
	}
}
