package ledger_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// applyClientWrites returns the code of each command in a batch with header.
func (f *fixture) applyClientWrites(header wire.BatchHeader, commands ...*pb.LedgerCommand) []pb.ErrorCode {
	batch := wire.StartClientWrites(nil, header, wire.Actor{})
	for _, command := range commands {
		if post := command.GetPost(); post != nil {
			batch = wire.AppendPost(batch, new(wire.ConvertPost(post)))
		} else {
			batch = wire.AppendLedgerCommand(batch, command)
		}
	}
	response, codes := &pb.LedgerResponse{}, make([]pb.ErrorCode, len(commands))
	f.decodeMessage(f.applyEntry(machine.Request{Caller: machine.RoleGateway, Payload: batch})[0], response)
	for position, index := range response.ResultIndexes {
		codes[index] = response.Results[position].Error.GetCode()
	}
	return codes
}

func TestBatchStopsAtWriteToUnreadRemoval(t *testing.T) {
	const success, unavailable = pb.ErrorCode_ERROR_CODE_UNSPECIFIED, pb.ErrorCode_ERROR_CODE_UNAVAILABLE
	f := newFundedFixture(t)
	f.requireAccepted(&pb.RevokedToken{TokenId: "removal", ExpiresAtMs: math.MaxInt64, RemovedMember: "carol"})
	f.restartLedger()
	buildPost := func(creditor string) *pb.LedgerCommand {
		post := &pb.PostCommand{Debtor: "alice", Id: creditor, Creditor: creditor, Amount: 1}
		return &pb.LedgerCommand{Kind: &pb.LedgerCommand_Post{Post: post}}
	}
	cancellation := &pb.LedgerCommand{Kind: &pb.LedgerCommand_CancelObligation{
		CancelObligation: &pb.CancelObligationCommand{RequestId: "cancel", Debtor: "alice", Id: "carol"},
	}}
	for readSequence, expected := range [][]pb.ErrorCode{
		{success, unavailable, unavailable}, {success, success, success},
	} {
		header := wire.BatchHeader{IsOrdered: true, RevocationSequence: uint64(readSequence)}
		actual := f.applyClientWrites(header, buildPost("bob"), buildPost("carol"), cancellation)
		if !slices.Equal(actual, expected) {
			t.Errorf("header=%+v has codes=%v, expected %v", header, actual, expected)
		}
	}
}

func TestRevocationsHaveNoLimitAndComeInPages(t *testing.T) {
	const oldCount, totalCount = 2, 100_100
	f := newFixture(t)
	var commands []*pb.LedgerCommand
	for index := range totalCount {
		token := &pb.RevokedToken{TokenId: fmt.Sprint(index), ExpiresAtMs: math.MaxInt64}
		commands = append(commands, &pb.LedgerCommand{Kind: &pb.LedgerCommand_RevokeToken{RevokeToken: token}})
	}
	f.index++
	payload := pb.Encode(&pb.LedgerRequest{Commands: commands[:oldCount]})
	f.history.Apply(f.ledger, &machine.Entry{
		Version: 3, Index: f.index, Requests: []machine.Request{{Caller: machine.RoleGateway, Payload: payload}},
	})
	f.restartLedger()
	f.applyClientWrites(wire.BatchHeader{}, commands...)
	f.restartLedger()
	for readCount := uint64(0); readCount < totalCount; {
		query := &pb.LedgerStatusQuery{AfterRevocationSequence: &readCount}
		page := f.executeQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Status{Status: query}}).Status
		if len(page.RevokedTokens) == 0 || page.SizeVT() > 1<<20 || page.RevocationSequence != totalCount {
			t.Fatalf("the page after sequence=%d has %d revocations and revocation_sequence=%d, expected a few and %d",
				readCount, len(page.RevokedTokens), page.RevocationSequence, totalCount)
		}
		for _, token := range page.RevokedTokens {
			if token.TokenId != fmt.Sprint(readCount) || token.Sequence != readCount+1 {
				t.Fatalf("revocation={%v} follows sequence=%d", token, readCount)
			}
			readCount++
		}
	}
}
