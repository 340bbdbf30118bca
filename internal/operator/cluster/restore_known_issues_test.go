package cluster_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

var singleLedgerProfile = []string{"ledger_count=1", "replica_count=1", "finder_count=0"}

// restoreWithAddedLedger adds ledger 2 after a backup, calls write, and follows the restore up to its second reapply.
func restoreWithAddedLedger(t *testing.T, write func(*client.Client)) (*client.Client, *cluster.ReapplyResult) {
	t.Helper()
	original := clustertest.Start(t, singleLedgerProfile...)
	startSubject(t, original, "member")
	backup, _ := createBackup(t, original)
	addNodes(t, original.Access, newAddition(config.RoleLedger))
	write(original.NewOperatorClient())
	restored, lossDirectory := restoreWithLossReport(t, original, backup, singleLedgerProfile)
	reapplyWrites(t, restored, lossDirectory, false)
	addNodes(t, restored.Access, newAddition(config.RoleLedger))
	return restored.NewOperatorClient(), reapplyWrites(t, restored, lossDirectory, false)
}

func TestKnownIssueReapplyKeepsDebtOfMemberSuspendedLater(t *testing.T) {
	_, result := restoreWithAddedLedger(t, func(api *client.Client) {
		requireNoError(t, dropResult(api.PostObligation(t.Context(), &pb.PostObligationRequest{
			Ledger: 2, Debtor: "member-debtor", Creditor: "member-creditor", Id: "debt", Amount: 5,
		})))
		requireNoError(t, dropResult(api.ConfigureParticipant(t.Context(),
			&pb.ConfigureParticipantRequest{RequestId: "suspend", Participant: "member-debtor", Suspended: new(true)})))
	})
	var err error
	if len(result.Rejected) > 0 {
		err = fmt.Errorf("rejected = %+v, expected none", result.Rejected)
	}
	knownissue.ExpectFailure(t, "is suspended on ledger=2", err)
}

func TestKnownIssueLedgerAddedAfterRestoreRefusesEarlierCursor(t *testing.T) {
	depositOnAddedLedger := func(api *client.Client, requestID string) uint64 {
		result, err := api.Deposit(t.Context(),
			&pb.FundsRequest{Ledger: 2, Participant: "member-debtor", Amount: 1, RequestId: requestID})
		requireNoError(t, err)
		return result.Cursor
	}
	var earlierCursor uint64
	api, _ := restoreWithAddedLedger(t, func(api *client.Client) { earlierCursor = depositOnAddedLedger(api, "lost") })
	for index := 0; depositOnAddedLedger(api, fmt.Sprint(index)) <= earlierCursor; {
		index++
	}
	err := api.FollowLedger(t.Context(), &pb.StreamLedgerEventsRequest{Ledger: 2, AfterCursor: earlierCursor},
		func(*pb.LedgerEventBatch) error { return errors.New("the previous cluster's cursor is accepted") })
	if client.GetError(err).GetCode() == pb.ErrorCode_ERROR_CODE_CURSOR_EXPIRED {
		err = nil
	}
	knownissue.ExpectFailure(t, "cursor is accepted", err)
}

func TestKnownIssueRetryAfterReapplyIsDuplicate(t *testing.T) {
	profile := []string{"ledger_count=2", "replica_count=1", "finder_count=0"}
	original := clustertest.Start(t, profile...)
	s := startSubject(t, original, "retried")
	requireNoError(t, dropResult(s.api.Deposit(s.ctx,
		&pb.FundsRequest{Ledger: 2, Participant: s.creditor, Amount: 300, RequestId: s.creditor})))
	requireNoError(t, dropResult(s.api.PostObligation(s.ctx,
		&pb.PostObligationRequest{Ledger: 2, Debtor: s.creditor, Creditor: s.debtor, Id: "debt", Amount: 300})))
	backup, _ := createBackup(t, original)
	s.settleCycle("undone")
	requireNoError(t, s.payDebt("pay", 0))
	restored, lossDirectory := restoreWithLossReport(t, original, backup, profile)
	reapplyWrites(t, restored, lossDirectory, false)
	s.api = restored.NewOperatorClient()
	knownissue.ExpectFailure(t, "ID_CONFLICT", s.payDebt("pay", 0))
}

func TestKnownIssueAuthorityRemovalWaitsForInterruptedSwitch(t *testing.T) {
	started := clustertest.Start(t, singleLedgerProfile...)
	requireNoError(t, started.RotateCredentials(t.Context(), cluster.AuthorityAdd, false))
	clustertest.WaitUntil(t, func() error { return started.CheckCredentialsLoaded(t.Context()) })
	// The switch ends after its first step, before it has written any node's certificate.
	authority, err := auth.LoadAuthority(filepath.Dir(started.GetCAFile()))
	requireNoError(t, err)
	requireNoError(t, authority.SwitchToSuccessor())
	if started.RotateCredentials(t.Context(), cluster.AuthorityRemove, false) == nil {
		err = errors.New("the removal is accepted while every node has a certificate of the old authority")
	}
	knownissue.ExpectFailure(t, "the removal is accepted", err)
}
