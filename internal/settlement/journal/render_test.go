package journal

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// unrenderedFields are the fields of a batch of events that no record has.
var unrenderedFields = []protoreflect.FullName{
	// A gateway sets them.
	"cervane.v1.LedgerEventBatch.cluster_id", "cervane.v1.LegEvent.cycle_id",
	"cervane.v1.LegEvent.hidden_party", "cervane.v1.TransferEvent.hidden_party",
	// Only a query or a snapshot has them.
	"cervane.v1.Account.self_locking_on_all_ledgers", "cervane.v1.Account.suspended_on_all_ledgers",
	"cervane.v1.Account.escrow_cap_on_all_ledgers", "cervane.v1.LockRecord.earlier_miss_ages_ms",
	// A refused leg has no event.
	"cervane.v1.LegStatus.payer_suspended", "cervane.v1.LegStatus.payee_suspended",
}

// encodeFullBatch returns a record of each kind with a public event, in which no field is zero.
func encodeFullBatch() []byte {
	var encoder Encoder
	encoder.BeginBatch(Header{TimeMS: testTimeMS, PreviousCursor: 4, EscrowTotal: 9})
	encoder.SetActor(wire.NewActor(pb.ActorRole_ACTOR_ROLE_OPERATOR, "olga", "token"))
	obligation := Obligation{
		ID: "debt", Amount: 9, Pending: 2, Settled: 3, IsClosed: true, CancelRequested: true, IsHeldByDebtor: true,
		IsHeldByCreditor: true, Sequence: 1, PostedAmount: 10, PostedAtMS: 1, Cancelled: 1,
		Attributes: wire.Attributes{Reference: "rent", CounterpartyID: "bill", DueAtMS: 1, ValueDate: 1},
	}
	obligation.Extension = wire.EncodeExtension(&pb.Obligation{
		Urgent: true, DeadlineMs: 1, DeadlineMissed: true,
		Confirmation: &pb.Confirmation{MinAmount: 1, LatestValueDate: "2027-01-02"},
	})
	encoder.AddObligation(&ObligationChange{
		Creditor: 1, Action: pb.ObligationAction_OBLIGATION_ACTION_PAID, Obligation: obligation, Operator: "olga", Paid: 1,
	})
	encoder.AddTransfer(&Transfer{
		Payee: 1, RequestID: "request", ObligationID: "debt", Amount: 1, PayerBalance: 2, PayeeBalance: 3, SetOff: true,
		IsReturn: true,
	})
	purposeID := swap.GetAllocationID(&pb.Allocation{
		Purpose: &pb.LegPurpose{PayerRole: 1, PayeeRole: 1, TradeId: "fx", FromSlice: 1, ToSlice: 2, CounterAmount: 1, Operator: "olga"},
	})
	encoder.AddLeg(&Leg{
		Payee: 1, Secret: wire.Hash{1}, State: pb.LegClaimed, PreviousState: pb.LegLocked, Cause: 1, Reason: 1, LegIndex: 1,
		SetOff: true, AwaitsPayer: true, IsCredited: true, LockedAtMS: 1, AwaitedLedgers: 1,
		PayerBalance: 1, PayerReserved: 1, PayeeBalance: 1,
		Allocations: []Allocation{{Amount: 1, Obligation: obligation}, {Amount: 1, Obligation: Obligation{ID: purposeID, Amount: 1}}},
		Terms: wire.Terms{
			SubmissionID: "cycle", Amount: 2, FirstTimeoutMS: 2, StaggerMS: 1, LeaseUntilMS: 1, BusinessDate: 1,
			Ledgers: [8]uint8{1, 3}, HopCount: 2, Attempt: 1, RefundGuard: true,
		},
	})
	encoder.AddAccount(&Account{
		Balance: 1, Reserved: 1, Escrowed: 1, EscrowCap: 1, SelfLocking: true, Suspended: true, HasLockRecord: true,
		Unresponsive: true, IsProviderLimitSet: true, MissCount: 1, MissedAtMS: 1,
		Settings: string(pb.Encode(&pb.AccountSettings{
			IntradayPayments: new(true), CashReserve: new(int64(1)), ProviderLimit: new(int64(1)),
			AutomaticMoves: new(pb.AutomaticMoves_AUTOMATIC_MOVES_ALWAYS),
		})),
	})
	encoder.AddPaused(true)
	encoder.AddEvent(1, 1, pb.Encode(&pb.LedgerEvent{Kind: &pb.LedgerEvent_VaultId{VaultId: "vault"}}))
	encoder.AddEvent(1, 1, pb.Encode(&pb.LedgerEvent{Kind: &pb.LedgerEvent_ApprovalThreshold{ApprovalThreshold: 1}}))
	return encoder.GetBatch()
}

// isStoredEncoded reports whether field is a kind of event that a record of KindEvent stores as it is.
func isStoredEncoded(field protoreflect.FieldDescriptor) bool {
	return field.ContainingMessage().Name() == "LedgerEvent" && field.Message() != nil &&
		field.Number() > field.ContainingMessage().Fields().ByName("actor").Number()
}

// collectFields records for each field of message, and of the messages in it, whether any has a value.
func collectFields(t *testing.T, message protoreflect.Message, hasValue map[protoreflect.FullName]bool) {
	if unknown := message.GetUnknown(); len(unknown) > 0 {
		t.Errorf("message=%s has the unknown fields %x", message.Descriptor().FullName(), unknown)
	}
	for index := range message.Descriptor().Fields().Len() {
		field := message.Descriptor().Fields().Get(index)
		if isStoredEncoded(field) {
			continue
		}
		hasValue[field.FullName()] = hasValue[field.FullName()] || message.Has(field)
		switch value := message.Get(field); {
		case field.Message() == nil || !message.Has(field):
		case field.IsList():
			for position := range value.List().Len() {
				collectFields(t, value.List().Get(position).Message(), hasValue)
			}
		default:
			collectFields(t, value.Message(), hasValue)
		}
	}
}

func TestEveryEventFieldIsRendered(t *testing.T) {
	t.Parallel()
	renderer, batch := Renderer{Ledger: 3, Names: newTestNames(2)}, &pb.LedgerEventBatch{}
	rendered, err := renderer.AppendBatch(nil, 7, encodeFullBatch())
	require.NoError(t, err)
	require.NoError(t, proto.Unmarshal(rendered, batch))
	hasValue := map[protoreflect.FullName]bool{}
	collectFields(t, batch.ProtoReflect(), hasValue)
	for name, isRendered := range hasValue {
		if isRendered == slices.Contains(unrenderedFields, name) {
			t.Errorf("field=%s has isRendered=%t: render it, or correct unrenderedFields", name, isRendered)
		}
	}
}
