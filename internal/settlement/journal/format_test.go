package journal

import (
	"crypto/sha256"
	"fmt"
	"reflect"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const testTimeMS = 1_800_000_000_000

func newTestNames(count int) (names NameTable) {
	for number := range count {
		names.AddName(fmt.Sprint("firm-", number))
	}
	return names
}

var (
	amountGenerator = rapid.OneOf(rapid.Int64Range(0, 3), rapid.Int64Range(0, swap.MaxAmount/64))
	idGenerator     = rapid.OneOf(rapid.StringMatching(`[a/]{0,2}[0-9]{1,22}`), rapid.StringMatching(`[a-z0-9]{1,128}`))
)

func drawObligation(t *rapid.T, isComplete bool) Obligation {
	o := Obligation{
		ID: idGenerator.Draw(t, "id"), Pending: amountGenerator.Draw(t, "pending"),
		Settled: amountGenerator.Draw(t, "settled"), IsClosed: rapid.Bool().Draw(t, "is_closed"),
	}
	o.Amount = o.Pending + o.Settled + amountGenerator.Draw(t, "free")
	if o.IsClosed {
		o.PreviousPaymentCursor = rapid.Uint64Max(1<<48).Draw(t, "previous_payment")
	} else if !isComplete {
		return o
	}
	o.Sequence, o.PostedAtMS = rapid.Uint64Max(1<<50).Draw(t, "sequence"), rapid.Int64Range(0, testTimeMS).Draw(t, "at")
	o.PostedAmount = o.Amount
	if rapid.Bool().Draw(t, "has_extra") {
		o.PostedAmount, o.Cancelled = amountGenerator.Draw(t, "posted"), amountGenerator.Draw(t, "cancelled")
		o.CancelRequested, o.IsHeldByDebtor = rapid.Bool().Draw(t, "cancel"), rapid.Bool().Draw(t, "debtor_hold")
		o.IsHeldByCreditor, o.ValueDate = rapid.Bool().Draw(t, "creditor_hold"), rapid.Uint32().Draw(t, "value_date")
		o.DueAtMS = amountGenerator.Draw(t, "due_at_ms")
		o.Reference, o.CounterpartyID = rapid.String().Draw(t, "reference"), rapid.String().Draw(t, "counterparty_id")
	}
	return o
}

func drawLeg(t *rapid.T) *Leg {
	leg := &Leg{
		Payer: rapid.Uint32Max(299).Draw(t, "payer"), Payee: rapid.Uint32Max(299).Draw(t, "payee"),
		State:         pb.LegState(rapid.IntRange(2, 6).Draw(t, "state")),
		PreviousState: pb.LegState(rapid.IntRange(0, 3).Draw(t, "previous_state")),
		Cause:         pb.ReleaseCause(rapid.IntRange(0, 4).Draw(t, "cause")),
		Reason:        pb.RefusalReason(rapid.IntRange(0, 12).Draw(t, "reason")),
		LegIndex:      rapid.Uint8Max(7).Draw(t, "leg_index"), SetOff: rapid.Bool().Draw(t, "set_off"),
		AwaitsPayer: rapid.Bool().Draw(t, "awaits_payer"), IsCredited: rapid.Bool().Draw(t, "is_credited"),
		LockedAtMS:     rapid.SampledFrom([]int64{0, testTimeMS - 500, testTimeMS}).Draw(t, "locked_at"),
		AwaitedLedgers: wire.LedgerSet(rapid.Uint64().Draw(t, "awaited")),
		PayerBalance:   amountGenerator.Draw(t, "payer_balance"), PayerReserved: amountGenerator.Draw(t, "reserved"),
		PayeeBalance: amountGenerator.Draw(t, "payee_balance"),
		Terms: wire.Terms{
			SubmissionID:   idGenerator.Draw(t, "submission_id"),
			HopCount:       rapid.Uint8Range(2, 8).Draw(t, "hop_count"),
			FirstTimeoutMS: rapid.Int64Range(1, 2*testTimeMS).Draw(t, "first_timeout"),
			LeaseUntilMS: rapid.Int64Range(1, testTimeMS).
				Draw(t, "lease"),
			StaggerMS:    amountGenerator.Draw(t, "stagger"),
			BusinessDate: rapid.Uint32Max(2).Draw(t, "date"),
			Attempt:      rapid.Uint8().Draw(t, "attempt"),
			RefundGuard:  rapid.Bool().Draw(t, "guard"),
		},
	}
	for index := range leg.Terms.HopCount {
		leg.Terms.Ledgers[index] = rapid.Uint8Range(1, 64).Draw(t, "ledger")
	}
	for range rapid.IntRange(1, 64).Draw(t, "allocation_count") {
		allocation := Allocation{Amount: amountGenerator.Draw(t, "amount"), Obligation: drawObligation(t, false)}
		leg.Allocations, leg.Terms.Amount = append(leg.Allocations, allocation), leg.Terms.Amount+allocation.Amount
	}
	secret := wire.Hash{rapid.Byte().Draw(t, "secret")}
	leg.Terms.Hashlock = sha256.Sum256(secret[:])
	if leg.State == pb.LegClaimed {
		leg.Secret = secret
	} else {
		leg.NettableChange = rapid.Int64Range(-swap.MaxAmount, swap.MaxAmount).Draw(t, "nettable_change")
	}
	return leg
}

func buildExpectedEvent(leg *Leg, names *NameTable) *pb.LedgerEvent {
	event := &pb.LegEvent{
		Terms: leg.Terms.BuildMessage(), PreviousState: leg.PreviousState, Cause: leg.Cause,
		Leg: &pb.Leg{Ledger: 3, Payer: names.GetName(leg.Payer), Payee: names.GetName(leg.Payee), SetOff: leg.SetOff},
		Status: &pb.LegStatus{
			LegIndex: uint32(leg.LegIndex), State: leg.State, Reason: leg.Reason, AwaitsPayer: leg.AwaitsPayer,
			LockedAtMs: leg.LockedAtMS, AwaitedLedgers: leg.AwaitedLedgers.ListLedgers(),
		},
		PayerBalance: leg.PayerBalance, PayerReserved: leg.PayerReserved, PayeeBalance: leg.PayeeBalance,
	}
	if !swap.IsOpen(leg.State) {
		event.Status.ReleasedAtMs = testTimeMS
	}
	if leg.IsCredited {
		event.Credited = leg.Terms.Amount
	}
	if leg.State == pb.LegClaimed {
		event.Secret = leg.Secret[:]
	}
	for _, allocation := range leg.Allocations {
		o := allocation.Obligation
		event.Leg.Allocations = append(event.Leg.Allocations,
			&pb.Allocation{ObligationId: o.ID, Amount: allocation.Amount})
		event.Obligations = append(event.Obligations,
			&pb.ObligationProgress{Amount: o.Amount, Pending: o.Pending, Settled: o.Settled})
	}
	return &pb.LedgerEvent{TimeMs: testTimeMS, Kind: &pb.LedgerEvent_Leg{Leg: event}}
}

func TestLegsAreDecodedAndRendered(t *testing.T) {
	renderer := Renderer{Ledger: 3, Names: newTestNames(300)}
	var encoder Encoder
	rapid.Check(t, func(t *rapid.T) {
		legs := rapid.SliceOfN(rapid.Custom(drawLeg), 1, 3).Draw(t, "legs")
		encoder.BeginBatch(Header{TimeMS: testTimeMS, PreviousCursor: 4, EscrowTotal: 9, BaseSequence: 1 << 20})
		expected := &pb.LedgerEventBatch{Ledger: 3, Cursor: 7, PreviousCursor: 4, TimeMs: testTimeMS, EscrowTotal: 9}
		for _, leg := range legs {
			encoder.AddLeg(leg)
			expected.Events = append(expected.Events, buildExpectedEvent(leg, &renderer.Names))
		}
		rendered, err := renderer.AppendBatch(nil, 7, encoder.GetBatch())
		if canonical, _ := proto.Marshal(expected); err != nil || string(rendered) != string(canonical) {
			t.Fatalf("rendered %x with error=%v, expected %x", rendered, err, canonical)
		}
		var reader Reader
		var actual Leg
		reader.Reset(encoder.GetBatch())
		for _, leg := range legs {
			reader.ReadRecord()
			reader.DecodeLeg(&actual)
			reader.CompleteLeg(&actual)
			actual.Terms.SubmissionID, actual.Submission = string(actual.Submission.appendText(nil)), SubmissionID{}
			if !reflect.DeepEqual(&actual, leg) {
				t.Fatalf("decoded %+v, expected %+v", actual, leg)
			}
		}
	})
}

func TestObligationsAreDecodedWithTheirActors(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var encoder Encoder
		encoder.BeginBatch(Header{TimeMS: testTimeMS, BaseSequence: 1 << 20})
		candidates := []Actor{{}, {Subject: "alice", TokenID: "1"}, {Subject: "bob", TokenID: "2"}}
		actors := rapid.SliceOf(rapid.SampledFrom(candidates)).Draw(t, "actors")
		changes := make([]ObligationChange, len(actors))
		for index, actor := range actors {
			changes[index] = ObligationChange{
				Debtor: 1, Creditor: 70_000, Action: pb.ObligationAction(rapid.IntRange(0, 3).Draw(t, "action")),
				Obligation: drawObligation(t, true), NettableChange: -amountGenerator.Draw(t, "nettable_change"),
				Operator: rapid.String().Draw(t, "operator"), Paid: amountGenerator.Draw(t, "paid"),
			}
			encoder.SetActor(actor)
			encoder.AddObligation(&changes[index])
		}
		var reader Reader
		var actual ObligationChange
		reader.Reset(encoder.GetBatch())
		for index, expected := range changes {
			reader.ReadRecord()
			reader.DecodeObligation(&actual)
			if actual != expected || reader.Actor != actors[index] {
				t.Fatalf("decoded %+v by %v, expected %+v by %v", actual, reader.Actor, expected, actors[index])
			}
		}
		if reader.ReadRecord() || reader.GetError() != nil {
			t.Fatalf("the batch does not end after its records: error=%v", reader.GetError())
		}
	})
}

