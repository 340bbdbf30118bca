package ledger_test

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/journal"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func (f *fixture) buildHold(party, id string, isHeld bool) *pb.HoldObligationCommand {
	return &pb.HoldObligationCommand{RequestId: f.newRequestID(), Debtor: "alice", Id: id, Party: party, Held: isHeld}
}

// sumNettableChanges returns the nettable total as a reader of the journal has it.
func (f *fixture) sumNettableChanges() (total int64) {
	f.t.Helper()
	var reader journal.Reader
	var change journal.ObligationChange
	var leg journal.Leg
	err := f.history.GetReader().ReadRecords(machine.StreamEvents, 0, func(_ uint64, batch []byte) bool {
		for reader.Reset(batch); reader.ReadRecord(); {
			switch reader.Kind {
			case journal.KindObligation:
				reader.DecodeObligation(&change)
				total += change.NettableChange
			case journal.KindLeg:
				reader.DecodeLeg(&leg)
				total += leg.NettableChange
			default:
			}
		}
		return true
	})
	if err != nil {
		f.t.Fatalf("read the journal: %v", err)
	}
	return total
}

// expectNettable checks the ledger's state and its journal.
func (f *fixture) expectNettable(expected int64) {
	f.t.Helper()
	inState, inJournal := f.getNettableTotal(), f.sumNettableChanges()
	if inState != expected || inJournal != expected {
		f.t.Fatalf("nettable total is %d in the state and %d in the journal, expected %d", inState, inJournal, expected)
	}
}

func TestHeldObligationIsSkippedUntilBothPartiesRelease(t *testing.T) {
	f := newFundedFixture(t)
	f.requireAccepted(buildPairLeg("before", 10))
	f.requireAccepted(f.buildHold("bob", "x", true))
	f.expectReserve(buildPairLeg("skips", 10), pb.LegLocked, 0, "y:10")
	f.expectReserve(buildLastLeg("names", "x", 10), pb.LegRefused, staleObligation, "")
	f.requireAccepted(buildClaim("before"))
	f.requireAccepted(buildPayment("pay", "x", 5))

	// The debtor cannot release the creditor's hold.
	f.requireAccepted(f.buildHold("alice", "x", false))
	f.expectNettable(90)
	f.requireAccepted(f.buildHold("alice", "x", true))
	f.restartLedger()
	released := f.requireAccepted(f.buildHold("bob", "x", false)).Obligation
	events := f.listParticipantEvents("bob")
	event := events[len(events)-1].GetObligation()
	if !released.HeldByDebtor || released.HeldByCreditor || released.Settled != 15 ||
		event.GetAction() != pb.ObligationAction_OBLIGATION_ACTION_RELEASED ||
		!proto.Equal(event.Obligation, released) {
		t.Errorf("obligation={%v} and event={%v}, expected the debtor's hold alone and settled=15 in both",
			released, event)
	}
	f.expectNettable(90)
	f.requireAccepted(f.buildHold("alice", "x", false))
	f.expectReserve(buildPairLeg("after", 10), pb.LegLocked, 0, "x:10")
	f.expectNettable(165)
}

func TestThirdPartyCannotHoldOrDetectAnObligation(t *testing.T) {
	f := newFundedFixture(t)
	f.requireAccepted(buildPayment("pay", "y", 0))
	for _, id := range []string{"x", "y", "unknown"} {
		f.expectCode(f.buildHold("carol", id, true), pb.ErrorCode_ERROR_CODE_NOT_FOUND)
	}
	f.expectCode(f.buildHold("bob", "y", true), pb.ErrorCode_ERROR_CODE_OBLIGATION_CLOSED)
	f.expectNettable(100)
}

func TestObligationBecomesEligibleAtItsValueDate(t *testing.T) {
	const localStartMS = swap.DayMS - 9*3_600_000
	f := newFixture(t)
	for _, post := range []*pb.PostCommand{
		{Id: "utc", Amount: 1, ValueDate: 1},
		{Id: "local", Amount: 2, ValueDate: 1, DueAtMs: localStartMS},
		{Id: "cancelled", Amount: 4, ValueDate: 1},
		{Id: "held", Amount: 8, ValueDate: 1},
		{Id: "later", Amount: 16, ValueDate: 2},
	} {
		post.Debtor, post.Creditor = "alice", "bob"
		f.requireAccepted(post)
	}
	f.requireAccepted(&pb.CancelObligationCommand{RequestId: "cancel", Debtor: "alice", Id: "cancelled"})
	f.requireAccepted(&pb.PostCommand{
		Debtor: "alice", Id: "reuses the slot", Creditor: "bob", Amount: 32, ValueDate: 3,
	})
	f.requireAccepted(f.buildHold("bob", "held", true))
	f.expectReserve(buildLastLeg("early", "utc", 1), pb.LegRefused, staleObligation, "")
	for _, step := range []struct{ timeMS, expectedNettable int64 }{
		{localStartMS - 1, 0}, {localStartMS, 2}, {swap.DayMS - 1, 2}, {swap.DayMS, 3}, {2 * swap.DayMS, 19},
	} {
		f.advanceTo(step.timeMS)
		if step.timeMS == swap.DayMS {
			f.restartLedger()
		}
		f.expectNettable(step.expectedNettable)
	}
	f.requireAccepted(f.buildHold("bob", "held", false))
	f.requireAccepted(&pb.PostCommand{Debtor: "alice", Id: "overdue", Creditor: "bob", Amount: 64, ValueDate: 1})
	f.expectNettable(91)
}

