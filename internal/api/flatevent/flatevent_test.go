package flatevent_test

import (
	"testing"

	"github.com/cervane/cervane/internal/api/flatevent"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Readers store the IDs, so both forms are fixed.
func TestIDsKeepTheirForm(t *testing.T) {
	event := &pb.LedgerEvent{Kind: &pb.LedgerEvent_Transfer{Transfer: &pb.TransferEvent{Payer: "bob", Payee: "alice"}}}
	for hasQualifiedIDs, expected := range map[bool]string{false: "1-18-2-0", true: "1-18-2-0-2bd806c97f0e00af"} {
		source := flatevent.Source{Participant: "alice", Ledger: 1, Cursor: 18, HasQualifiedIDs: hasQualifiedIDs}
		if id := source.ConvertEvent(2, event)[0].Id; id != expected {
			t.Errorf("id=%q, expected %q", id, expected)
		}
	}
}
