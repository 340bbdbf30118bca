package finder_test

import (
	"testing"
	"time"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestOperatorWithMembersNameGetsNobodyBackedOff(t *testing.T) {
	f, _ := newRetractionFixture(t)
	transferFunds := func(payer, payee string) {
		transfer := &pb.TransferCommand{RequestId: f.newID(), Payer: payer, Payee: payee, Amount: 1000}
		batch := wire.StartWrites(nil, wire.NewActor(pb.ActorRole_ACTOR_ROLE_OPERATOR, "debtor", "token"))
		batch = wire.AppendLedgerCommand(batch, &pb.LedgerCommand{Kind: &pb.LedgerCommand_Transfer{Transfer: transfer}})
		f.executeRequest(1, machine.Request{Caller: machine.RoleGateway, Payload: batch})
	}
	for round := range 40 {
		if round > 0 {
			transferFunds(swap.Issuer, "debtor")
		}
		f.runStep()
		transferFunds("debtor", swap.Issuer)
		f.runFor(time.Second)
	}
	if backedOff := f.finder.GetStatus().BackedOffParticipants; f.refusedCount < 3 || len(backedOff) > 0 {
		t.Errorf("backed_off=%v after %d refusals, expected nobody after at least 3", backedOff, f.refusedCount)
	}
}
