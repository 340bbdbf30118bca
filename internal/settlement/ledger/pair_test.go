package ledger_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/journal"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// buildPairLeg locks amount of alice's debts to bob without naming them.
func buildPairLeg(submissionID string, amount int64) *reserveCommand {
	command := withLock(buildLastLeg(submissionID, "", amount))
	command.Leg.Allocations = nil
	return command
}

func formatAllocations(allocations []*pb.Allocation) string {
	var parts []string
	for _, allocation := range allocations {
		parts = append(parts, fmt.Sprint(allocation.ObligationId, ":", allocation.Amount))
	}
	return strings.Join(parts, " ")
}

// expectReserve checks the result of command, with its allocations as formatAllocations gives them.
func (f *fixture) expectReserve(
	command *reserveCommand, state pb.LegState, reason pb.RefusalReason, allocations string,
) {
	f.t.Helper()
	status, actual := f.requireAccepted(command).Legs[0], formatAllocations(f.reportedAllocations)
	if status.State != state || status.Reason != reason || actual != allocations {
		f.t.Fatalf("leg of amount=%d has status={%v} and allocations=%q, expected %s, %s and %q",
			command.Terms.Amount, status, actual, state, reason, allocations)
	}
}

func buildDebtGraphQuery() *pb.LedgerQuery {
	return &pb.LedgerQuery{Kind: &pb.LedgerQuery_OpenState{OpenState: &pb.OpenStateQuery{AsDebtGraph: true}}}
}

// getNettableTotal returns the sum over all pairs of the debt graph.
func (f *fixture) getNettableTotal() (total int64) {
	f.t.Helper()
	var reader journal.Reader
	for reader.Reset(f.executeQuery(buildDebtGraphQuery()).DebtGraph); reader.ReadRecord(); {
		if reader.Kind == journal.KindPair {
			total += reader.DecodePair()
		}
	}
	if err := reader.GetError(); err != nil {
		f.t.Fatalf("read the debt graph: %v", err)
	}
	return total
}

const (
	contention      = pb.RefusalReason_REFUSAL_REASON_CONTENTION
	staleObligation = pb.RefusalReason_REFUSAL_REASON_STALE_OBLIGATION
)

func TestPairLegPaysOldestObligationsFirst(t *testing.T) {
	f := newFundedFixture(t)
	f.depositFunds("alice", 1000)
	first := buildPairLeg("first", 130)
	f.expectReserve(first, pb.LegLocked, 0, "x:100 y:30")
	f.restartLedger()
	f.expectReserve(first, pb.LegLocked, 0, "x:100 y:30")
	f.expectCode(withLock(buildLastLeg("first", "x", 130)), pb.ErrorCode_ERROR_CODE_ID_CONFLICT)
	f.expectReserve(buildPairLeg("contended", 200), pb.LegRefused, contention, "")
	f.expectReserve(buildPairLeg("stale", 201), pb.LegRefused, staleObligation, "")

	f.expectReserve(withWait(buildPairLeg("queued", 110)), pb.LegQueued, 0, "")
	f.restartLedger()
	f.requireAccepted(buildCancel(first))
	f.requireAccepted(buildClaim("queued"))
	paid := f.getSubmission("queued").Swaps[0].Legs[0]
	if actual := formatAllocations(paid.Leg.Allocations); paid.Status.State != pb.LegClaimed || actual != "x:100 y:10" {
		t.Errorf("queued leg has status={%v} and allocations=%q, expected CLAIMED and x:100 y:10", paid.Status, actual)
	}
	f.expectFunds("bob", 110, 0, 0)

	reversed := buildPairLeg("reversed", 1)
	reversed.Leg.Payer, reversed.Leg.Payee = "bob", "alice"
	f.expectReserve(reversed, pb.LegRefused, staleObligation, "")
	unknown := buildPairLeg("unknown", 1)
	unknown.Leg.Payee = "nobody"
	f.expectReserve(unknown, pb.LegRefused, staleObligation, "")
	if payee := f.getSubmission("unknown").Swaps[0].Legs[0].Leg.Payee; payee != "nobody" {
		t.Errorf("refused leg has payee=%q, expected nobody", payee)
	}
}

// TestEndedSwapNeverLocksAgain repeats commands while the tombstone exists, after a restart, and once it has expired.
func TestEndedSwapNeverLocksAgain(t *testing.T) {
	const finderPrefix = swap.FinderPrefix + "a/"
	for _, testCase := range []struct {
		prefix  string
		version uint8
	}{{"client-", 3}, {finderPrefix, 3}, {"client-", machine.NewestVersion}, {finderPrefix, machine.NewestVersion}} {
		f, prefix := newFundedFixtureInVersion(t, testCase.version), testCase.prefix
		claimed := buildPairLeg(prefix+"1", 10)
		cancelled := buildPairLeg(prefix+"2", 10)
		unseen := buildPairLeg(prefix+"3", 10)
		for _, command := range []any{
			claimed, buildClaim(prefix + "1"), cancelled, buildCancel(cancelled), buildCancel(unseen),
		} {
			f.requireAccepted(command)
		}
		for _, step := range []func(){func() {}, f.restartLedger, func() { f.advanceTo(firstTimeoutMS + 2000) }} {
			step()
			f.expectReserve(cancelled, pb.LegRefunded, 0, "")
			f.expectReserve(unseen, pb.LegRefused, contention, "")
			if f.timeMS >= leaseMS && f.version > 3 {
				// From version 4, Apply does not read the journal, so only a query reports the claim.
				f.expectCode(claimed, pb.ErrorCode_ERROR_CODE_INVALID_LEG_STATE)
				f.expectCode(buildClaim(prefix+"1"), pb.ErrorCode_ERROR_CODE_NOT_FOUND)
			} else {
				f.expectReserve(claimed, pb.LegClaimed, 0, "")
				result := f.requireAccepted(buildClaim(prefix + "1"))
				if !result.Duplicate || len(result.Legs) != 1 || result.Legs[0].LegIndex != 1 ||
					result.Legs[0].State != pb.LegClaimed {
					t.Fatalf("repeated claim has result={%v}, expected a duplicate with leg 1 CLAIMED", result)
				}
			}
			f.expectFunds("alice", 90, 0, 0)
			f.expectLeg(prefix+"1", pb.LegClaimed)
		}
	}
}

