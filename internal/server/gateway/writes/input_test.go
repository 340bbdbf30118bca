package writes_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/api/contract"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestBadInputChangesNothing(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, append(apitest.SingleProcessGroups, "ledger.3.currency=EUR")...)
	f.ApplyWrites(t, apitest.NewPost(1, "alice", "used", "bob", 5), apitest.NewDeposit(1, "alice", "used", 5))
	f.SubmitAndExpect(t, f.PrepareCycle(t, "used", 5, 1, 2), pb.CycleStatus_CYCLE_STATUS_SETTLED)
	cursorsBefore := f.GetEventCursors(t)

	t.Run("writes", func(t *testing.T) { testMalformedWrites(t, f) })
	t.Run("submissions", func(t *testing.T) { testMalformedSubmissions(t, f) })
	t.Run("reused IDs", func(t *testing.T) {
		ctx := apitest.NewTestContext(t)
		apitest.ExpectError(t, apitest.GetError(f.Operator.PostObligation(ctx, apitest.NewPost(1, "alice", "used", "bob", 6).GetPost())),
			pb.ErrorCode_ERROR_CODE_ID_CONFLICT, "used")
		apitest.ExpectError(t, apitest.GetError(f.Operator.Deposit(ctx, apitest.NewDeposit(1, "alice", "used", 6).GetDeposit())),
			pb.ErrorCode_ERROR_CODE_ID_CONFLICT, "used")
		apitest.ExpectError(t, apitest.GetError(f.Operator.SubmitCycle(ctx, apitest.NewSubmission("used", 4, 1, 2))),
			pb.ErrorCode_ERROR_CODE_ID_CONFLICT, "used")
		result, err := f.Operator.Deposit(ctx, apitest.NewDeposit(1, "alice", "used", 5).GetDeposit())
		if err != nil || !result.Duplicate || result.Account.Balance != 5 {
			t.Errorf("the repeated deposit returned {%v}, %v, expected a duplicate with balance=5", result, err)
		}
		f.SubmitAndExpect(t, apitest.NewSubmission("used", 5, 1, 2), pb.CycleStatus_CYCLE_STATUS_SETTLED)
	})
	t.Run("oversized batches", func(t *testing.T) {
		ctx := apitest.NewTestContext(t)
		writes := slices.Repeat([]*pb.Write{apitest.NewPost(1, "alice", "new", "bob", 1)}, client.MaxBatchItems+1)
		apitest.ExpectError(t, apitest.GetError(f.Operator.WriteBatch(ctx, &pb.WriteBatchRequest{Writes: writes})),
			pb.ErrorCode_ERROR_CODE_BATCH_TOO_LARGE, "10001")
		submissions := slices.Repeat([]*pb.CycleSubmission{apitest.NewSubmission("new", 1, 1, 2)}, client.MaxBatchItems+1)
		apitest.ExpectError(t, apitest.GetError(f.Operator.SubmitCycles(ctx, &pb.SubmitCyclesRequest{Submissions: submissions})),
			pb.ErrorCode_ERROR_CODE_BATCH_TOO_LARGE, "10001")
		hugePost := apitest.NewPost(1, "alice", strings.Repeat("x", 9<<20), "bob", 1).GetPost()
		apitest.ExpectError(t, apitest.GetError(f.Operator.PostObligation(ctx, hugePost)), pb.ErrorCode_ERROR_CODE_BATCH_TOO_LARGE)
	})

	if cursorsAfter := f.GetEventCursors(t); !slices.Equal(cursorsAfter, cursorsBefore) {
		t.Errorf("event cursors are %v, expected them unchanged at %v", cursorsAfter, cursorsBefore)
	}
}

