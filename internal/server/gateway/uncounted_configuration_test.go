package gateway_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

// setSuspension configures "acme". With ledgers it stores requestID without a ledger count, as version 3 always does.
func (f *fixture) setSuspension(t *testing.T, requestID string, isSuspended bool, ledgers ...uint32) {
	t.Helper()
	requireNoError(t, getError(f.operator.ConfigureParticipant(newTestContext(t), &pb.ConfigureParticipantRequest{
		Participant: "acme", RequestId: requestID, Suspended: &isSuspended, Ledgers: ledgers,
	})))
}

func (f *fixture) addSecondLedger(t *testing.T) {
	t.Helper()
	f.addGroup(t, config.RoleLedger, nil)
	clustertest.WaitUntil(t, func() error {
		return getError(f.operator.Deposit(newTestContext(t), newDeposit(2, "acme", "wire", 5).GetDeposit()))
	})
}

func (f *fixture) checkSuspensions(t *testing.T, expected ...bool) error {
	if actual := f.listSuspensions(t, "acme"); !slices.Equal(actual, expected) {
		return fmt.Errorf("suspensions=%v, expected %v", actual, expected)
	}
	return nil
}

func TestUncountedRepetitionLiftsNoInheritedSuspension(t *testing.T) {
	f := startFixture(t, "ledger_count=1", "replica_count=1", "finder_count=0")
	f.setSuspension(t, "resume", false, 1)
	f.setSuspension(t, "suspend", true)
	f.addSecondLedger(t)
	f.setSuspension(t, "resume", false)
	requireNoError(t, f.checkSuspensions(t, true, true))

	// A change that has missed the added ledger is still completed there.
	f.setSuspension(t, "incomplete", false, 1)
	f.setSuspension(t, "incomplete", false)
	requireNoError(t, f.checkSuspensions(t, false, false))
}

// The accounts and the used IDs are those of the incomplete change in the previous test.
func TestKnownIssueUncountedRepetitionKeepsAChangeOfTheAddedLedger(t *testing.T) {
	f := startFixture(t, "ledger_count=1", "replica_count=1", "finder_count=0")
	f.setSuspension(t, "resume", false, 1)
	f.addSecondLedger(t)
	f.setSuspension(t, "suspend", true, 2)
	f.setSuspension(t, "resume", false)
	knownissue.ExpectFailure(t, "suspensions=[false false]", f.checkSuspensions(t, false, true))
}

func TestUncountedRepetitionCompletesAnAddedLedgerAfterAChangeOfOneOtherLedger(t *testing.T) {
	f := startFixture(t, "ledger_count=2", "replica_count=1", "finder_count=0")
	f.addGroup(t, config.RoleLedger, nil)
	clustertest.WaitUntil(t, func() error {
		return getError(f.operator.Deposit(newTestContext(t), newDeposit(3, "acme", "wire", 5).GetDeposit()))
	})
	f.setSuspension(t, "incomplete", true, 1, 2)
	f.setSuspension(t, "resume", false, 1)
	f.setSuspension(t, "incomplete", true)
	requireNoError(t, f.checkSuspensions(t, false, true, true))
}

func TestRepetitionWithoutInitialLedgersChangesNoAddedLedger(t *testing.T) {
	f := startFixture(t, "ledger_count=1", "replica_count=1", "finder_count=0")
	f.setSuspension(t, "resume", false)
	f.addSecondLedger(t)
	f.setSuspension(t, "suspend", true)
	restartLedger := f.killNodes("ledger/1")
	resumption := &pb.ConfigureParticipantRequest{Participant: "acme", RequestId: "resume", Suspended: new(false)}
	_, err := f.newClientWithoutRetries(t).ConfigureParticipant(newTestContext(t), resumption)
	expectError(t, err, unavailableCode)
	// A call that names the added ledger does not need the initial one.
	requireNoError(t, getError(f.operator.ConfigureParticipant(newTestContext(t), &pb.ConfigureParticipantRequest{
		Participant: "acme", RequestId: "mandate", SelfLocking: new(true), Ledgers: []uint32{2},
	})))
	restartLedger()
	f.RequireReady()
	requireNoError(t, f.checkSuspensions(t, true, true))
}
