package attestor_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/objectstore"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/operator/recovery"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

// createBackup returns a function that replaces the cluster with one that is restored from the backup.
func (f *fixture) createBackup() (restore func()) {
	t, directory := f.t, filepath.Join(f.t.TempDir(), "backup")
	require.NoError(t, apitest.GetError(recovery.CreateBackup(t.Context(), f.Access, directory, clustertest.WaitTimeout)))
	return func() {
		f.Kill()
		backup, err := recovery.Open(t.Context(), recovery.Source{Location: objectstore.Location{Address: directory}, WorkDirectory: t.TempDir()})
		require.NoError(t, err)
		state, err := backup.FindState(time.Time{})
		require.NoError(t, err)
		restoredDirectory := filepath.Join(t.TempDir(), "restored")
		require.NoError(t, apitest.GetError(backup.Restore(t.Context(), state, restoredDirectory, cluster.Deployment{})))
		f.Cluster = clustertest.StartInDirectory(t, restoredDirectory, append([]string{"ledger_count=2"}, apitest.SingleProcessGroups...)...)
		f.Operator = f.NewOperatorClient()
	}
}

func (f *fixture) resumeLedger(requestID string) error {
	return apitest.GetError(f.Operator.PauseLedger(f.t.Context(), &pb.PauseLedgerRequest{Ledger: 1, RequestId: requestID}))
}

// losePayouts lets alice withdraw 60 of 100, and the new member carol all of her 5, to recipient. More events than one
// report holds precede those payouts.
func (f *fixture) losePayouts(recipient string) {
	stopFirst, stopSecond := f.startAttestor(0), f.startAttestor(1)
	f.AddMembers(f.t, "carol")
	f.chain.SendDeposit("alice", 100)
	f.chain.SendDeposit("carol", 5)
	for index := range swap.MaxAttestedEvents {
		if f.chain.SendDeposit("bob", 1); index%operationsPerRound == 0 {
			f.chain.MineBlock()
		}
	}
	f.mineUntil(func() error { return errors.Join(f.checkBalance("bob", swap.MaxAttestedEvents), f.checkDrained()) })
	require.NoError(f.t, errors.Join(f.requestWithdrawal("alice", "lost", recipient, 60), f.requestWithdrawal("carol", "lost", recipient, 5)))
	f.mineUntil(f.checkDrained)
	stopFirst()
	stopSecond()
}

func TestRestoredLedgerPaysNothingTwice(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct{ hasBinding, isResumedFirst bool }{
		"backup after the binding":   {hasBinding: true},
		"backup before the binding":  {},
		"resumed before the binding": {isResumedFirst: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startUnboundFixture(t, apitest.SingleProcessGroups...)
			recipient, other := f.chain.NewAddress(), f.chain.NewAddress()
			if testCase.hasBinding {
				require.NoError(t, f.bindVault(1))
			}
			restore := f.createBackup()
			require.NoError(t, f.bindVault(1))
			f.losePayouts(recipient)
			restore()
			if testCase.isResumedFirst {
				require.NoError(t, f.resumeLedger("before the binding"))
			}
			api := f.NewClientWithoutRetries(t)
			f.Operator, api = api, f.Operator
			clustertest.WaitUntil(t, func() error { return f.bindVault(1) })
			if testCase.isResumedFirst {
				require.NoError(t, f.takeVaultOver())
			}

			// One step of each attestor applies the first report, which has the deposits without the payouts.
			require.NoError(t, errors.Join(runStep(t, f.newAttestor(0)), runStep(t, f.newAttestor(1)), f.checkBalance("alice", 100)))
			apitest.ExpectError(t, f.requestWithdrawal("alice", "twice", other, 100), pb.ErrorCode_ERROR_CODE_PAYMENTS_SUSPENDED)
			apitest.ExpectError(t, f.resumeLedger("before the incarnation"), apierror.InvalidArgument, "cannot resume yet")
			f.Operator = api
			f.startAttestor(0)
			f.startAttestor(2)
			f.mineUntil(func() error {
				expected := fmt.Sprintf("address=%s has received 65, but the ledger has ordered 0", recipient)
				if violations := f.listViolations(); len(violations) == 0 || violations[0] != expected {
					return fmt.Errorf("violations=%q, expected %q", violations, expected)
				}
				return nil
			})
			apitest.ExpectError(t, f.resumeLedger("before the repetition"), apierror.InvalidArgument, recipient)
			require.NoError(t, errors.Join(f.repeatPaidWithdrawal("alice", "lost", recipient, 60), f.repeatPaidWithdrawal("carol", "lost", recipient, 5)))
			require.NoError(t, errors.Join(f.resumeLedger("last"), f.requestWithdrawal("alice", "rest", other, 40)))
			f.mineUntil(f.checkDrained)
			if first, second, violations := f.chain.ReadBalance(recipient), f.chain.ReadBalance(other), f.listViolations(); first != 65 ||
				second != 40 || len(violations) > 0 {
				t.Errorf("balances=%d and %d with violations=%q, expected 65 and 40", first, second, violations)
			}
			f.RequireAudit(t)
		})
	}
}

func startClustersOfOneVault(t *testing.T) (first, second *fixture) {
	first = startFixture(t, apitest.SingleProcessGroups...)
	second = &fixture{t: t, chain: first.chain, Fixture: apitest.StartFixture(t, append(apitest.SingleProcessGroups, "ledger_count=2")...)}
	second.AddMembers(t, "alice")
	require.NoError(t, second.bindVault(1))
	return first, second
}