func testMalformedWrites(t *testing.T, f *apitest.Fixture) {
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
		{apitest.NewPost(1, "alice", "new", "bob", 0), pb.ErrorCode_ERROR_CODE_INVALID_AMOUNT, "amount=0"},
		{apitest.NewPost(1, "alice", "new", "bob", -7), pb.ErrorCode_ERROR_CODE_INVALID_AMOUNT, "amount=-7"},
		{
			apitest.NewPost(1, "alice", "new", "bob", math.MaxInt64), pb.ErrorCode_ERROR_CODE_INVALID_AMOUNT,
			"amount=9223372036854775807",
		},
		{apitest.NewPost(0, "alice", "new", "bob", 1), pb.ErrorCode_ERROR_CODE_UNKNOWN_LEDGER, "ledger=0"},
		{apitest.NewPost(4, "alice", "new", "bob", 1), pb.ErrorCode_ERROR_CODE_UNKNOWN_LEDGER, "ledger=4"},
		{apitest.NewPost(1, "alice", "new", "alice", 1), pb.ErrorCode_ERROR_CODE_SELF_DEBT, `"alice"`},
		{apitest.NewPost(1, "", "new", "bob", 1), pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "debtor is empty"},
		{apitest.NewPost(1, "alice", "", "bob", 1), pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "id is empty"},
		{apitest.NewPost(1, "alice", "\xff\x00", "bob", 1), pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "UTF-8"},
		{apitest.NewDeposit(1, "alice", "", 1), pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "request_id is empty"},
		{apitest.NewDeposit(1, "alice", "new", -1), pb.ErrorCode_ERROR_CODE_INVALID_AMOUNT, "amount=-1"},
		{newTransfer("$issuer", "alice"), pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "reserved"},
		{newTransfer("alice", "alice"), pb.ErrorCode_ERROR_CODE_SELF_DEBT, `"alice"`},
		{&pb.Write{}, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "has no kind"},
	}
	for index, testCase := range testCases {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			batch := &pb.WriteBatchRequest{Writes: []*pb.Write{apitest.NewPost(2, "alice", "valid", "bob", 1), testCase.write}}
			apitest.ExpectError(t, apitest.GetError(f.Operator.WriteBatch(apitest.NewTestContext(t), batch)), testCase.expectedCode,
				"writes[1]", testCase.expectedText)
		})
	}
}

func testMalformedSubmissions(t *testing.T, f *apitest.Fixture) {
	openChain := apitest.NewSubmission("open", 1, 1, 2)
	openChain.Legs[1].Payee = "stranger"
	testCases := []struct {
		submission   *pb.CycleSubmission
		expectedCode pb.ErrorCode
		expectedText string
	}{
		{openChain, pb.ErrorCode_ERROR_CODE_CHAIN_NOT_CLOSED, "stranger"},
		{apitest.NewSubmission("one-hop", 1, 1), pb.ErrorCode_ERROR_CODE_INVALID_HOP_COUNT, "1 legs"},
		{
			apitest.NewSubmission("nine-hops", 1, slices.Repeat([]uint32{1}, 9)...),
			pb.ErrorCode_ERROR_CODE_INVALID_HOP_COUNT, "9 legs",
		},
		{apitest.NewSubmission("zero", 0, 1, 2), pb.ErrorCode_ERROR_CODE_INVALID_AMOUNT, "amount=0"},
		{apitest.NewSubmission("unknown-ledger", 1, 1, 15), pb.ErrorCode_ERROR_CODE_UNKNOWN_LEDGER, "ledger=15"},
		{apitest.NewSubmission("two-currencies", 1, 1, 3), pb.ErrorCode_ERROR_CODE_CURRENCY_MISMATCH, "EUR"},
		{apitest.NewSubmission("finder/1", 1, 1, 2), pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "reserved prefix"},
	}
	for _, testCase := range testCases {
		t.Run(testCase.submission.SubmissionId, func(t *testing.T) {
			batch := &pb.SubmitCyclesRequest{
				Submissions: []*pb.CycleSubmission{apitest.NewSubmission("valid", 1, 1, 2), testCase.submission},
			}
			apitest.ExpectError(t, apitest.GetError(f.Operator.SubmitCycles(apitest.NewTestContext(t), batch)), testCase.expectedCode,
				"submissions[1]", testCase.expectedText)
		})
	}
	truncated := &pb.SubmitCyclesRequest{Submissions: []*pb.CycleSubmission{apitest.NewSubmission("valid", 1, 1, 2), {}}}
	truncated.Submissions[1].ProtoReflect().SetUnknown([]byte{0x0a, 9})
	apitest.ExpectError(t, apitest.GetError(f.Operator.SubmitCycles(apitest.NewTestContext(t), truncated)),
		pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "decode submissions[1]")
}

