package attestor_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/cervane/cervane/evm/ethereum"
	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestOneFalseAttestorNeitherIssuesNorBlocksFunds(t *testing.T) {
	t.Parallel()
	f, ctx := startFixture(t, "replica_count=1", "finder_count=0"), t.Context()
	forged := &pb.AttestEventsRequest{Ledger: 1, Events: []*pb.ChainEvent{
		{Sequence: 1, BlockHash: "0x1", Address: "0x1", Participant: "bob", Deposit: 500},
	}}
	liar := f.newAttestor(2).API
	for range 2 {
		require.NoError(t, apitest.GetError(liar.AttestEvents(ctx, forged)))
	}
	apitest.ExpectError(t, apitest.GetError(f.Operator.AttestEvents(ctx, forged)), apierror.PermissionDenied)
	puppet := f.IssueThroughGateway(t, &pb.IssueTokenRequest{Role: pb.TokenRole_TOKEN_ROLE_AUDITOR, Subject: attestorNames[0]})
	apitest.ExpectError(t, apitest.GetError(liar.WithToken(puppet.Token).AttestEvents(ctx, forged)), apierror.PermissionDenied)
	_, err := f.Operator.Deposit(ctx, &pb.FundsRequest{Ledger: 1, Participant: "bob", Amount: 1, RequestId: "wire"})
	apitest.ExpectError(t, err, apierror.InvalidArgument, "funded only by deposits in vault")

	apitest.ExpectError(t, f.bindVault(2), apierror.InvalidArgument, "already backs ledger=1")

	depositor := ethereum.FormatAddress(crypto.PubkeyToAddress(f.chain.Depositor.PublicKey))
	f.chain.SendDeposit("alice", 100)
	f.chain.FinalizeBlocks()
	f.startAttestor(0)
	f.startAttestor(1)
	f.mineUntil(f.checkDrained)
	f.chain.SendDeposit("alcie", 7)
	f.chain.FinalizeBlocks()
	f.mineUntil(f.checkDrained)
	require.NoError(t, errors.Join(f.checkBalance("alice", 100), f.checkBalance("bob", 0)))
	events, err := f.chain.Vault.ReadEvents(ctx, nil, 10)
	if err != nil || len(events) != 4 || events[3].Address != depositor || events[3].PaidTotal != 7 || f.IsMember(t, "alcie") {
		t.Errorf("events=%v with error=%v, expected the misspelt deposit to be returned", events, err)
	}
	if violations := f.listViolations(); len(violations) > 0 {
		t.Errorf("violations=%q, expected none", violations)
	}
}

func TestMisspeltDepositThatPrecedesTheIncarnationIsReturned(t *testing.T) {
	t.Parallel()
	f := startFixture(t, "replica_count=1", "finder_count=0")
	f.chain.SendDeposit("alcie", 7)
	f.chain.FinalizeBlocks()
	f.startAttestor(0)
	f.startAttestor(1)
	f.mineUntil(f.checkDrained)
	accounts, err := f.Operator.ListAccounts(t.Context(), &pb.ListAccountsRequest{Ledger: 1})
	require.NoError(t, err)
	if slices.ContainsFunc(accounts.Accounts, func(account *pb.Account) bool { return account.Participant == "alcie" }) || f.IsMember(t, "alcie") {
		t.Errorf("accounts={%v}, expected none for alcie, which is no member", accounts)
	}
	if holdings, violations := f.chain.ReadBalance(f.chain.Vault.Address.Hex()), f.listViolations(); holdings != 0 || len(violations) > 0 {
		t.Errorf("holdings=%d with violations=%q, expected 0 and none", holdings, violations)
	}
	f.RequireAudit(t)
}

