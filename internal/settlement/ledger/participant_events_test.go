package ledger_test

import (
	"fmt"
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func buildEventsQuery(participant string, afterCursor uint64) *pb.LedgerQuery {
	query := &pb.ParticipantEventsQuery{Participant: participant, AfterCursor: afterCursor}
	return &pb.LedgerQuery{Kind: &pb.LedgerQuery_ParticipantEvents{ParticipantEvents: query}}
}

func TestParticipantEventsLeaveRoomForTheGatewaysFields(t *testing.T) {
	const legCount = 30_000
	f := newFixture(t)
	f.depositFunds("alice", legCount)
	f.requireAccepted(&pb.PostCommand{Debtor: "alice", Id: "x", Creditor: "bob", Amount: legCount})
	var commands []any
	for index := range legCount {
		commands = append(commands, withLock(buildLastLeg(fmt.Sprint("submission-", index), "x", 1)))
	}
	f.applyEntry(buildRequestAs(machine.RoleCoordinator, commands))
	eventCount, partCount := 0, 0
	for cursor := f.index - 1; cursor != f.index; partCount++ {
		batch := f.executeQuery(buildEventsQuery("alice", cursor)).EventBatches[0]
		for _, event := range batch.Events {
			leg := event.GetLeg()
			leg.CycleId, leg.HiddenParty = swap.FormatCycleID(leg.Terms.Hashlock), pb.HiddenParty_HIDDEN_PARTY_PAYEE
		}
		if batch.SizeVT() > maxMessageBytes {
			t.Fatalf("a message has %d bytes, expected at most %d", batch.SizeVT(), maxMessageBytes)
		}
		cursor, eventCount = batch.Cursor, eventCount+len(batch.Events)
	}
	if eventCount != legCount || partCount < 2 {
		t.Errorf("event_count=%d in part_count=%d, expected %d in several", eventCount, partCount, legCount)
	}
}

func TestEventsFromGenesisOmitNoExpiredEvent(t *testing.T) {
	f := newFixture(t)
	f.depositFunds("alice", 1)
	horizonMS := f.timeMS + 10_000
	f.advanceTo(horizonMS)
	f.depositFunds("bob", 1)
	f.depositFunds("alice", 1)
	f.depositFunds("carol", 1)
	f.history.BeginEntry(f.index, f.timeMS, horizonMS)

	err := f.executeQuery(buildEventsQuery("alice", 0)).Error
	if err.GetCode() != pb.ErrorCode_ERROR_CODE_CURSOR_EXPIRED {
		t.Errorf("alice's events have error=%v, expected CURSOR_EXPIRED", err)
	}
	// No event of these participants has expired.
	for participant, expectedCount := range map[string]int{"bob": 1, "carol": 1, "dave": 0} {
		result := f.executeQuery(buildEventsQuery(participant, 0))
		if result.Error != nil || len(result.EventBatches) != expectedCount {
			t.Errorf("participant=%s has batch_count=%d and error=%v, expected %d and none",
				participant, len(result.EventBatches), result.Error, expectedCount)
		}
	}
}

func TestLedgerRemembersItsFirstEntryWithQualifiedEventIDs(t *testing.T) {
	f := newFixture(t)
	query := &pb.LedgerQuery{Kind: &pb.LedgerQuery_Accounts{Accounts: &pb.AccountsQuery{CheckedParticipants: []string{"alice"}}}}
	f.version = machine.VersionQualifiedEventIDs - 1
	f.depositFunds("alice", 1)
	before := f.executeQuery(query)
	f.version = machine.VersionQualifiedEventIDs
	f.applyEntry()
	f.restartLedger()
	f.applyEntry()
	if after := f.executeQuery(query); before.FirstQualifiedIdCursor != 0 || after.FirstQualifiedIdCursor != before.Cursor+1 {
		t.Errorf("first_qualified_id_cursor=%d before the upgrade and %d after it, expected 0 and %d",
			before.FirstQualifiedIdCursor, after.FirstQualifiedIdCursor, before.Cursor+1)
	}
}
