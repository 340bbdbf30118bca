package migration_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/migration"
	oldpb "github.com/cervane/cervane/internal/migration/format1/pb"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/memory"
	"github.com/cervane/cervane/internal/settlement/ledger"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const oldEntryCount, oldEntryMS = 3000, 700

var oldFirms = []string{"alice", "bob"}

// drawOldRequest returns a command of format 1 for step, which acts on the debts and swaps of the last steps.
func drawOldRequest(random *rand.Rand, step int) machine.Request {
	debt, cycle, timeMS := max(step-random.IntN(30), 0)/6, max(step-random.IntN(8), 0)/4, int64(step*oldEntryMS)
	debtor, creditor, id, requestID := oldFirms[debt%2], oldFirms[1-debt%2], fmt.Sprint("debt-", debt), fmt.Sprint(step)
	secret := sha256.Sum256(fmt.Append(nil, cycle))
	hashlock, firstTimeoutMS := sha256.Sum256(secret[:]), int64(cycle*4*oldEntryMS+12_345)
	terms := &oldpb.SwapTerms{
		Hashlock: hashlock[:], SubmissionId: fmt.Sprint("finder/1/", cycle), Amount: 2, Ledgers: []uint32{2, 1},
		FirstTimeoutMs: firstTimeoutMS, StaggerMs: 1000, LeaseUntilMs: firstTimeoutMS - 100, RefundGuard: cycle%50 == 0,
	}
	leg := &oldpb.Leg{
		Ledger:      1,
		Payer:       debtor,
		Payee:       creditor,
		Allocations: []*oldpb.Allocation{{ObligationId: id, Amount: 2}},
	}
	command, role := &oldpb.LedgerCommand{}, machine.RoleGateway
	switch kind := random.IntN(20); {
	case kind < 5:
		command.Kind = &oldpb.LedgerCommand_Post{
			Post: &oldpb.PostCommand{Debtor: debtor, Id: id, Creditor: creditor, Amount: 4},
		}
	case kind < 11:
		reserve := &oldpb.ReserveCommand{Terms: terms, LegIndex: 1, Leg: leg, Lock: kind > 5}
		command.Kind, role = &oldpb.LedgerCommand_Reserve{Reserve: reserve}, machine.RoleCoordinator
	case kind < 15:
		command.Kind = &oldpb.LedgerCommand_Claim{Claim: &oldpb.ClaimCommand{Secret: secret[:]}}
	case kind == 15:
		command.Kind = &oldpb.LedgerCommand_Amend{
			Amend: &oldpb.AmendCommand{RequestId: requestID, Debtor: debtor, Id: id, Amount: 2},
		}
	case kind == 16:
		cancel := &oldpb.CancelObligationCommand{RequestId: requestID, Debtor: debtor, Id: id}
		command.Kind = &oldpb.LedgerCommand_CancelObligation{CancelObligation: cancel}
	case kind == 17:
		configure := &oldpb.ConfigureAccountCommand{RequestId: requestID, Participant: debtor, EscrowCap: new(timeMS)}
		command.Kind = &oldpb.LedgerCommand_ConfigureAccount{ConfigureAccount: configure}
	case kind == 18:
		command.Kind = &oldpb.LedgerCommand_SetPaused{SetPaused: &oldpb.SetPausedCommand{RequestId: requestID}}
	default:
		transfer := &oldpb.TransferCommand{RequestId: requestID, Payer: swap.Issuer, Payee: debtor, Amount: 100}
		command.Kind = &oldpb.LedgerCommand_Transfer{Transfer: transfer}
	}
	return machine.Request{
		Caller:  role,
		Payload: oldpb.Encode(&oldpb.LedgerRequest{Commands: []*oldpb.LedgerCommand{command}}),
	}
}

// convertedLedger has the retained history of format 1 in before, and its conversion in after.
type convertedLedger struct {
	*ledger.Ledger
	before, after *memory.History
	batches       []*pb.LedgerEventBatch
}

func newConvertedLedger(t *testing.T, horizonMS int64) *convertedLedger {
	config, random := ledger.Config{ID: 1, LedgerCount: 2}, rand.New(rand.NewPCG(1, 2))
	c := &convertedLedger{Ledger: ledger.New(config), before: memory.NewHistory()}
	old := migration.NewForLedger(config, c.Ledger)
	for step := 1; step <= oldEntryCount; step++ {
		entry := &machine.Entry{Index: uint64(step), TimeMS: int64(step * oldEntryMS)}
		entry.Requests = []machine.Request{drawOldRequest(random, step)}
		c.before.BeginEntry(entry.Index, entry.TimeMS, 0)
		old.Apply(entry, c.before)
		if record := c.before.GetRecord(machine.StreamEvents, entry.Index); record != nil && entry.TimeMS >= horizonMS {
			c.batches = append(c.batches, &pb.LedgerEventBatch{})
			require.NoError(t, c.batches[len(c.batches)-1].UnmarshalVT(record))
		}
	}
	entry := &machine.Entry{Index: oldEntryCount + 1, TimeMS: oldEntryCount * oldEntryMS}
	c.before.BeginEntry(entry.Index, entry.TimeMS, horizonMS)
	c.after = c.before.Clone()
	require.NoError(t, old.Convert(c.after.GetReader(), c.after))
	c.Apply(entry, c.after)
	return c
}