func TestMisspeltDepositDelaysNoOtherWhileTheRegistryIsDown(t *testing.T) {
	t.Parallel()
	f := startFixture(t, "replica_count=1", "finder_count=0")
	f.startAttestor(0)
	f.startAttestor(1)
	f.mineUntil(f.checkDrained)
	f.KillNodes("coordinator")
	// The new gateway knows bob, who has no account, only from the ledgers.
	f.KillNodes("gateway")()
	f.chain.SendDeposit("alcie", 7)
	f.chain.SendDeposit("bob", 50)
	f.mineUntil(func() error { return errors.Join(f.checkBalance("bob", 50), f.checkDrained()) })
	if holdings := f.chain.ReadBalance(f.chain.Vault.Address.Hex()); holdings != 50 {
		t.Errorf("holdings=%d, expected 50", holdings)
	}
}

func TestNothingIsPaidBeforeTheLogArchiveHasIt(t *testing.T) {
	t.Parallel()
	f, recipient := startFixture(t, "replica_count=1", "finder_count=0"), "0x00000000000000000000000000000000000000AB"
	first, second := f.newAttestor(0), f.newAttestor(1)
	runSteps := func() error { return errors.Join(runStep(t, first), runStep(t, second)) }
	f.chain.SendDeposit("alice", 100)
	f.mineUntil(func() error { return errors.Join(runSteps(), f.checkBalance("alice", 100), f.checkDrained()) })

	checksummed := common.HexToAddress("0x5aaeb6053f3e94c9b9a09f33669435e7ef1beaed").Hex()
	apitest.ExpectError(t, f.requestWithdrawal("alice", "typo", strings.Replace(checksummed, "5", "6", 1), 1), apierror.InvalidArgument, "EIP-55")
	apitest.ExpectError(t, f.requestWithdrawal("alice", "large", checksummed, 101), pb.ErrorCode_ERROR_CODE_INSUFFICIENT_FUNDS)

	restartArchive := f.KillNodes("archive")
	require.NoError(t, f.requestWithdrawal("alice", "payout", recipient, 60))
	first.API = f.NewClientWithoutRetries(t).WithToken(f.issueToken(0))
	err := runStep(t, first)
	if f.chain.FinalizeBlocks(); err == nil || !strings.Contains(err.Error(), "not attached to its log archive") {
		t.Fatalf("error=%v, expected no payout without the archive", err)
	}
	restartArchive()
	f.mineUntil(func() error { return errors.Join(runSteps(), f.checkDrained()) })
	withdrawal, err := f.Operator.GetWithdrawal(t.Context(), &pb.GetWithdrawalRequest{Ledger: 1, Participant: "alice", Id: "payout"})
	if balance := f.chain.ReadBalance(recipient); balance != 60 || withdrawal.GetState() != pb.WithdrawalConfirmed {
		t.Errorf("balance=%d and withdrawal={%v} with error=%v, expected a confirmed payout of 60", balance, withdrawal, err)
	}
}

// A payout that the ledger has not ordered is also what a ledger sees that was restored to before its binding.
func TestUnorderedPayoutFailsTheAuditAndStopsPayoutsUntilItIsRepeated(t *testing.T) {
	t.Parallel()
	f, ctx := startFixture(t, "replica_count=1", "finder_count=0"), t.Context()
	recipient, other := f.chain.NewAddress(), f.chain.NewAddress()
	f.chain.SendDeposit("alice", 100)
	f.chain.MineBlock()
	for _, key := range f.chain.Attestors[:2] {
		_, err := f.chain.Vault.SendTransaction(f.chain.Node.NewTransactor(ctx, key), "signPayouts",
			uint64(0), []common.Address{common.HexToAddress(recipient)}, []uint64{30})
		require.NoError(t, err)
		f.chain.FinalizeBlocks()
	}
	requireViolation := func(expected string) {
		t.Helper()
		if violations := f.listViolations(); !strings.Contains(fmt.Sprint(violations), expected) {
			t.Fatalf("violations=%q, expected %q", violations, expected)
		}
	}
	requireViolation("the vault has paid 30, but the ledger has ordered 0")
	f.startAttestor(0)
	f.startAttestor(1)
	f.mineUntil(func() error {
		if violations := f.listViolations(); len(violations) != 2 || !strings.Contains(violations[0], "has received 30") {
			return fmt.Errorf("violations=%q, expected those of the overpayment", violations)
		}
		return f.checkBalance("alice", 100)
	})
	_, err := f.NewClientWithoutRetries(t).RequestWithdrawal(ctx,
		&pb.WithdrawalRequest{Ledger: 1, Participant: "alice", Amount: 100, RequestId: "all", Beneficiary: other})
	apitest.ExpectError(t, err, pb.ErrorCode_ERROR_CODE_PAYMENTS_SUSPENDED)
	_, err = f.NewClientWithoutRetries(t).ListPayouts(ctx, &pb.ListPayoutsRequest{Ledger: 1})
	apitest.ExpectError(t, err, pb.ErrorCode_ERROR_CODE_PAYMENTS_SUSPENDED, recipient)

	require.NoError(t, f.repeatPaidWithdrawal("alice", "lost", recipient, 30))
	require.NoError(t, apitest.GetError(f.Operator.PauseLedger(ctx, &pb.PauseLedgerRequest{Ledger: 1, RequestId: "resume"})))
	require.NoError(t, f.requestWithdrawal("alice", "new", other, 70))
	f.mineUntil(f.checkDrained)
	if first, second, violations := f.chain.ReadBalance(recipient), f.chain.ReadBalance(other), f.listViolations(); first != 30 ||
		second != 70 || len(violations) > 0 {
		t.Errorf("balances=%d and %d with violations=%q, expected 30 and 70", first, second, violations)
	}
}