// addTypicalRecords adds a post, a lock and a claim.
func addTypicalRecords(encoder *Encoder, number int, change *ObligationChange, leg *Leg) {
	// Sizes vary, as they do in real traffic, so that the processor cannot predict them.
	random := uint64(number+1) * 0x9e3779b97f4a7c15
	random = (random ^ random>>31) * 0xbf58476d1ce4e5b9
	amount := 1 + int64(random>>(28+random>>32&15))
	leg.PayerBalance, leg.PayeeBalance = int64(random>>(16+random>>36&15)), int64(random>>(16+random>>40&15))
	change.Debtor, change.Creditor = uint32(number*7919%40_000), uint32(number*104_729%40_000)
	change.Obligation.Amount, change.Obligation.PostedAmount, change.NettableChange = amount, amount, amount
	encoder.AddObligation(change)
	leg.Payer, leg.Payee, leg.Terms.Amount = change.Debtor, change.Creditor, amount
	leg.State, leg.LockedAtMS, leg.NettableChange = pb.LegLocked, testTimeMS, -amount
	leg.Allocations[0] = Allocation{Amount: amount, Obligation: change.Obligation}
	paid := &leg.Allocations[0].Obligation
	paid.Pending = amount
	encoder.AddLeg(leg)
	leg.State, leg.LockedAtMS = pb.LegClaimed, testTimeMS-500
	paid.Pending, paid.Settled, paid.IsClosed = 0, amount, true
	encoder.AddLeg(leg)
}

