package ledger_test

import (
	"bytes"
	"math"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestRejectedCommandChangesNothing(t *testing.T) {
	setOffWithoutFunding := buildLastLeg("s", "x", 10)
	setOffWithoutFunding.Leg.SetOff = true
	unstaggered := buildLastLeg("s", "x", 10)
	unstaggered.Terms.StaggerMs = -staggerMS
	testCases := []struct {
		name     string
		command  any
		expected pb.ErrorCode
	}{
		{"zero amount", &pb.PostCommand{Debtor: "a", Id: "1", Creditor: "b"}, pb.ErrorCode_ERROR_CODE_INVALID_AMOUNT},
		{
			"overflowing amount", &pb.PostCommand{Debtor: "a", Id: "1", Creditor: "b", Amount: math.MaxInt64},
			pb.ErrorCode_ERROR_CODE_INVALID_AMOUNT,
		},
		{
			"debt to oneself", &pb.PostCommand{Debtor: "a", Id: "1", Creditor: "a", Amount: 1},
			pb.ErrorCode_ERROR_CODE_SELF_DEBT,
		},
		{
			"debt of the issuer", &pb.PostCommand{Debtor: swap.Issuer, Id: "1", Creditor: "a", Amount: 1},
			pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
		},
		{
			"reused ID", &pb.PostCommand{Debtor: "alice", Id: "x", Creditor: "bob", Amount: 99},
			pb.ErrorCode_ERROR_CODE_ID_CONFLICT,
		},
		{
			"unknown obligation", &pb.AmendCommand{RequestId: "r", Debtor: "bob", Id: "x", Amount: 1},
			pb.ErrorCode_ERROR_CODE_NOT_FOUND,
		},
		{
			"overdraft", &pb.TransferCommand{RequestId: "r", Payer: "alice", Payee: "bob", Amount: 101},
			pb.ErrorCode_ERROR_CODE_INSUFFICIENT_FUNDS,
		},
		{
			"unknown payee", &pb.TransferCommand{RequestId: "r", Payer: "alice", Payee: "bbo", Amount: 1},
			pb.ErrorCode_ERROR_CODE_NOT_FOUND,
		},
		{
			"no request ID", &pb.TransferCommand{Payer: "alice", Payee: "bob", Amount: 1},
			pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
		},
		{"reversed timeouts", unstaggered, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT},
		{"set-off without funding", setOffWithoutFunding, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT},
		{"wrong secret", buildClaim("unknown"), pb.ErrorCode_ERROR_CODE_NOT_FOUND},
		{
			"relay with a gap", &pb.RelayCommand{SourceLedger: 2, FromMs: 1, ToMs: 2},
			pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
		},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			f := newFundedFixture(t)
			before := f.getOpenState()
			f.expectCode(testCase.command, testCase.expected)
			after := f.getOpenState()
			after.Cursor, after.Status.Cursor = before.Cursor, before.Cursor
			if !proto.Equal(before, after) {
				t.Errorf("state={%v}, expected {%v}", after, before)
			}
		})
	}
}

func TestCommandsRequireTheirRole(t *testing.T) {
	testCases := []struct {
		role    machine.Role
		command any
	}{
		{machine.RoleGateway, buildLastLeg("s", "x", 10)},
		{machine.RoleGateway, buildCancel(buildLastLeg("s", "x", 10))},
		{machine.RoleGateway, &pb.ClaimCommand{Secret: getSecret("s"), FollowUp: true}},
		{machine.RoleLedger, &pb.RelayCommand{SourceLedger: 2, ToMs: 5}},
		{machine.RoleCoordinator, &pb.TransferCommand{RequestId: "r", Payer: "alice", Payee: "bob", Amount: 1}},
		{machine.RoleFinder, &pb.PostCommand{Debtor: "a", Id: "1", Creditor: "b", Amount: 1}},
	}
	for _, testCase := range testCases {
		result := newFundedFixture(t).executeAs(testCase.role, testCase.command)
		if result.Error.GetCode() != pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED {
			t.Errorf("%T from role=%d has error=%v, expected PERMISSION_DENIED",
				testCase.command, testCase.role, result.Error)
		}
	}
}

func TestRequestIDKeepsItsFirstResult(t *testing.T) {
	f := newFundedFixture(t)
	small := &pb.TransferCommand{RequestId: "small", Payer: "alice", Payee: "bob", Amount: 10}
	large := &pb.TransferCommand{RequestId: "large", Payer: "alice", Payee: "bob", Amount: 500}
	f.requireAccepted(small)
	f.expectCode(large, pb.ErrorCode_ERROR_CODE_INSUFFICIENT_FUNDS)
	f.depositFunds("alice", 1000)
	f.restartLedger()
	if !f.requireAccepted(small).Duplicate {
		t.Error("repeated transfer has duplicate=false")
	}
	f.expectCode(large, pb.ErrorCode_ERROR_CODE_INSUFFICIENT_FUNDS)
	small.Amount++
	f.expectCode(small, pb.ErrorCode_ERROR_CODE_ID_CONFLICT)
	f.expectFunds("bob", 10, 0, 0)
}