func TestStatedCurrencyMustMatchLedger(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, append(apitest.SingleProcessGroups, "ledger.3.currency=EUR")...)
	ctx, api := apitest.NewTestContext(t), f.Operator
	f.ApplyWrites(t, apitest.NewDeposit(3, "alice", "a", 100), apitest.NewDeposit(3, "bob", "b", 100),
		apitest.NewPost(3, "alice", "old", "bob", 5))
	submission := f.PrepareCycle(t, "ring", 5, 3, 3)
	executeWrites := func(currency string) []error {
		submission.Currency = currency
		funds := &pb.FundsRequest{Ledger: 3, Participant: "alice", Amount: 1, RequestId: "funds", Currency: currency}
		return []error{
			apitest.GetError(api.Deposit(ctx, funds)),
			apitest.GetError(api.Withdraw(ctx, funds)),
			apitest.GetError(api.PostObligation(ctx, &pb.PostObligationRequest{
				Ledger: 3, Debtor: "alice", Id: "new", Creditor: "bob", Amount: 1, Currency: currency,
			})),
			apitest.GetError(api.AmendObligation(ctx, &pb.AmendObligationRequest{
				Ledger: 3, Debtor: "alice", Id: "old", Amount: 6, RequestId: "amend", Currency: currency,
			})),
			apitest.GetError(api.Transfer(ctx, &pb.TransferRequest{
				Ledger: 3, Payer: "alice", Payee: "bob", Amount: 1, RequestId: "transfer", Currency: currency,
			})),
			apitest.GetError(api.ConfigureParticipant(ctx, &pb.ConfigureParticipantRequest{
				Ledgers: []uint32{
					3,
				},
				Participant: "alice",
				EscrowCap:   new(int64(9)),
				RequestId:   "cap",
				Currency:    currency,
			})),
			apitest.GetError(api.SubmitCycle(ctx, submission)),
		}
	}
	cursorsBefore := f.GetEventCursors(t)
	for _, err := range executeWrites("USD") {
		apitest.ExpectError(t, err, pb.ErrorCode_ERROR_CODE_CURRENCY_MISMATCH, `currency="USD"`, "ledger=3 is in EUR")
	}
	if cursorsAfter := f.GetEventCursors(t); !slices.Equal(cursorsAfter, cursorsBefore) {
		t.Errorf("event cursors are %v, expected them unchanged at %v", cursorsAfter, cursorsBefore)
	}
	for _, err := range executeWrites("eur") {
		require.NoError(t, err)
	}
}

func TestPaddedIDsAreRefused(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, apitest.SingleProcessGroups...)
	ctx := apitest.NewTestContext(t)
	for _, err := range []error{
		apitest.GetError(f.Operator.PostObligation(ctx, apitest.NewPost(1, "alice", "invoice-1 ", "bob", 5).GetPost())),
		apitest.GetError(f.Operator.Deposit(ctx, apitest.NewDeposit(1, "alice", "\u00a0wire-1", 5).GetDeposit())),
		apitest.GetError(f.Operator.SubmitCycle(ctx, apitest.NewSubmission("ring\u200b", 5, 1, 2))),
	} {
		apitest.ExpectError(t, err, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "begins or ends with a space")
	}
}

