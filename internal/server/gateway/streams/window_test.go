package streams

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/settlement/journal"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// newTestRenderer returns a renderer for accountCount members, of which the first two share a bucket.
func newTestRenderer(accountCount int) *eventRenderer {
	renderer := &eventRenderer{Renderer: journal.Renderer{Ledger: 1}}
	for number := 0; int(renderer.Names.GetCount()) < accountCount; number++ {
		name := fmt.Sprint("member-", number)
		if renderer.Names.GetCount() != 1 || getBucket(name) == getBucket(renderer.Names.GetName(0)) {
			renderer.Names.AddName(name)
		}
	}
	return renderer
}

func newTestWindow(renderer *eventRenderer) *recordWindow {
	return &recordWindow{accounts: &accountTable{names: renderer.Names, onIndexed: func(uint32, string) {}}}
}

// encodeRandomBatch returns recordCount records of the frequent kinds, with changing actors, prefixes and schedules.
func encodeRandomBatch(random *rand.Rand, names *journal.NameTable, recordCount int) []byte {
	var encoder journal.Encoder
	encoder.BeginBatch(journal.Header{TimeMS: 1000})
	drawAccount, drawAmount := func() uint32 { return random.Uint32N(names.GetCount()) }, func() int64 { return 1 + random.Int64N(3) }
	for range recordCount {
		switch subject := names.GetName(drawAccount()); random.IntN(8) {
		case 0:
			encoder.SetActor(journal.Actor{})
		case 1:
			encoder.SetActor(wire.NewActor(pb.ActorRole_ACTOR_ROLE_OPERATOR, "olga", "token"))
		case 2:
			encoder.SetActor(journal.Actor{Subject: subject, TokenID: "token without a role"})
		case 3, 4:
			encoder.SetActor(wire.NewActor(pb.ActorRole_ACTOR_ROLE_PARTICIPANT, subject, "token"))
		}
		payer, obligation := drawAccount(), journal.Obligation{ID: fmt.Sprint(random.Int()), Amount: 5}
		payee := (payer + 1 + random.Uint32N(names.GetCount()-1)) % names.GetCount()
		switch random.IntN(4) {
		case 0:
			// A change without an action has no event.
			encoder.AddObligation(&journal.ObligationChange{
				Debtor: payer, Creditor: payee, Action: pb.ObligationAction(random.IntN(3)), Obligation: obligation,
			})
		case 1:
			encoder.AddTransfer(&journal.Transfer{Payer: payer, Payee: payee, Amount: 1, PayerBalance: 2, PayeeBalance: 3})
		default:
			encoder.AddLeg(&journal.Leg{
				Payer: payer, Payee: payee, State: []pb.LegState{pb.LegLocked, pb.LegClaimed}[random.IntN(2)], Secret: wire.Hash{1},
				AwaitsPayer: random.IntN(2) == 0, IsCredited: true, PayerBalance: 1, PayerReserved: 2, PayeeBalance: 3,
				Allocations: []journal.Allocation{{Amount: 2, Obligation: obligation}},
				Terms: wire.Terms{
					SubmissionID: fmt.Sprint("cycle-", drawAmount(), "-x"), Hashlock: wire.Hash{2}, Amount: 2, StaggerMS: drawAmount(),
					Ledgers: [8]uint8{1, 3}, HopCount: 2,
				},
			})
		}
	}
	return encoder.GetBatch()
}

// buildExpectedBatch redacts the whole events of record, as a page of history does.
func buildExpectedBatch(t *testing.T, renderer *eventRenderer, record journalRecord, participant string) *eventBatch {
	encoded, err := renderer.AppendBatch(nil, record.cursor, record.data)
	whole, batch := &pb.LedgerEventBatch{}, &eventBatch{cursor: record.cursor}
	require.NoError(t, err)
	require.NoError(t, whole.UnmarshalVT(encoded))
	for _, event := range whole.Events {
		if first, second := event.GetParties(); first == participant || second == participant {
			batch.addEvent(event, participant)
		}
	}
	return batch
}

