package controls_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// setSuspension configures "acme". With ledgers it stores requestID without a ledger count, as version 3 always does.
func setSuspension(f *apitest.Fixture, t *testing.T, requestID string, isSuspended bool, ledgers ...uint32) {
	t.Helper()
	require.NoError(t, apitest.GetError(f.Operator.ConfigureParticipant(apitest.NewTestContext(t), &pb.ConfigureParticipantRequest{
		Participant: "acme", RequestId: requestID, Suspended: &isSuspended, Ledgers: ledgers,
	})))
}

// expectAmbiguousRepetition repeats a call for all ledgers, and expects a refusal that names ledger.
func expectAmbiguousRepetition(f *apitest.Fixture, t *testing.T, requestID string, isSuspended bool, ledger uint32) {
	t.Helper()
	request := &pb.ConfigureParticipantRequest{Participant: "acme", RequestId: requestID, Suspended: &isSuspended}
	_, err := f.Operator.ConfigureParticipant(apitest.NewTestContext(t), request)
	apitest.ExpectError(t, err, apierror.InvalidArgument, fmt.Sprint("--ledger ", ledger))
}

func addSecondLedger(f *apitest.Fixture, t *testing.T) {
	t.Helper()
	f.AddGroup(t, config.RoleLedger, nil)
	clustertest.WaitUntil(t, func() error {
		return apitest.GetError(f.Operator.Deposit(apitest.NewTestContext(t), apitest.NewDeposit(2, "acme", "wire", 5).GetDeposit()))
	})
}

func checkSuspensions(f *apitest.Fixture, t *testing.T, expected ...bool) error {
	if actual := f.ListSuspensions(t, "acme"); !slices.Equal(actual, expected) {
		return fmt.Errorf("suspensions=%v, expected %v", actual, expected)
	}
	return nil
}

func TestUncountedRepetitionLiftsNoInheritedSuspension(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, "ledger_count=1", "replica_count=1", "finder_count=0")
	setSuspension(f, t, "resume", false, 1)
	setSuspension(f, t, "suspend", true)
	addSecondLedger(f, t)
	setSuspension(f, t, "resume", false)
	require.NoError(t, checkSuspensions(f, t, true, true))

	// A change that has missed the added ledger is completed there by a call that names it.
	setSuspension(f, t, "incomplete", false, 1)
	expectAmbiguousRepetition(f, t, "incomplete", false, 2)
	setSuspension(f, t, "incomplete", false, 2)
	require.NoError(t, checkSuspensions(f, t, false, false))
}

// The accounts and the used IDs are those of the incomplete change in the previous test.
func TestUncountedRepetitionKeepsAChangeOfTheAddedLedger(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, "ledger_count=1", "replica_count=1", "finder_count=0")
	setSuspension(f, t, "resume", false, 1)
	addSecondLedger(f, t)
	setSuspension(f, t, "suspend", true, 2)
	expectAmbiguousRepetition(f, t, "resume", false, 2)
	require.NoError(t, checkSuspensions(f, t, false, true))
}

func TestUncountedRepetitionCompletesAnAddedLedgerAfterAChangeOfOneOtherLedger(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, "ledger_count=2", "replica_count=1", "finder_count=0")
	f.AddGroup(t, config.RoleLedger, nil)
	clustertest.WaitUntil(t, func() error {
		return apitest.GetError(f.Operator.Deposit(apitest.NewTestContext(t), apitest.NewDeposit(3, "acme", "wire", 5).GetDeposit()))
	})
	setSuspension(f, t, "incomplete", true, 1, 2)
	setSuspension(f, t, "resume", false, 1)
	// The repetition skips no ledger that differs from one with the ID.
	expectAmbiguousRepetition(f, t, "incomplete", true, 3)
	setSuspension(f, t, "incomplete", true, 3)
	require.NoError(t, checkSuspensions(f, t, false, true, true))
}

func TestRepetitionWithoutInitialLedgersChangesNoAddedLedger(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, "ledger_count=1", "replica_count=1", "finder_count=0")
	setSuspension(f, t, "resume", false)
	addSecondLedger(f, t)
	setSuspension(f, t, "suspend", true)
	restartLedger := f.KillNodes("ledger/1")
	resumption := &pb.ConfigureParticipantRequest{Participant: "acme", RequestId: "resume", Suspended: new(false)}
	_, err := f.NewClientWithoutRetries(t).ConfigureParticipant(apitest.NewTestContext(t), resumption)
	apitest.ExpectError(t, err, apierror.Unavailable)
	// A call that names the added ledger does not need the initial one.
	require.NoError(t, apitest.GetError(f.Operator.ConfigureParticipant(apitest.NewTestContext(t), &pb.ConfigureParticipantRequest{
		Participant: "acme", RequestId: "mandate", SelfLocking: new(true), Ledgers: []uint32{2},
	})))
	restartLedger()
	f.RequireReady()
	require.NoError(t, checkSuspensions(f, t, true, true))
}

func TestChangeForAllLedgersLeavesOutTheExcludedOnes(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, apitest.SingleProcessGroups...)
	setSuspension(f, t, "all", true)
	request := &pb.ConfigureParticipantRequest{RequestId: "others", Participant: "acme", Suspended: new(false), ExcludedLedgers: []uint32{2}}
	for range 2 {
		require.NoError(t, apitest.GetError(f.Operator.ConfigureParticipant(t.Context(), request)))
		require.NoError(t, checkSuspensions(f, t, false, true, false))
	}
}
