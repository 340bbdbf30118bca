package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// recordCounter counts the records that Apply reads.
type recordCounter struct {
	machine.History
	readCount int
}

func (c *recordCounter) GetRecord(stream machine.Stream, cursor uint64) []byte {
	c.readCount++
	return c.History.GetRecord(stream, cursor)
}

// executeInVersion applies one command, and returns its result and the number of records that it has read.
func (f *fixture) executeInVersion(version uint8, message any) (result *pb.LedgerResult, readCount int) {
	f.index++
	counter, request := &recordCounter{History: f.history}, buildRequest([]any{message})
	f.history.BeginEntry(f.index, f.timeMS, 0)
	responses := f.ledger.Apply(&machine.Entry{
		Version: version, Index: f.index, TimeMS: f.timeMS, Requests: []machine.Request{request}, NeedsResponses: true,
	}, counter)
	return f.decodeResult(request, responses[0]), counter.readCount
}

func TestCommandsReadNoEarlierBatch(t *testing.T) {
	const (
		closed       = pb.ErrorCode_ERROR_CODE_OBLIGATION_CLOSED
		notFound     = pb.ErrorCode_ERROR_CODE_NOT_FOUND
		invalidState = pb.ErrorCode_ERROR_CODE_INVALID_LEG_STATE
	)
	for _, id := range []string{"client-1", swap.FinderPrefix + "a/1"} {
		for _, closingVersion := range []uint8{3, 4} {
			f, reserve := newFixture(t), withLock(buildLastLeg(id, "x", 100))
			for _, command := range []any{
				&pb.TransferCommand{RequestId: "d", Payer: swap.Issuer, Payee: "alice", Amount: 100},
				buildPost("x", 100, 0), buildPost("y", 100, 0), reserve, buildClaim(id),
				&pb.CancelObligationCommand{RequestId: "c", Debtor: "alice", Id: "y"},
			} {
				if result, _ := f.executeInVersion(closingVersion, command); result.Error != nil {
					t.Fatalf("%T has error=%v", command, result.Error)
				}
			}
			f.advanceTo(firstTimeoutMS + 2000)
			// Version 3 has recorded neither the cancellation nor the creditor with the used ID.
			secondCancelCode, creditorHoldCode := pb.ErrorCode_ERROR_CODE_UNSPECIFIED, closed
			if closingVersion == 3 {
				secondCancelCode, creditorHoldCode = closed, notFound
			}
			hashlock := reserve.Terms.Hashlock
			for command, expected := range map[any]pb.ErrorCode{
				&pb.CancelObligationCommand{RequestId: "1", Debtor: "alice", Id: "y"}:                 secondCancelCode,
				&pb.CancelObligationCommand{RequestId: "2", Debtor: "alice", Id: "x"}:                 closed,
				&pb.AmendCommand{RequestId: "3", Debtor: "alice", Id: "x", Amount: 1}:                 closed,
				&pb.PayObligationCommand{RequestId: "4", Debtor: "alice", Id: "x"}:                    closed,
				&pb.HoldObligationCommand{RequestId: "5", Party: "bob", Debtor: "alice", Id: "x"}:     creditorHoldCode,
				&pb.HoldObligationCommand{RequestId: "6", Party: "mallory", Debtor: "alice", Id: "x"}: notFound,
				&pb.LockCommand{Hashlock: hashlock, LegIndex: 1, SubmissionId: id}:                    invalidState,
				&pb.AbandonCommand{SubmissionId: id, Reason: swap.ReasonAbandoned}:                    0,

				buildPost("x", 7, 0): codeConflict,
				buildClaim(id):       notFound,
				reserve:              invalidState,
				buildCancel(reserve): invalidState,
			} {
				result, readCount := f.executeInVersion(4, command)
				if result.Error.GetCode() != expected || readCount != 0 {
					t.Errorf("closing_version=%d: %T{%v} has error=%v and read_count=%d, expected %s and 0",
						closingVersion, command, command, result.Error, readCount, expected)
				}
			}
			f.expectLeg(id, pb.LegClaimed)
			f.expectFunds("bob", 100, 0, 0)
		}
	}
}