func requireEqualBatches(t *testing.T, actual, expected *eventBatch) {
	t.Helper()
	var messages [2]pb.LedgerEventBatch
	for index, batch := range [...]*eventBatch{actual, expected} {
		require.NoError(t, messages[index].UnmarshalVT(batch.events))
		messages[index].Cursor, messages[index].TimeMs = batch.cursor, batch.timeMS
	}
	if !proto.Equal(&messages[0], &messages[1]) || actual.awaitsLock != expected.awaitsLock {
		t.Fatalf("batch={%v} with awaits_lock=%t, expected {%v} and %t", &messages[0], actual.awaitsLock, &messages[1], expected.awaitsLock)
	}
}

func TestRenderedEventEqualsRedactedEvent(t *testing.T) {
	t.Parallel()
	random, renderer := rand.New(rand.NewPCG(1, 2)), newTestRenderer(4)
	for range 500 {
		record, batches := journalRecord{data: encodeRandomBatch(random, &renderer.Names, 3)}, map[uint32]*eventBatch{}
		for account := range renderer.Names.GetCount() {
			batches[account] = &eventBatch{}
		}
		require.NoError(t, renderer.renderRecord(record.data, func(account uint32) *eventBatch { return batches[account] }))
		for account, batch := range batches {
			requireEqualBatches(t, batch, buildExpectedBatch(t, renderer, record, renderer.Names.GetName(account)))
		}
	}
}

func TestWindowHasEveryEventOfAParticipantWithinItsSize(t *testing.T) {
	t.Parallel()
	const maxBytes = 16 << 10
	random, renderer := rand.New(rand.NewPCG(1, 2)), newTestRenderer(12)
	window := newTestWindow(renderer)
	var records []journalRecord
	for cursor := uint64(1); cursor <= 1000; cursor++ {
		records = append(records, journalRecord{cursor: cursor, data: encodeRandomBatch(random, &renderer.Names, random.IntN(20))})
		window.addRecord(records[cursor-1])
		if startCursor := window.startCursor; startCursor > 3 && random.IntN(10) == 0 {
			window.prependRecords(startCursor-3, records[startCursor-3:startCursor])
		} else {
			window.evictRecords(maxBytes)
		}

		participant := renderer.Names.GetName(random.Uint32N(3))
		afterCursor := window.startCursor + random.Uint64N(cursor-window.startCursor)
		found := window.findRecords(window.accounts.findAccount(participant), afterCursor)
		for _, record := range records[afterCursor:] {
			actual := &eventBatch{cursor: record.cursor}
			if len(found) > 0 && found[0].cursor == record.cursor {
				rendered, err := renderer.renderRange(&found[0], maxQueuedBytes)
				require.NoError(t, err)
				actual, found = rendered, found[1:]
			}
			requireEqualBatches(t, actual, buildExpectedBatch(t, renderer, record, participant))
		}
		if len(found) > 0 {
			t.Fatalf("the window has %d further records after cursor=%d, expected none", len(found), afterCursor)
		}
	}
	window.evictRecords(maxBytes)
	size := 0
	for _, record := range window.records {
		size += record.getSize()
	}
	if !window.hasEvicted || size > maxBytes {
		t.Errorf("has_evicted=%t with %d bytes, expected true and at most %d", window.hasEvicted, size, maxBytes)
	}
}

// The test destroys the other members' records after the window has indexed them, so a scan of those fails.
func TestResumptionReadsOnlyTheRangeOfItsParticipant(t *testing.T) {
	t.Parallel()
	renderer := newTestRenderer(4)
	window := newTestWindow(renderer)
	var encoder journal.Encoder
	encoder.BeginBatch(journal.Header{})
	headerBytes := len(encoder.GetBatch())
	var endOffsets []int
	for _, payer := range []uint32{1, 0, 1} {
		encoder.AddTransfer(&journal.Transfer{Payer: payer, Payee: 2, Amount: 1})
		endOffsets = append(endOffsets, len(encoder.GetBatch()))
	}
	record, participant := journalRecord{cursor: 1, data: encoder.GetBatch()}, renderer.Names.GetName(0)
	expected := buildExpectedBatch(t, renderer, record, participant)
	window.addRecord(record)
	clear(record.data[headerBytes:endOffsets[0]])
	clear(record.data[endOffsets[1]:])
	actual, err := renderer.renderRange(&window.findRecords(0, 0)[0], maxQueuedBytes)
	require.NoError(t, err)
	requireEqualBatches(t, actual, expected)
}
