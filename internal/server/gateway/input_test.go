package gateway_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/cervane/cervane/client"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// getEventCursors returns a value that changes with any change to a ledger or any accepted submission.
func (f *fixture) getEventCursors(t *testing.T) (cursors []uint64) {
	t.Helper()
	status, err := f.operator.GetClusterStatus(newTestContext(t), &pb.GetClusterStatusRequest{})
	requireNoError(t, err)
	for _, ledger := range status.Ledgers {
		cursors = append(cursors, ledger.Status.GetEventCursor())
	}
	return append(cursors, status.Shards[0].Status.GetSubmittedCount())
}

func TestBadInputChangesNothing(t *testing.T) {
	f := startFixture(t, append(singleProcessGroups, "ledger.3.currency=EUR")...)
	f.applyWrites(t, newPost(1, "alice", "used", "bob", 5), newDeposit(1, "alice", "used", 5))
	f.submitAndExpect(t, f.prepareCycle(t, "used", 5, 1, 2), pb.CycleStatus_CYCLE_STATUS_SETTLED)
	cursorsBefore := f.getEventCursors(t)

	t.Run("writes", func(t *testing.T) { testMalformedWrites(t, f) })
	t.Run("submissions", func(t *testing.T) { testMalformedSubmissions(t, f) })
	t.Run("reused IDs", func(t *testing.T) {
		ctx := newTestContext(t)
		expectError(t, getError(f.operator.PostObligation(ctx, newPost(1, "alice", "used", "bob", 6).GetPost())),
			pb.ErrorCode_ERROR_CODE_ID_CONFLICT, "used")
		expectError(t, getError(f.operator.Deposit(ctx, newDeposit(1, "alice", "used", 6).GetDeposit())),
			pb.ErrorCode_ERROR_CODE_ID_CONFLICT, "used")
		expectError(t, getError(f.operator.SubmitCycle(ctx, newSubmission("used", 4, 1, 2))),
			pb.ErrorCode_ERROR_CODE_ID_CONFLICT, "used")
		result, err := f.operator.Deposit(ctx, newDeposit(1, "alice", "used", 5).GetDeposit())
		if err != nil || !result.Duplicate || result.Account.Balance != 5 {
			t.Errorf("the repeated deposit returned {%v}, %v, expected a duplicate with balance=5", result, err)
		}
		f.submitAndExpect(t, newSubmission("used", 5, 1, 2), pb.CycleStatus_CYCLE_STATUS_SETTLED)
	})
	t.Run("oversized batches", func(t *testing.T) {
		ctx := newTestContext(t)
		writes := slices.Repeat([]*pb.Write{newPost(1, "alice", "new", "bob", 1)}, client.MaxBatchItems+1)
		expectError(t, getError(f.operator.WriteBatch(ctx, &pb.WriteBatchRequest{Writes: writes})),
			pb.ErrorCode_ERROR_CODE_BATCH_TOO_LARGE, "10001")
		submissions := slices.Repeat([]*pb.CycleSubmission{newSubmission("new", 1, 1, 2)}, client.MaxBatchItems+1)
		expectError(t, getError(f.operator.SubmitCycles(ctx, &pb.SubmitCyclesRequest{Submissions: submissions})),
			pb.ErrorCode_ERROR_CODE_BATCH_TOO_LARGE, "10001")
		hugePost := newPost(1, "alice", strings.Repeat("x", 9<<20), "bob", 1).GetPost()
		expectError(t, getError(f.operator.PostObligation(ctx, hugePost)), pb.ErrorCode_ERROR_CODE_BATCH_TOO_LARGE)
	})

	if cursorsAfter := f.getEventCursors(t); !slices.Equal(cursorsAfter, cursorsBefore) {
		t.Errorf("event cursors are %v, expected them unchanged at %v", cursorsAfter, cursorsBefore)
	}
}

