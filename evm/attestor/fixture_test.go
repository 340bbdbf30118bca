package attestor_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/cervane/cervane/evm/attestor"
	"github.com/cervane/cervane/evm/backing"
	"github.com/cervane/cervane/evm/ethereum/anviltest"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/auth"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

var attestorNames = []string{"first", "second", "third"}

// fixture is a cluster whose ledger 1 has a vault.
type fixture struct {
	*apitest.Fixture
	t     *testing.T
	chain *anviltest.Harness
}

func startFixture(t *testing.T, overrides ...string) *fixture {
	f := startUnboundFixture(t, overrides...)
	require.NoError(t, f.bindVault(1))
	return f
}

func startUnboundFixture(t *testing.T, overrides ...string) *fixture {
	f := &fixture{t: t, chain: anviltest.Start(t), Fixture: apitest.StartFixture(t, append(overrides, "ledger_count=2")...)}
	f.AddMembers(t, "alice", "bob")
	return f
}

func (f *fixture) bindVault(ledger uint32) error {
	return f.sendBinding(&pb.BindVaultRequest{Ledger: ledger, RequestId: "bind"})
}

func (f *fixture) takeVaultOver() error {
	return f.sendBinding(&pb.BindVaultRequest{Ledger: 1, RequestId: "takeover", IsTakeover: true})
}

func (f *fixture) sendBinding(request *pb.BindVaultRequest) error {
	request.Vault = f.chain.Vault.DescribeVault()
	request.Vault.Attestors, request.Vault.MinPayout = attestorNames, 1
	return apitest.GetError(f.Operator.BindVault(f.t.Context(), request))
}

func (f *fixture) issueToken(index int) string {
	token, _, err := f.IssueToken(auth.ScopeAuditor, attestorNames[index], time.Hour)
	require.NoError(f.t, err)
	return token
}

func (f *fixture) newAttestor(index int) *attestor.Attestor {
	adapter, err := f.chain.Chain.OpenAdapter(f.t.Context(), f.chain.ProxyAddress, f.chain.Attestors[index])
	require.NoError(f.t, err)
	return &attestor.Attestor{
		API: f.Operator.WithToken(f.issueToken(index)), Name: attestorNames[index], Ledger: 1, Adapter: adapter,
	}
}

// startAttestor returns a function that ends the attestor wherever it is. It stores nothing, so that equals a kill.
func (f *fixture) startAttestor(index int) (stop func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var task sync.WaitGroup
	service := f.newAttestor(index)
	task.Go(func() {
		if err := service.Run(ctx, 50*time.Millisecond, func(error) {}); ctx.Err() == nil {
			f.t.Errorf("attestor=%d has ended: %v", index, err)
		}
	})
	stop = func() { cancel(); task.Wait() }
	f.t.Cleanup(stop)
	return stop
}

// runStep returns the error of one step of service.
func runStep(t *testing.T, service *attestor.Attestor) (stepError error) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	err := service.Run(ctx, 0, func(err error) { stepError = err; cancel() })
	if ctx.Err() == nil {
		return err
	}
	return stepError
}

// mineUntil mines a block before each check.
func (f *fixture) mineUntil(check func() error) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, func() error {
		f.chain.MineBlock()
		return check()
	})
}

func (f *fixture) checkBalance(participant string, expected int64) error {
	account, err := f.Operator.GetAccount(f.t.Context(), &pb.GetAccountRequest{Ledger: 1, Participant: participant})
	if account.GetBalance() != expected {
		return errors.Join(err, fmt.Errorf("participant=%q has balance=%d, expected %d", participant, account.GetBalance(), expected))
	}
	return nil
}

// checkDrained requires that the ledger has applied every finalized event, and has no unpaid payout.
func (f *fixture) checkDrained() error {
	state, stateError := f.chain.Vault.ReadState(f.t.Context())
	stated, err := f.Operator.GetBacking(f.t.Context(), &pb.GetBackingRequest{Ledger: 1})
	if err == nil && (!stated.IsIncarnationStarted || stated.LastEvent.GetSequence() != state.LastSequence || stated.PaidTotal != stated.OrderedTotal) {
		err = fmt.Errorf("backing={%v}, expected sequence=%d and nothing unpaid", stated, state.LastSequence)
	}
	return errors.Join(stateError, err)
}

func (f *fixture) listViolations() []string {
	report, err := backing.AuditLedger(f.t.Context(), f.Operator, 1, f.chain.Vault)
	require.NoError(f.t, err)
	return report.Violations
}

func (f *fixture) requestWithdrawal(participant, id, address string, amount int64) error {
	return apitest.GetError(f.Operator.RequestWithdrawal(f.t.Context(),
		&pb.WithdrawalRequest{Ledger: 1, Participant: participant, Amount: amount, RequestId: id, Beneficiary: address}))
}

func (f *fixture) repeatPaidWithdrawal(participant, id, address string, amount int64) error {
	return apitest.GetError(f.Operator.RequestWithdrawal(f.t.Context(),
		&pb.WithdrawalRequest{Ledger: 1, Participant: participant, Amount: amount, RequestId: id, Beneficiary: address, IsAlreadyPaid: true}))
}