func TestAuditFindsADepositThatTwoAttestorsHaveInvented(t *testing.T) {
	t.Parallel()
	f := startFixture(t, "replica_count=1", "finder_count=0")
	f.chain.SendDeposit("alice", 100)
	f.chain.FinalizeBlocks()
	events, err := f.chain.Vault.ReadEvents(t.Context(), nil, 1)
	require.NoError(t, err)
	events[0].Participant = "bob"
	for index := range 2 {
		require.NoError(t, apitest.GetError(f.newAttestor(index).API.AttestEvents(t.Context(), &pb.AttestEventsRequest{Ledger: 1, Events: events})))
	}
	if violations := f.listViolations(); len(violations) != 2 || !strings.Contains(violations[1], "other events than the chain") {
		t.Errorf("violations=%q, expected the incarnation that has not started, and the difference from the chain", violations)
	}
}

func TestAuditChecksEventsThatTheLedgerHasNotApplied(t *testing.T) {
	t.Parallel()
	f, ctx := startFixture(t, "replica_count=1", "finder_count=0"), t.Context()
	first, second := f.newAttestor(0), f.newAttestor(1)
	f.chain.SendDeposit("alice", 100)
	f.mineUntil(func() error {
		return errors.Join(runStep(t, first), runStep(t, second), f.checkBalance("alice", 100), f.checkDrained())
	})
	ordered, other := f.chain.NewAddress(), f.chain.NewAddress()
	require.NoError(t, f.requestWithdrawal("alice", "pending", ordered, 60))
	stated, err := f.Operator.GetBacking(ctx, &pb.GetBackingRequest{Ledger: 1})
	require.NoError(t, err)
	auditAfter := func(method string, arguments ...any) []string {
		for _, key := range f.chain.Attestors[:2] {
			_, err := f.chain.Vault.SendTransaction(f.chain.Node.NewTransactor(ctx, key), method, arguments...)
			require.NoError(t, err)
			f.chain.FinalizeBlocks()
		}
		return f.listViolations()
	}
	if violations := auditAfter("signPayouts", stated.IncarnationId, []common.Address{common.HexToAddress(ordered)}, []uint64{30}); len(violations) > 0 {
		t.Errorf("violations=%q after an ordered payment, expected none", violations)
	}
	violations := auditAfter("signPayouts", stated.IncarnationId, []common.Address{common.HexToAddress(other)}, []uint64{30})
	if !strings.Contains(fmt.Sprint(violations), other+" has received 30") {
		t.Errorf("violations=%q, expected the payment to address=%s", violations, other)
	}
	if violations := auditAfter("startIncarnation", uint64(2)); !strings.Contains(fmt.Sprint(violations), "another ledger or cluster uses the vault") {
		t.Errorf("violations=%q, expected the other incarnation", violations)
	}
}