// The gateway adds the debtor's name to each post of a participant.
func TestLargestBatchIsAppliedAndAnswered(t *testing.T) {
	f, debtor := apitest.StartFixture(t, apitest.SingleProcessGroups...), strings.Repeat("d", swap.MaxIDBytes)
	creditor := strings.Repeat("c", swap.MaxIDBytes)
	f.AddMembers(t, debtor, creditor)
	posts, holds := &pb.WriteBatchRequest{}, &pb.WriteBatchRequest{}
	for index := range contract.MaxBatchItems {
		id := fmt.Sprintf("%0*d", swap.MaxIDBytes, index)
		write := apitest.NewPost(1, "", id, creditor, 1)
		write.GetPost().Reference, write.GetPost().CounterpartyId = strings.Repeat("r", 430), id
		posts.Writes = append(posts.Writes, write)
		hold := &pb.HoldObligationRequest{Ledger: 1, Id: id, RequestId: id}
		holds.Writes = append(holds.Writes, &pb.Write{Kind: &pb.Write_Hold{Hold: hold}})
	}
	if size := posts.SizeVT(); size > contract.MaxRequestBytes || size < contract.MaxRequestBytes*99/100 {
		t.Fatalf("the batch has %d bytes, expected just under %d", size, contract.MaxRequestBytes)
	}
	api := f.NewParticipantClient(debtor)
	// The result of each hold has the whole obligation.
	for _, request := range []*pb.WriteBatchRequest{posts, holds} {
		response, err := api.WriteBatch(apitest.NewTestContext(t), request)
		require.NoError(t, err)
		for _, result := range response.Results {
			if result.Error != nil {
				t.Fatalf("write %d has error=%v, expected none", result.Index, result.Error)
			}
		}
		t.Logf("response_bytes=%d", response.SizeVT())
	}
}

func TestPaymentsAndHoldsAreLimitedToTheParties(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, "finder_count=0", "replica_count=1")
	ctx, notFound := t.Context(), pb.ErrorCode_ERROR_CODE_NOT_FOUND
	f.ApplyWrites(t, apitest.NewDeposit(1, "debtor", "d", 100), apitest.NewDeposit(1, "other", "o", 100),
		apitest.NewPost(1, "debtor", "invoice", "creditor", 60))
	debtor, creditor := f.NewParticipantClient("debtor"), f.NewParticipantClient("creditor")
	other := f.NewParticipantClient("other")

	payment := &pb.PayObligationRequest{Ledger: 1, Debtor: "debtor", Id: "invoice", RequestId: "pay"}
	apitest.ExpectError(t, apitest.GetError(debtor.PayObligation(ctx, payment)), pb.ErrorCode_ERROR_CODE_INVALID_AMOUNT)
	payment.Amount = 10
	apitest.ExpectError(t, apitest.GetError(creditor.PayObligation(ctx, payment)), apierror.PermissionDenied)
	if paid, err := debtor.PayObligation(ctx, payment); paid.GetObligation().GetSettled() != 10 ||
		paid.Account.Balance != 90 {
		t.Fatalf("PayObligation = %v, %v; expected settled=10 and balance=90", paid, err)
	}

	hold := &pb.HoldObligationRequest{Ledger: 1, Debtor: "debtor", Id: "invoice", RequestId: "hold"}
	apitest.ExpectError(t, apitest.GetError(other.HoldObligation(ctx, hold)), notFound)
	if held, err := creditor.HoldObligation(ctx, hold); !held.GetObligation().GetHeldByCreditor() ||
		held.Account != nil {
		t.Fatalf("HoldObligation = %v, %v; expected held_by_creditor and no account", held, err)
	}
	hold.Party, hold.Release = "creditor", true
	apitest.ExpectError(t, apitest.GetError(debtor.HoldObligation(ctx, hold)), apierror.PermissionDenied)

	payments := &pb.ListPaymentsRequest{Ledger: 1, Debtor: "debtor", Id: "invoice"}
	apitest.ExpectError(t, apitest.GetError(other.ListPayments(ctx, payments)), notFound)
	if listed, err := creditor.ListPayments(ctx, payments); len(listed.GetPayments()) != 1 {
		t.Errorf("ListPayments = %v, %v; expected one payment", listed, err)
	}
	apitest.ExpectError(t, apitest.GetError(other.ListPositions(ctx, &pb.ListPositionsRequest{Participant: "debtor"})), apierror.PermissionDenied)

	// The creditor's event of the payment does not show the debtor's balance.
	for _, event := range apitest.CollectEvents(t, creditor, &pb.StreamParticipantEventsRequest{}) {
		if event.GetTransfer().GetPayerBalance() != 0 {
			t.Errorf("event={%v}, expected no payer_balance", event)
		}
	}
}
