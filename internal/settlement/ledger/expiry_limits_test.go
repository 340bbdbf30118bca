package ledger_test

import (
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A gateway without the registry knows a member that has no account only by its note.
func TestRenewedMemberNoteOutlastsIDRetention(t *testing.T) {
	f, notes := newFixture(t), &pb.MemberNotes{Names: []string{"no-account"}, RemovalSequence: 2}
	request := &pb.LedgerRequest{Commands: []*pb.LedgerCommand{{Kind: &pb.LedgerCommand_NoteMembers{NoteMembers: notes}}}}
	f.applyEntry(machine.Request{Caller: machine.RoleGateway, Payload: pb.Encode(request)})
	f.expireAllHistory()
	horizonMS := f.timeMS - 1000
	notes.RemovalSequence = 1
	f.applyEntry(machine.Request{Caller: machine.RoleGateway, Payload: pb.Encode(request)})
	f.expireAllHistory()
	f.history.ExpireIDs(horizonMS)
	found := f.executeQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_MemberNotes{MemberNotes: notes}}).MemberNotes
	if len(found) != 1 || found[0].RemovalSequence != 2 {
		t.Errorf("notes=%v, expected one with removal_sequence=2", found)
	}
}

// A gateway takes a single result for the pair's only debt of the period.
func TestDuePeriodIsCompleteOrExpired(t *testing.T) {
	for readCount := range 5 {
		f := newFixture(t)
		for _, id := range []string{"open", "cancelled"} {
			f.requireAccepted(&pb.PostCommand{Debtor: "alice", Id: id, Creditor: "bob", Amount: 7})
		}
		f.advanceTo(startMS + 10_000)
		f.requireAccepted(&pb.CancelObligationCommand{RequestId: "cancel", Debtor: "alice", Id: "cancelled"})
		f.advanceTo(startMS + 20_000)
		query := &pb.ObligationsQuery{
			Debtor: "alice", Counterparty: "bob", Limit: 2, DueFromMs: startMS + 5000, DueUntilMs: startMS + 11_000,
		}
		kind := &pb.LedgerQuery_Obligations{Obligations: query}
		page := f.executeExpiringQuery(&pb.LedgerQuery{Kind: kind}, readCount, f.timeMS)
		if page.Error.GetCode() != pb.ErrorCode_ERROR_CODE_CURSOR_EXPIRED && len(page.Obligations) != 2 {
			t.Errorf("obligation_count=%d with read_count=%d, expected 2 or CURSOR_EXPIRED",
				len(page.Obligations), readCount)
		}
	}
}