// allocateByScan is the reference for pair legs. It returns the nettable amount, and the allocations of amount.
func (f *fixture) allocateByScan(amount int64) (nettable int64, allocations []*pb.Allocation) {
	obligations := slices.DeleteFunc(f.getOpenState().Obligations, func(open *pb.Obligation) bool {
		return open.CancelRequested || open.HeldByCreditor || open.Pending+open.Settled == open.Amount
	})
	textBytes := 0
	for index, open := range obligations {
		textBytes += min(len(open.Id)+len(open.Reference)+len(open.CounterpartyId), 125)
		if index >= 64 && (f.version < machine.VersionLargePairLegs || index >= 250 || textBytes > 8000) {
			break
		}
		free := open.Amount - open.Pending - open.Settled
		if part := min(free, amount-nettable); part > 0 {
			allocations = append(allocations, &pb.Allocation{ObligationId: open.Id, Amount: part})
		}
		nettable += free
	}
	return nettable, allocations
}

func TestPairAgreesWithAScanOfItsObligations(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f, postCount := newFixture(t), 0
		draw := func(label string, low, high int) int { return rapid.IntRange(low, high).Draw(t, label) }
		f.version = uint8(draw("version", machine.VersionLargePairLegs-1, machine.VersionLargePairLegs))
		f.depositFunds("alice", 1e9)
		referenceLimit := rapid.SampledFrom([]int{1, 70, 300}).Draw(t, "reference_limit")
		postDebts := func(count int) {
			for range count {
				f.requireAccepted(&pb.PostCommand{
					Debtor: "alice", Id: fmt.Sprint(postCount), Creditor: "bob", Amount: int64(1 + postCount*7%5),
					Reference: strings.Repeat("r", postCount*37%referenceLimit),
				})
				postCount++
			}
		}
		postDebts(rapid.SampledFrom([]int{1, 20, 60, 80, 128, 240, 300}).Draw(t, "initial_count"))
		reserves := []*reserveCommand{buildPairLeg("unused", 1)}
		for step := range 60 {
			id, amount := fmt.Sprint(draw("id", 0, postCount-1)), int64(draw("amount", 1, 6))
			switch submissionID := fmt.Sprint("s", step); draw("kind", 0, 11) {
			case 0:
				postDebts(draw("count", 1, 20))
			case 1:
				f.executeCommand(&pb.AmendCommand{RequestId: submissionID, Debtor: "alice", Id: id, Amount: amount})
			case 2:
				f.executeCommand(&pb.CancelObligationCommand{RequestId: submissionID, Debtor: "alice", Id: id})
			case 3:
				reserves = append(reserves, withLock(buildLastLeg(submissionID, id, amount)))
				f.requireAccepted(reserves[len(reserves)-1])
			case 4:
				f.executeCommand(buildCancel(rapid.SampledFrom(reserves).Draw(t, "cancelled")))
			case 5:
				f.executeCommand(buildClaim(rapid.SampledFrom(reserves).Draw(t, "claimed").Terms.SubmissionId))
			case 6:
				f.restartLedger()
			case 7:
				f.executeCommand(f.buildHold("bob", id, amount > 2))
			case 8:
				f.executeCommand(buildPayment(submissionID, id, amount-1))
			case 9:
				f.version = machine.VersionLargePairLegs
				f.applyEntry()
			default:
				amount = min(f.getNettableTotal(), amount*amount*amount*amount)
				if amount > 0 {
					_, expected := f.allocateByScan(amount)
					reserves = append(reserves, buildPairLeg(submissionID, amount))
					f.expectReserve(reserves[len(reserves)-1], pb.LegLocked, 0, formatAllocations(expected))
				}
			}
			expected, _ := f.allocateByScan(0)
			f.expectNettable(expected)
		}
	})
}

func TestUpgradeRecordsTheGrowthOfFullWindows(t *testing.T) {
	f := newFixture(t)
	f.version = machine.VersionLargePairLegs - 1
	f.depositFunds("alice", 1000)
	for index := range 300 {
		for _, parties := range [][2]string{{"alice", "bob"}, {"bob", "alice"}, {"alice", "carol"}} {
			f.requireAccepted(&pb.PostCommand{Debtor: parties[0], Id: fmt.Sprint(parties[1], index), Creditor: parties[1], Amount: 1})
		}
	}
	f.restartLedger()
	f.expectNettable(3 * swap.MaxAllocations)
	f.expectReserve(buildPairLeg("before", swap.MaxAllocations+1), pb.LegRefused, staleObligation, "")

	f.version = machine.VersionLargePairLegs
	f.applyEntry()
	f.expectNettable(3 * swap.MaxPairAllocations)
	f.requireAccepted(buildPairLeg("after", swap.MaxPairAllocations))
	if count := len(f.reportedAllocations); count != swap.MaxPairAllocations {
		t.Fatalf("the leg has allocation_count=%d, expected %d", count, swap.MaxPairAllocations)
	}
	f.restartLedger()
	f.requireAccepted(buildClaim("after"))
	f.expectFunds("bob", swap.MaxPairAllocations, 0, 0)
	f.expectNettable(2*swap.MaxPairAllocations + 50)
}