func (c *convertedLedger) executeQuery(t *testing.T, query *pb.LedgerQuery) *pb.LedgerQueryResult {
	encoded, err := c.Query(newGatewayRequest(query))(c.after.GetReader())
	require.NoError(t, err)
	result := &pb.LedgerQueryResult{}
	require.NoError(t, result.UnmarshalVT(encoded))
	if result.Error != nil {
		t.Fatalf("query={%v} has error={%v}", query, result.Error)
	}
	return result
}

func TestHistoryOfFormat1StaysReadable(t *testing.T) {
	for name, horizonMS := range map[string]int64{"complete": 0, "partly expired": 700_000} {
		c := newConvertedLedger(t, horizonMS)
		t.Run(name+" events", c.checkEvents)
		t.Run(name+" participant events", c.checkParticipantEvents)
		t.Run(name+" closed obligations", c.checkClosedObligations)
		if horizonMS == 0 {
			t.Run("payments", c.checkPayments)
		}
	}
}

func (c *convertedLedger) checkEvents(t *testing.T) {
	states, hasEarlierEvent := map[pb.LegState]bool{}, false
	for _, expected := range c.batches {
		rendered, err := c.GetRenderer().
			AppendBatch(nil, expected.Cursor, c.after.GetRecord(machine.StreamEvents, expected.Cursor))
		require.NoError(t, err)
		actual := &pb.LedgerEventBatch{}
		require.NoError(t, actual.UnmarshalVT(rendered))
		if !proto.Equal(actual, expected) {
			t.Fatalf("batch={%v}, expected {%v}", actual, expected)
		}
		for _, event := range expected.Events {
			states[event.GetLeg().GetStatus().GetState()] = true
			hasEarlierEvent = hasEarlierEvent || event.TimeMs < expected.TimeMs
		}
	}
	if len(states) != 6 || !hasEarlierEvent {
		t.Errorf("the traffic has leg states=%v and has_earlier_event=%t, expected 6 and true", states, hasEarlierEvent)
	}
}

func (c *convertedLedger) checkParticipantEvents(t *testing.T) {
	var actual, expected []*pb.LedgerEvent
	for _, batch := range c.batches {
		for _, event := range batch.Events {
			if first, second := event.GetParties(); first == "bob" || second == "bob" {
				expected = append(expected, event)
			}
		}
	}
	query := &pb.ParticipantEventsQuery{Participant: "bob", AfterCursor: c.batches[0].Cursor - 1}
	for hasMore := true; hasMore; {
		page := c.executeQuery(t, &pb.LedgerQuery{Kind: &pb.LedgerQuery_ParticipantEvents{ParticipantEvents: query}})
		for _, batch := range page.EventBatches {
			actual, query.AfterCursor = append(actual, batch.Events...), batch.Cursor
		}
		hasMore = len(page.NextPageToken) > 0
	}
	if !slices.EqualFunc(actual, expected, func(left, right *pb.LedgerEvent) bool { return proto.Equal(left, right) }) {
		t.Errorf("bob has %d events, expected the %d of format 1", len(actual), len(expected))
	}
}

func (c *convertedLedger) listObligations(t *testing.T, query *pb.ObligationsQuery) (listed []*pb.Obligation) {
	for isFirst := true; isFirst || len(query.PageToken) > 0; isFirst = false {
		page := c.executeQuery(t, &pb.LedgerQuery{Kind: &pb.LedgerQuery_Obligations{Obligations: query}})
		listed, query.PageToken = append(listed, page.Obligations...), page.NextPageToken
	}
	return listed
}

func (c *convertedLedger) checkClosedObligations(t *testing.T) {
	listed := slices.DeleteFunc(c.listObligations(t, &pb.ObligationsQuery{}), func(candidate *pb.Obligation) bool {
		return candidate.ClosedAtMs == 0
	})
	closedCount := 0
	require.NoError(t, c.before.GetReader().Scan([]byte("o"), []byte("p"), func(_, value []byte) bool {
		expected := &pb.Obligation{}
		require.NoError(t, expected.UnmarshalVT(value))
		isExpected := func(actual *pb.Obligation) bool { return proto.Equal(actual, expected) }
		byKey := c.listObligations(t, &pb.ObligationsQuery{Debtor: expected.Debtor, Id: expected.Id})
		byID := c.listObligations(t, &pb.ObligationsQuery{Id: expected.Id})
		if len(byKey) != 1 || len(byID) != 1 || !isExpected(byKey[0]) || !isExpected(byID[0]) ||
			!slices.ContainsFunc(listed, isExpected) {
			t.Errorf("found %v by key and %v by ID, expected {%v}, also in the list", byKey, byID, expected)
		}
		closedCount++
		return true
	}))
	if len(listed) != closedCount || closedCount == 0 {
		t.Errorf("listed %d closed obligations, expected %d", len(listed), closedCount)
	}
}

func (c *convertedLedger) checkPayments(t *testing.T) {
	maxCount := 0
	for _, listed := range c.listObligations(t, &pb.ObligationsQuery{}) {
		query := &pb.PaymentsQuery{Debtor: listed.Debtor, Id: listed.Id}
		payments := c.executeQuery(t, &pb.LedgerQuery{Kind: &pb.LedgerQuery_Payments{Payments: query}}).Payments
		maxCount = max(maxCount, len(payments))
		if 2*int64(len(payments)) != listed.Settled {
			t.Errorf("obligation={%v} has payments=%v, expected one for each 2 settled", listed, payments)
		}
	}
	if maxCount < 2 {
		t.Errorf("the traffic pays an obligation in at most %d parts, expected 2", maxCount)
	}
}