func encodeTypicalBatch(encoder *Encoder, debtCount int) []byte {
	change := ObligationChange{
		Action:     pb.ObligationAction_OBLIGATION_ACTION_POSTED,
		Obligation: Obligation{ID: "o12345678", Sequence: 5, PostedAtMS: testTimeMS},
	}
	var allocations [1]Allocation
	leg := Leg{
		Allocations: allocations[:],
		Terms: wire.Terms{
			SubmissionID:   "finder/0123456789abcdef/12345678",
			HopCount:       4,
			Ledgers:        [8]uint8{1, 2, 3, 4},
			FirstTimeoutMS: testTimeMS + 30_000,
			LeaseUntilMS:   testTimeMS + 10_000,
			StaggerMS:      30_000,
			RefundGuard:    true,
		},
	}
	encoder.BeginBatch(Header{TimeMS: testTimeMS})
	for number := range debtCount {
		addTypicalRecords(encoder, number, &change, &leg)
	}
	return encoder.GetBatch()
}

func TestEncodingAndRenderingDoNotAllocate(t *testing.T) {
	var encoder Encoder
	var rendered []byte
	renderer := Renderer{Ledger: 1, Names: newTestNames(40_000)}
	allocationCount := testing.AllocsPerRun(10, func() {
		rendered, _ = renderer.AppendBatch(rendered[:0], 1, encodeTypicalBatch(&encoder, 100))
	})
	if allocationCount > 2 || len(rendered) == 0 {
		t.Errorf("300 records have allocation_count=%g and size=%d, expected at most 2", allocationCount, len(rendered))
	}
}

func FuzzRender(f *testing.F) {
	batch := encodeTypicalBatch(new(Encoder), 1)
	for size := range len(batch) + 1 {
		f.Add(batch[:size])
	}
	renderer := Renderer{Ledger: 1, Names: newTestNames(2)}
	f.Fuzz(func(t *testing.T, batch []byte) {
		if rendered, err := renderer.AppendBatch(nil, 1, batch); err != nil && len(rendered) > 0 {
			t.Errorf("rendered %d bytes with error=%v, expected none", len(rendered), err)
		}
	})
}

func BenchmarkRecords(b *testing.B) {
	const debtCount = 10_000
	var encoder Encoder
	batch := encodeTypicalBatch(new(Encoder), debtCount)
	renderer := Renderer{Ledger: 1, Names: newTestNames(40_000)}
	var rendered []byte
	var reader Reader
	var change ObligationChange
	var leg Leg
	for name, run := range map[string]func(){
		"encode": func() { encodeTypicalBatch(&encoder, debtCount) },
		"render": func() { rendered, _ = renderer.AppendBatch(rendered[:0], 1, batch) },
		"skip": func() {
			for reader.Reset(batch); reader.ReadRecord(); {
			}
		},
		"decode": func() {
			for reader.Reset(batch); reader.ReadRecord(); {
				if reader.Kind == KindLeg {
					reader.DecodeLeg(&leg)
				} else {
					reader.DecodeObligation(&change)
				}
			}
		},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				run()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(3*debtCount*b.N), "ns/record")
			b.ReportMetric(float64(len(batch))/debtCount, "bytes/debt")
		})
	}
}