func TestManyObligationsFallDueOverSeveralEntriesOfVersion6(t *testing.T) {
	const count = 30_000
	f, posts := newFixture(t), make([]any, count)
	f.version = machine.VersionDeferredDebts - 1
	for index := range posts {
		posts[index] = &pb.PostCommand{
			Debtor:    "alice",
			Id:        fmt.Sprint(index),
			Creditor:  fmt.Sprint(index),
			Amount:    1,
			ValueDate: 1,
		}
	}
	f.applyEntry(buildRequest(posts))
	f.advanceTo(swap.DayMS)
	f.expectNettable(20_000)
	f.restartLedger()
	f.applyEntry()
	f.expectNettable(count)
}

func TestAttributesBelongToAnObligationsIdentity(t *testing.T) {
	f := newFundedFixture(t)
	post := &pb.PostCommand{
		Debtor: "alice", Id: "z", Creditor: "bob", Amount: 5, ValueDate: 20_000, CounterpartyId: "B-7",
		Reference: strings.Repeat("ü", wire.MaxReferenceBytes/2),
	}
	changePost := func(change func(*pb.PostCommand)) *pb.PostCommand {
		changed := proto.CloneOf(post)
		change(changed)
		return changed
	}
	for _, change := range []func(*pb.PostCommand){
		func(p *pb.PostCommand) { p.Reference += "a" },
		func(p *pb.PostCommand) { p.Reference = "a\nb" },
		func(p *pb.PostCommand) { p.CounterpartyId = "\xff" },
		func(p *pb.PostCommand) { p.ValueDate = swap.MaxDate + 1 },
		func(p *pb.PostCommand) { p.DueAtMs = 1 },
	} {
		f.expectCode(changePost(change), pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT)
	}
	f.requireAccepted(post)
	for _, step := range []func(){f.restartLedger, func() { f.requireAccepted(buildPayment("pay", "z", 0)) }} {
		step()
		stored := f.getObligation("alice", "z")
		if stored.ValueDate != "2024-10-04" || stored.DueAtMs != 20_000*swap.DayMS ||
			stored.Reference != post.Reference ||
			stored.CounterpartyId != "B-7" {
			t.Errorf("obligation={%v}, expected the attributes of {%v}", stored, post)
		}
		f.expectDuplicate(changePost(func(p *pb.PostCommand) { p.DueAtMs = stored.DueAtMs + 1 }), 0)
		f.expectCode(changePost(func(p *pb.PostCommand) { p.ValueDate++ }), pb.ErrorCode_ERROR_CODE_ID_CONFLICT)
		f.expectCode(changePost(func(p *pb.PostCommand) { p.Reference = "" }), pb.ErrorCode_ERROR_CODE_ID_CONFLICT)
		f.expectCode(changePost(func(p *pb.PostCommand) { p.CounterpartyId = "B-8" }),
			pb.ErrorCode_ERROR_CODE_ID_CONFLICT)
	}
}

func TestDebtorCannotWriteOffADebtThatItsCreditorHolds(t *testing.T) {
	f := newFundedFixture(t)
	buildAmendment := func(amount int64, operator string) *pb.AmendCommand {
		return &pb.AmendCommand{
			RequestId: f.newRequestID(), Debtor: "alice", Id: "x", Amount: amount, Operator: operator,
		}
	}
	buildCancellation := func(id, operator string) *pb.CancelObligationCommand {
		return &pb.CancelObligationCommand{RequestId: f.newRequestID(), Debtor: "alice", Id: id, Operator: operator}
	}
	f.requireAccepted(f.buildHold("bob", "x", true))
	f.expectCode(buildAmendment(99, ""), pb.ErrorCode_ERROR_CODE_DISPUTED)
	f.expectCode(buildCancellation("x", ""), pb.ErrorCode_ERROR_CODE_DISPUTED)
	if actual := f.getObligation("alice", "x"); actual.Amount != 100 || actual.CancelRequested {
		t.Fatalf("obligation={%v}, expected amount=100 and no cancellation", actual)
	}
	f.requireAccepted(buildAmendment(120, ""))
	f.requireAccepted(buildPayment("pay", "x", 5))
	f.requireAccepted(buildAmendment(50, "operator"))
	f.requireAccepted(buildCancellation("x", "operator"))

	// The debtor's own hold restricts nothing.
	f.requireAccepted(f.buildHold("alice", "y", true))
	f.requireAccepted(buildCancellation("y", ""))
}