// runSteps runs one step of each attestor of indexes, and mines no block.
func (f *fixture) runSteps(indexes ...int) {
	f.t.Helper()
	for _, index := range indexes {
		require.NoError(f.t, runStep(f.t, f.newAttestor(index)))
	}
}

// checkStarted finalizes every block, lets the ledger apply them, and requires that its incarnation is the vault's.
func (f *fixture) checkStarted() error {
	f.chain.FinalizeBlocks()
	f.runSteps(0, 1)
	return f.checkDrained()
}

func TestSecondClusterDoesNotFenceAnIncarnationThatIsNotFinal(t *testing.T) {
	t.Parallel()
	first, second := startClustersOfOneVault(t)
	first.runSteps(0, 1)
	first.chain.MineBlock()
	second.runSteps(0, 1)
	require.NoError(t, first.checkStarted())
	apitest.ExpectError(t, runStep(t, second.newAttestor(0)), pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "backs another cluster's ledger")
}

// No attestor sees the other cluster's vote before it is mined, and a deployed vault accepts every second vote.
func TestKnownIssueVotesOfTwoClustersInOneBlockFenceNeither(t *testing.T) {
	t.Parallel()
	first, second := startClustersOfOneVault(t)
	first.runSteps(0)
	first.chain.MineBlock()
	first.runSteps(1)
	second.runSteps(0, 2)
	knownissue.ExpectFailure(t, "and nothing unpaid", first.checkStarted())
}

func TestDepositsOfALostIntervalReachTheirSenders(t *testing.T) {
	t.Parallel()
	f := startFixture(t, apitest.SingleProcessGroups...)
	restore := f.createBackup()
	stopFirst, stopSecond := f.startAttestor(0), f.startAttestor(1)
	f.chain.SendDeposit("", 7)
	f.mineUntil(func() error { return errors.Join(f.checkTotals(7, 7), f.checkDrained()) })
	stopFirst()
	stopSecond()
	f.chain.SendDeposit("alcie", 20)
	f.chain.FinalizeBlocks()
	restore()
	f.startAttestor(0)
	f.startAttestor(1)
	f.mineUntil(func() error { return f.checkTotals(20, 7) })

	stated, err := f.Operator.GetBacking(t.Context(), &pb.GetBackingRequest{Ledger: 1})
	require.NoError(t, err)
	sender := stated.Overpayments[0].Address
	require.NoError(t, errors.Join(f.checkBalance(sender, 7), f.repeatPaidWithdrawal(sender, "return", sender, 7), f.resumeLedger("last")))
	f.mineUntil(func() error { return errors.Join(f.checkTotals(27, 27), f.checkDrained()) })
	if violations := f.listViolations(); len(violations) > 0 {
		t.Errorf("violations=%q, expected none", violations)
	}
	f.RequireAudit(t)
}

func TestAccountOfAMisspeltDepositIsNoMembersAfterAnOutageOfTheRegistry(t *testing.T) {
	t.Parallel()
	f := startFixture(t, apitest.SingleProcessGroups...)
	restore := f.createBackup()
	f.chain.SendDeposit("alcie", 7)
	f.runSteps(0, 1)
	f.chain.FinalizeBlocks()
	restore()
	f.startAttestor(0)
	f.startAttestor(1)
	f.mineUntil(func() error { return errors.Join(f.checkBalance("alcie", 7), f.checkDrained()) })

	alice := f.NewParticipantClient("alice")
	request := &pb.PostObligationsRequest{Obligations: []*pb.PostObligationRequest{{Ledger: 1, Id: "debt", Creditor: "alcie", Amount: 1}}}
	restart := f.KillNodes("coordinator")
	// This look-up makes the gateway read the accounts' names.
	require.NoError(t, apitest.GetError(alice.CheckObligations(t.Context(), request)))
	restart()
	clustertest.WaitUntil(t, func() error {
		response, err := alice.CheckObligations(t.Context(), request)
		if err == nil && response.Results[0].Error.GetCode() != apierror.NotFound {
			err = fmt.Errorf("result={%v}, expected NOT_FOUND for the creditor", response.Results[0])
		}
		return err
	})
}

func (f *fixture) checkTotals(orderedTotal, paidTotal int64) error {
	stated, err := f.Operator.GetBacking(f.t.Context(), &pb.GetBackingRequest{Ledger: 1})
	if err == nil && (stated.OrderedTotal != orderedTotal || stated.PaidTotal != paidTotal) {
		err = fmt.Errorf("backing={%v}, expected ordered_total=%d and paid_total=%d", stated, orderedTotal, paidTotal)
	}
	return err
}

func TestVaultThatTwoClustersHaveBoundBacksOnlyTheFirst(t *testing.T) {
	t.Parallel()
	first, second := startClustersOfOneVault(t)
	first.chain.SendDeposit("alice", 100)
	stopFirst, stopSecond := first.startAttestor(0), first.startAttestor(1)
	first.mineUntil(func() error { return errors.Join(first.checkBalance("alice", 100), first.checkDrained()) })
	stopFirst()
	stopSecond()

	for index := range 2 {
		apitest.ExpectError(t, runStep(t, second.newAttestor(index)), pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "backs another cluster's ledger")
		first.chain.MineBlock()
	}
	require.NoError(t, errors.Join(second.checkBalance("alice", 0), first.checkDrained()))

	require.NoError(t, second.takeVaultOver())
	second.startAttestor(0)
	second.startAttestor(1)
	second.mineUntil(func() error { return errors.Join(second.checkBalance("alice", 100), second.checkDrained()) })
}