// A shard takes a result without legs for a refusal, which would end a settled cycle as REFUNDED or PARTIAL.
func TestLateReservationOfAClaimedSwapReportsALegWithoutAState(t *testing.T) {
	f := newFundedFixture(t)
	reserve := withLock(buildLastLeg("s", "x", 100))
	f.requireAccepted(reserve)
	f.requireAccepted(buildClaim("s"))
	f.advanceTo(firstTimeoutMS + 2000)
	for _, command := range []any{reserve, &pb.LockCommand{Hashlock: reserve.Terms.Hashlock, SubmissionId: "s"}} {
		if legs := f.executeCommand(command).Legs; len(legs) != 1 || legs[0].State != pb.LegUnknown {
			t.Errorf("%T has legs=%v, expected one without a state", command, legs)
		}
	}
}

func TestSecondCancellationReportsTheObligation(t *testing.T) {
	f := newFundedFixture(t)
	first := f.requireAccepted(&pb.CancelObligationCommand{RequestId: "first", Debtor: "alice", Id: "x"})
	second := f.requireAccepted(&pb.CancelObligationCommand{RequestId: "second", Debtor: "alice", Id: "x"})
	if !second.Duplicate || !proto.Equal(second.Obligation, first.Obligation) {
		t.Errorf("result={%v}, expected a duplicate with obligation={%v}", second, first.Obligation)
	}
}

func TestQueriesAnswerInTheOrderOfTheirIDs(t *testing.T) {
	f := newFixture(t)
	f.depositFunds("alice", 100)
	var ids []string
	var keys []*pb.ObligationKey
	for entry := range 3 {
		var claims []any
		for number := range 3 {
			id := fmt.Sprint("s-", number, "-", entry)
			f.requireAccepted(buildPost(id, 1, 0))
			f.requireAccepted(withLock(buildLastLeg(id, id, 1)))
			claims, ids = append(claims, buildClaim(id)), append(ids, id)
			keys = append(keys, &pb.ObligationKey{Debtor: "alice", Id: id})
		}
		f.applyEntry(buildRequest(claims))
	}
	slices.Sort(ids)
	query := &pb.SubmissionsQuery{SubmissionIds: append(ids, "unknown", ids[0])}
	records := f.executeQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Submissions{Submissions: query}}).Submissions
	for index, id := range query.SubmissionIds {
		if expected := f.getSubmission(id); !proto.Equal(records[index], expected) {
			t.Errorf("id=%q has record={%v}, expected {%v}", id, records[index], expected)
		}
	}
	byKeys := &pb.LedgerQuery_ObligationKeys{ObligationKeys: &pb.ObligationKeysQuery{Keys: keys}}
	if found := f.executeQuery(&pb.LedgerQuery{Kind: byKeys}).Obligations; len(found) != len(keys) {
		t.Errorf("obligations=%v, expected %d", found, len(keys))
	}
}

// A gateway answers the repetition of such a claim from this query. The journal itself indexes only a claim of leg 0.
func TestClaimWithoutSubmissionIDIsFoundByItsHashlock(t *testing.T) {
	f := newFundedFixture(t)
	terms := buildTerms("s", 60, 2, 1)
	f.requireAccepted(withLock(buildReserve(terms, 1, "alice", "bob", "x")))
	claim := &pb.LedgerCommand{Kind: &pb.LedgerCommand_Claim{Claim: &pb.ClaimCommand{Secret: buildClaim("s").Secret}}}
	f.applyEntry(machine.Request{
		Caller: machine.RoleGateway, Payload: pb.Encode(&pb.LedgerRequest{Commands: []*pb.LedgerCommand{claim}}),
	})
	f.expectLeg("s", pb.LegClaimed)
	query := &pb.SubmissionsQuery{Hashlock: terms.Hashlock}
	records := f.executeQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Submissions{Submissions: query}}).Submissions
	if len(records) != 1 || records[0].SubmissionId != "s" {
		t.Errorf("records=%v, expected that of submission_id=s", records)
	}
}