func TestRejectedPostStaysRejected(t *testing.T) {
	f := newFixture(t)
	post := &pb.PostCommand{Debtor: "alice", Id: "x", Creditor: "bob", Amount: 1}
	f.requireAccepted(&pb.ConfigureAccountCommand{RequestId: "suspend", Participant: "alice", Suspended: new(true)})
	f.expectCode(post, pb.ErrorCode_ERROR_CODE_SUSPENDED)
	f.requireAccepted(&pb.ConfigureAccountCommand{RequestId: "resume", Participant: "alice", Suspended: new(false)})
	f.restartLedger()
	f.expectCode(post, pb.ErrorCode_ERROR_CODE_SUSPENDED)
	post.Amount++
	f.expectCode(post, pb.ErrorCode_ERROR_CODE_ID_CONFLICT)
	post.Id = "y"
	f.requireAccepted(post)
}

func TestSettledObligationIsNotPostedAgain(t *testing.T) {
	f := newFundedFixture(t)
	f.requireAccepted(withLock(buildLastLeg("s", "x", 100)))
	f.requireAccepted(buildClaim("s"))
	result := f.requireAccepted(&pb.PostCommand{Debtor: "alice", Id: "x", Creditor: "bob", Amount: 100})
	state := f.getObligation("alice", "x").State
	if !result.Duplicate || state != pb.ObligationState_OBLIGATION_STATE_SETTLED {
		t.Errorf("duplicate=%t state=%s, expected a duplicate of a settled obligation", result.Duplicate, state)
	}
	f.expectCode(&pb.AmendCommand{RequestId: "r", Debtor: "alice", Id: "x", Amount: 200},
		pb.ErrorCode_ERROR_CODE_OBLIGATION_CLOSED)
}

func TestCancellationSparesOnlyThePendingPart(t *testing.T) {
	for name, expectedSettled := range map[string]int64{"claimed": 40, "refunded": 0} {
		t.Run(name, func(t *testing.T) {
			f := newFundedFixture(t)
			reserve := withLock(buildLastLeg("s", "x", 40))
			f.requireAccepted(reserve)
			f.expectCode(&pb.AmendCommand{RequestId: "a", Debtor: "alice", Id: "x", Amount: 39},
				pb.ErrorCode_ERROR_CODE_AMOUNT_COMMITTED)
			f.requireAccepted(&pb.CancelObligationCommand{RequestId: "c", Debtor: "alice", Id: "x"})
			if expectedSettled > 0 {
				f.requireAccepted(buildClaim("s"))
			} else {
				f.requireAccepted(buildCancel(reserve))
			}
			actual := f.getObligation("alice", "x")
			if actual.State != pb.ObligationState_OBLIGATION_STATE_CANCELLED || actual.Settled != expectedSettled ||
				actual.Cancelled != 100-expectedSettled {
				t.Errorf("obligation={%v}, expected CANCELLED with settled=%d", actual, expectedSettled)
			}
		})
	}
}

func TestRevocationOutlivesItsToken(t *testing.T) {
	f := newFixture(t)
	f.requireAccepted(&pb.RevokedToken{TokenId: "old", ExpiresAtMs: startMS})
	f.requireAccepted(&pb.RevokedToken{TokenId: "recent", ExpiresAtMs: startMS + 7_000_000})
	f.advanceTo(startMS + 7_200_000)
	f.requireAccepted(&pb.RevokedToken{TokenId: "new", ExpiresAtMs: math.MaxInt64})
	f.restartLedger()
	if tokens := f.ledger.GetStatus().RevokedTokens; len(tokens) != 2 || tokens[0].TokenId != "recent" {
		t.Errorf("revoked_tokens=%v, expected recent and new", tokens)
	}
}

func TestRestoreRefusesUnknownFormatVersion(t *testing.T) {
	f := newFundedFixture(t)
	var snapshot pb.LedgerSnapshot
	f.decodeMessage(f.takeSnapshot(), &snapshot)
	snapshot.Header.FormatVersion++
	if err := f.ledger.Restore(bytes.NewReader(pb.Encode(&snapshot))); err == nil {
		t.Error("Restore accepted an unknown format_version")
	}
	f.expectFunds("alice", 100, 0, 0)
}

func FuzzRestore(fuzz *testing.F) {
	seed := newFundedFixture(fuzz)
	seed.requireAccepted(withLock(buildLastLeg("locked", "x", 60)))
	seed.requireAccepted(withWait(buildLastLeg("queued", "y", 60)))
	fuzz.Add(seed.takeSnapshot())
	fuzz.Fuzz(func(t *testing.T, encoded []byte) {
		f := newFixture(t)
		if f.ledger.Restore(bytes.NewReader(encoded)) != nil {
			return
		}
		if status := f.ledger.GetStatus(); status.BalanceTotal+status.EscrowTotal != swap.Supply {
			t.Errorf("restored status={%v} does not hold the supply", status)
		}
	})
}
