package finder_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func (f *fixture) setHold(ledgerID uint32, party, debtor, id string, isHeld bool) {
	f.executeWrite(ledgerID, party, &pb.LedgerCommand{Kind: &pb.LedgerCommand_HoldObligation{
		HoldObligation: &pb.HoldObligationCommand{
			RequestId: f.newID(), Debtor: debtor, Id: id, Party: party, Held: isHeld,
		}}})
}

// newRetractionFixture has the cycle debtor, creditor, third, in which each leg takes all of its payer's funds.
func newRetractionFixture(t *testing.T) (f *fixture, id string) {
	f = newFixture(t, newConfig())
	f.postFunded(2, "creditor", "third", 1000)
	f.postFunded(3, "third", "debtor", 1000)
	return f, f.postFunded(1, "debtor", "creditor", 1000)
}

func TestOnlyTheActorOfARetractionIsBackedOff(t *testing.T) {
	toggleHold := func(party, subject, operator string) func(*fixture, string, bool) {
		return func(f *fixture, id string, isRetracted bool) {
			hold := &pb.HoldObligationCommand{
				RequestId: f.newID(), Debtor: "debtor", Id: id, Party: party, Held: isRetracted, Operator: operator,
			}
			f.executeWrite(1, subject, &pb.LedgerCommand{Kind: &pb.LedgerCommand_HoldObligation{HoldObligation: hold}})
		}
	}
	toggleFunds := func(subject string) func(*fixture, string, bool) {
		return func(f *fixture, _ string, isRetracted bool) {
			transfer := &pb.TransferCommand{RequestId: f.newID(), Payer: "debtor", Payee: swap.Issuer, Amount: 1000}
			if !isRetracted {
				transfer.Payer, transfer.Payee = transfer.Payee, transfer.Payer
			}
			f.executeWrite(1, subject, &pb.LedgerCommand{Kind: &pb.LedgerCommand_Transfer{Transfer: transfer}})
		}
	}
	testCases := []struct {
		name              string
		toggle            func(f *fixture, id string, isRetracted bool)
		expectedBackedOff []string
	}{
		{
			name: "creditor holds", toggle: toggleHold("creditor", "creditor", ""),
			expectedBackedOff: []string{"creditor"},
		},
		{name: "debtor holds", toggle: toggleHold("debtor", "debtor", ""), expectedBackedOff: []string{"debtor"}},
		{name: "operator holds", toggle: toggleHold("debtor", "admin", "admin")},
		{name: "debtor withdraws", toggle: toggleFunds("debtor"), expectedBackedOff: []string{"debtor"}},
		{name: "operator withdraws", toggle: toggleFunds("admin")},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			f, id := newRetractionFixture(t)
			for round := range 40 {
				if round > 0 {
					testCase.toggle(f, id, false)
				}
				f.runStep()
				testCase.toggle(f, id, true)
				f.runFor(time.Second)
			}
			actual := f.finder.GetStatus().BackedOffParticipants
			if f.refusedCount < 3 || !slices.Equal(actual, testCase.expectedBackedOff) {
				t.Fatalf("backed_off=%v after %d refusals, expected %v",
					actual, f.refusedCount, testCase.expectedBackedOff)
			}
			testCase.toggle(f, id, false)
			for _, participant := range actual {
				f.configureAccount(1, &pb.ConfigureAccountCommand{Participant: participant, Suspended: new(false)})
			}
			f.expectCleared(3000)
		})
	}
}