func testMalformedWrites(t *testing.T, f *fixture) {
	newTransfer := func(payer, payee string) *pb.Write {
		return &pb.Write{Kind: &pb.Write_Transfer{
			Transfer: &pb.TransferRequest{Ledger: 1, Payer: payer, Payee: payee, Amount: 1, RequestId: "new"},
		}}
	}
	testCases := []struct {
		write        *pb.Write
		expectedCode pb.ErrorCode
		expectedText string
	}{
		{newPost(1, "alice", "new", "bob", 0), pb.ErrorCode_ERROR_CODE_INVALID_AMOUNT, "amount=0"},
		{newPost(1, "alice", "new", "bob", -7), pb.ErrorCode_ERROR_CODE_INVALID_AMOUNT, "amount=-7"},
		{
			newPost(1, "alice", "new", "bob", math.MaxInt64), pb.ErrorCode_ERROR_CODE_INVALID_AMOUNT,
			"amount=9223372036854775807",
		},
		{newPost(0, "alice", "new", "bob", 1), pb.ErrorCode_ERROR_CODE_UNKNOWN_LEDGER, "ledger=0"},
		{newPost(4, "alice", "new", "bob", 1), pb.ErrorCode_ERROR_CODE_UNKNOWN_LEDGER, "ledger=4"},
		{newPost(1, "alice", "new", "alice", 1), pb.ErrorCode_ERROR_CODE_SELF_DEBT, `"alice"`},
		{newPost(1, "", "new", "bob", 1), pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "debtor is empty"},
		{newPost(1, "alice", "", "bob", 1), pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "id is empty"},
		{newPost(1, "alice", "\xff\x00", "bob", 1), pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "UTF-8"},
		{newDeposit(1, "alice", "", 1), pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "request_id is empty"},
		{newDeposit(1, "alice", "new", -1), pb.ErrorCode_ERROR_CODE_INVALID_AMOUNT, "amount=-1"},
		{newTransfer("$issuer", "alice"), pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "reserved"},
		{newTransfer("alice", "alice"), pb.ErrorCode_ERROR_CODE_SELF_DEBT, `"alice"`},
		{&pb.Write{}, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "expected one of"},
	}
	for index, testCase := range testCases {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			batch := &pb.WriteBatchRequest{Writes: []*pb.Write{newPost(2, "alice", "valid", "bob", 1), testCase.write}}
			expectError(t, getError(f.operator.WriteBatch(newTestContext(t), batch)), testCase.expectedCode,
				"writes[1]", testCase.expectedText)
		})
	}
}

func testMalformedSubmissions(t *testing.T, f *fixture) {
	openChain := newSubmission("open", 1, 1, 2)
	openChain.Legs[1].Payee = "stranger"
	testCases := []struct {
		submission   *pb.CycleSubmission
		expectedCode pb.ErrorCode
		expectedText string
	}{
		{openChain, pb.ErrorCode_ERROR_CODE_CHAIN_NOT_CLOSED, "stranger"},
		{newSubmission("one-hop", 1, 1), pb.ErrorCode_ERROR_CODE_INVALID_HOP_COUNT, "1 legs"},
		{
			newSubmission("nine-hops", 1, slices.Repeat([]uint32{1}, 9)...),
			pb.ErrorCode_ERROR_CODE_INVALID_HOP_COUNT, "9 legs",
		},
		{newSubmission("zero", 0, 1, 2), pb.ErrorCode_ERROR_CODE_INVALID_AMOUNT, "amount=0"},
		{newSubmission("unknown-ledger", 1, 1, 15), pb.ErrorCode_ERROR_CODE_UNKNOWN_LEDGER, "ledger=15"},
		{newSubmission("two-currencies", 1, 1, 3), pb.ErrorCode_ERROR_CODE_CURRENCY_MISMATCH, "EUR"},
		{newSubmission("finder/1", 1, 1, 2), pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "reserved prefix"},
	}
	for _, testCase := range testCases {
		t.Run(testCase.submission.SubmissionId, func(t *testing.T) {
			batch := &pb.SubmitCyclesRequest{
				Submissions: []*pb.CycleSubmission{newSubmission("valid", 1, 1, 2), testCase.submission},
			}
			expectError(t, getError(f.operator.SubmitCycles(newTestContext(t), batch)), testCase.expectedCode,
				"submissions[1]", testCase.expectedText)
		})
	}
	truncated := &pb.SubmitCyclesRequest{Submissions: []*pb.CycleSubmission{newSubmission("valid", 1, 1, 2), {}}}
	truncated.Submissions[1].ProtoReflect().SetUnknown([]byte{0x0a, 9})
	expectError(t, getError(f.operator.SubmitCycles(newTestContext(t), truncated)),
		pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "decode submissions[1]")
}
