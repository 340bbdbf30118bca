package cluster_test

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

var twoLedgerProfile = []string{"ledger_count=2", "replica_count=1", "finder_count=0", "archive_count=0"}

var singleLedgerProfile = []string{"ledger_count=1", "replica_count=1", "finder_count=0", "archive_count=0"}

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

func TestReapplyKeepsDebtOfMemberSuspendedLater(t *testing.T) {
	api, result := restoreWithAddedLedger(t, func(api *client.Client) {
		requireNoError(t, dropResult(api.PostObligation(t.Context(), &pb.PostObligationRequest{
			Ledger: 2, Debtor: "member-debtor", Creditor: "member-creditor", Id: "debt", Amount: 5,
		})))
		requireNoError(t, dropResult(api.ConfigureParticipant(t.Context(),
			&pb.ConfigureParticipantRequest{RequestId: "suspend", Participant: "member-debtor", Suspended: new(true)})))
	})
	if len(result.Rejected) > 0 || result.CountsByKind["post"].Applied != 1 {
		t.Errorf("result = %+v, expected one applied post and no rejection", result)
	}
	expectControls(t, api, 2, map[string]*pb.Account{"member-debtor": {Suspended: true}})
}

// startCycleSubject is startSubject with the funds and the second debt for settleCycle.
func startCycleSubject(t *testing.T, started *clustertest.Cluster, name string) *writeSubject {
	s := startSubject(t, started, name)
	requireNoError(t, dropResult(s.api.Deposit(s.ctx,
		&pb.FundsRequest{Ledger: 2, Participant: s.creditor, Amount: 300, RequestId: s.creditor})))
	requireNoError(t, dropResult(s.api.PostObligation(s.ctx,
		&pb.PostObligationRequest{Ledger: 2, Debtor: s.creditor, Creditor: s.debtor, Id: "debt", Amount: 300})))
	return s
}

func TestRetryOfRewrittenWriteIsDuplicate(t *testing.T) {
	original := clustertest.Start(t, twoLedgerProfile...)
	paid, cancelled := startCycleSubject(t, original, "paid"), startCycleSubject(t, original, "cancelled")
	backup, _ := createBackup(t, original)
	paid.settleCycle("paid")
	cancelled.settleCycle("cancelled")
	sendWrites := func(api *client.Client) {
		paid.api, cancelled.api = api, api
		requireNoError(t, paid.payDebt("pay", 0))
		for _, requestID := range []string{"first", "second"} {
			requireNoError(t, dropResult(api.CancelObligation(t.Context(),
				&pb.CancelObligationRequest{Ledger: 1, Debtor: cancelled.debtor, Id: "debt", RequestId: requestID})))
		}
	}
	sendWrites(paid.api)
	restored, lossDirectory := restoreWithLossReport(t, original, backup, twoLedgerProfile)
	reapplyWrites(t, restored, lossDirectory, false)
	sendWrites(restored.NewOperatorClient())
	paid.requireState("800 200 | debt 200/500")
	cancelled.requireState("1000 0 | debt 0/300")
}

func TestReappliedWriteKeepsItsActor(t *testing.T) {
	original := clustertest.Start(t, singleLedgerProfile...)
	s := startSubject(t, original, "member")
	backup, _ := createBackup(t, original)
	requireNoError(t, s.payDebt("by operator", 1))
	s.api = s.api.WithToken(original.IssueParticipantToken(s.debtor))
	requireNoError(t, s.payDebt("by member", 2))
	restored, lossDirectory := restoreWithLossReport(t, original, backup, singleLedgerProfile)
	reapplyWrites(t, restored, lossDirectory, false)
	var amounts []int64
	request := &pb.ListOperatorActionsRequest{Kind: pb.ActionKind_ACTION_KIND_PAY}
	for action, err := range restored.NewOperatorClient().IterateOperatorActions(t.Context(), request) {
		requireNoError(t, err)
		amounts = append(amounts, action.Amount)
	}
	if !slices.Equal(amounts, []int64{1}) {
		t.Errorf("the operators' payments have amounts=%v, expected only 1", amounts)
	}
}

func TestReapplyPredictsAndRemembersChangesOfMembers(t *testing.T) {
	original := clustertest.Start(t, singleLedgerProfile...)
	api, ctx := original.NewOperatorClient(), t.Context()
	requireNoError(t, dropResult(api.AddMembers(ctx, &pb.AddMembersRequest{Participants: []string{"bob", "dave"}})))
	backup, _ := createBackup(t, original)
	for _, name := range []string{"bob", "dave"} {
		requireNoError(t, dropResult(api.RemoveMember(ctx, &pb.RemoveMemberRequest{Participant: name})))
	}
	restored, lossDirectory := restoreWithLossReport(t, original, backup, singleLedgerProfile)
	api = restored.NewOperatorClient()
	requireNoError(t, dropResult(api.PostObligation(ctx,
		&pb.PostObligationRequest{Ledger: 1, Debtor: "bob", Creditor: "dave", Id: "open", Amount: 1})))
	predicted, actual := reapplyWrites(t, restored, lossDirectory, true), reapplyWrites(t, restored, lossDirectory, false)
	if len(actual.Rejected) != 2 || !reflect.DeepEqual(predicted.CountsByKind, actual.CountsByKind) {
		t.Errorf("the dry run has %+v and the run %+v, expected 2 rejections in both", predicted, actual)
	}
	requireNoError(t, dropResult(api.CancelObligation(ctx,
		&pb.CancelObligationRequest{Ledger: 1, Debtor: "bob", Id: "open", RequestId: "cancel"})))
	reapplyWrites(t, restored, lossDirectory, false)
	requireNoError(t, dropResult(api.AddMember(ctx, &pb.AddMemberRequest{Participant: "dave"})))
	counts := reapplyWrites(t, restored, lossDirectory, false).CountsByKind["remove_member"]
	if counts != (cluster.WriteCounts{Duplicate: 2}) {
		t.Errorf("counts = %+v after dave's readmission, expected 2 duplicates", counts)
	}
	// Another copy of the cluster directory lacks the file.
	requireNoError(t, os.Remove(filepath.Join(filepath.Dir(restored.ClusterFile), "reapplied-members.json")))
	if repeated := reapplyWrites(t, restored, lossDirectory, false).CountsByKind["remove_member"]; repeated != counts {
		t.Errorf("counts = %+v without reapplied-members.json, expected %+v", repeated, counts)
	}
}

func TestReapplyKeepsTheRequestIDsOfMemberCalls(t *testing.T) {
	original := clustertest.Start(t, singleLedgerProfile...)
	api, ctx := original.NewOperatorClient(), t.Context()
	requireNoError(t, dropResult(api.AddMembers(ctx, &pb.AddMembersRequest{Participants: []string{"bob", "carol"}})))
	backup, _ := createBackup(t, original)
	sendCalls := func(isDuplicate bool) {
		requireNoError(t, dropResult(api.AddMember(ctx, &pb.AddMemberRequest{Participant: "bob", RequestId: "first"})))
		removed, err := api.RemoveMember(ctx, &pb.RemoveMemberRequest{Participant: "bob", RequestId: "first"})
		requireNoError(t, err)
		revoked, err := api.RevokeToken(ctx, &pb.RevokeTokenRequest{Participant: "carol", RequestId: "first"})
		requireNoError(t, err)
		listed, err := api.ListMembers(ctx, &pb.ListMembersRequest{})
		requireNoError(t, err)
		if isDuplicate && (!removed.Duplicate || !revoked.Duplicate) || listed.MemberCount != 1 {
			t.Errorf("removed={%v}, revoked={%v} and listed={%v}; expected duplicate=%t and member_count=1",
				removed, revoked, listed, isDuplicate)
		}
	}
	sendCalls(false)
	restored, lossDirectory := restoreWithLossReport(t, original, backup, singleLedgerProfile)
	reapplyWrites(t, restored, lossDirectory, false)
	api = restored.NewOperatorClient()
	sendCalls(true)
}

func TestRepeatedAdditionAfterReapplyKeepsTheRemovalOfANameWithoutAnAccount(t *testing.T) {
	original := clustertest.Start(t, singleLedgerProfile...)
	api, ctx := original.NewOperatorClient(), t.Context()
	backup, _ := createBackup(t, original)
	addition := &pb.AddMemberRequest{Participant: "bob", RequestId: "first"}
	requireNoError(t, dropResult(api.AddMember(ctx, addition)))
	requireNoError(t, dropResult(api.RemoveMember(ctx, &pb.RemoveMemberRequest{Participant: "bob"})))
	restored, lossDirectory := restoreWithLossReport(t, original, backup, singleLedgerProfile)
	reapplyWrites(t, restored, lossDirectory, false)
	api = restored.NewOperatorClient()
	requireNoError(t, dropResult(api.AddMember(ctx, addition)))
	listed, err := api.ListMembers(ctx, &pb.ListMembersRequest{})
	if err != nil || listed.MemberCount != 0 {
		t.Errorf("ListMembers = {%v}, %v; expected no member", listed, err)
	}
}

func TestRemovalThatReapplyRejectedCanBeRepeated(t *testing.T) {
	requireNoError(t, checkRejectedCallsApply(t, func(api *client.Client) error {
		return dropResult(api.AddMember(t.Context(), &pb.AddMemberRequest{Participant: "Bob", RequestId: "first"}))
	}))
}

// The key of AddMembers has no registry.CallSubject, like those from a gateway of state-machine version 5.
func TestKnownIssueCallWithoutASubjectThatReapplyRejectedCanBeRepeated(t *testing.T) {
	knownissue.ExpectFailure(t, "expected Bob and dave", checkRejectedCallsApply(t, func(api *client.Client) error {
		return dropResult(api.AddMembers(t.Context(), &pb.AddMembersRequest{Participants: []string{"Bob", "dave"}, RequestId: "first"}))
	}))
}

// checkRejectedCallsApply replaces "bob" by the removed "Bob" with addLookalike after a backup. It makes reapply reject
// both changes, and then repeats their calls.
func checkRejectedCallsApply(t *testing.T, addLookalike func(*client.Client) error) error {
	t.Helper()
	original := clustertest.Start(t, singleLedgerProfile...)
	api, ctx := original.NewOperatorClient(), t.Context()
	changeMembers(t, original, "Bob", "Bob")
	requireNoError(t, dropResult(api.AddMembers(ctx, &pb.AddMembersRequest{Participants: []string{"bob", "dave"}})))
	backup, _ := createBackup(t, original)
	removal := &pb.RemoveMemberRequest{Participant: "bob", RequestId: "first"}
	requireNoError(t, dropResult(api.RemoveMember(ctx, removal)))
	requireNoError(t, addLookalike(api))
	restored, lossDirectory := restoreWithLossReport(t, original, backup, singleLedgerProfile)
	api = restored.NewOperatorClient()
	requireNoError(t, dropResult(api.PostObligation(ctx,
		&pb.PostObligationRequest{Ledger: 1, Debtor: "bob", Creditor: "dave", Id: "open", Amount: 1})))
	if result := reapplyWrites(t, restored, lossDirectory, false); len(result.Rejected) != 2 {
		t.Fatalf("result = %+v, expected the rejection of the removal and of the addition", result)
	}
	requireNoError(t, dropResult(api.CancelObligation(ctx,
		&pb.CancelObligationRequest{Ledger: 1, Debtor: "bob", Id: "open", RequestId: "cancel"})))
	if removed, err := api.RemoveMember(ctx, removal); err != nil || removed.Duplicate {
		t.Fatalf("RemoveMember = {%v}, %v; expected duplicate=false", removed, err)
	}
	requireNoError(t, addLookalike(api))
	if names := listMemberNames(t, restored); !slices.Equal(names, []string{"Bob", "dave"}) {
		return fmt.Errorf("members=%q, expected Bob and dave", names)
	}
	return nil
}

// restoreWithoutLedger2 is restoreWithLossReport after the loss of that ledger.
func restoreWithoutLedger2(
	t *testing.T, original *clustertest.Cluster, backup *cluster.Backup,
) (restored *clustertest.Cluster, lossDirectory string) {
	t.Helper()
	original.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "ledger/2"})
	lossDirectory = t.TempDir()
	requireNoError(t, dropResult(original.WriteLossReport(t.Context(), backup, lossDirectory)))
	original.Kill()
	restored, _ = restoreBackup(t, backup, twoLedgerProfile)
	return restored, lossDirectory
}

func TestDaysCloseWhileLostLedgerStaysPaused(t *testing.T) {
	original := clustertest.Start(t, twoLedgerProfile...)
	backup, _ := createBackup(t, original)
	closeDay(t, original.NewOperatorClient(), closedDate, false)
	restored, lossDirectory := restoreWithoutLedger2(t, original, backup)
	reapplyWrites(t, restored, lossDirectory, false)
	closeDay(t, restored.NewOperatorClient(), closedDate, false)
	requirePaused(t, restored, 2, true)
}

func TestDaysCloseAfterOneLedgerHasLostItsFirstCutOff(t *testing.T) {
	original := clustertest.Start(t, twoLedgerProfile...)
	backup, _ := createBackup(t, original)
	dates := []string{closedDate, addDays(closedDate, 1)}
	for _, date := range dates {
		closeDay(t, original.NewOperatorClient(), date, false)
	}
	restored, lossDirectory := restoreWithLossReport(t, original, backup, twoLedgerProfile)
	editFile := func(name string, edit func(content string) string) {
		content, err := os.ReadFile(filepath.Join(lossDirectory, name))
		requireNoError(t, err)
		requireNoError(t, os.WriteFile(filepath.Join(lossDirectory, name), []byte(edit(string(content))), 0o600))
	}
	// The first line has expired from the history of ledger 2.
	editFile("ledger-2.jsonl", func(content string) string { return content[strings.Index(content, "\n")+1:] })
	editFile("loss.json", func(content string) string { return strings.Replace(content, `"2": 2`, `"2": 1`, 1) })
	reapplyWrites(t, restored, lossDirectory, false)
	for _, date := range dates {
		closeDay(t, restored.NewOperatorClient(), date, false)
	}
}

func TestLossReportListsSettledLegsOfLostLedger(t *testing.T) {
	original := clustertest.Start(t, twoLedgerProfile...)
	kept, undone := startCycleSubject(t, original, "kept"), startCycleSubject(t, original, "undone")
	kept.settleCycle("kept")
	backup, _ := createBackup(t, original)
	undone.settleCycle("undone")
	_, lossDirectory := restoreWithoutLedger2(t, original, backup)
	for path, expected := range map[string]string{
		"legs.csv":        ",1,undone-debtor,undone-creditor,debt,3.00,",
		"unread/legs.csv": ",2,undone-creditor,undone-debtor,debt,3.00,",
	} {
		content, err := os.ReadFile(filepath.Join(lossDirectory, path))
		requireNoError(t, err)
		if text := string(content); strings.Count(text, "CLAIMED") != 1 || !strings.Contains(text, expected) {
			t.Errorf("%s = %q, expected only the leg with %q", path, text, expected)
		}
	}
}

func TestRestoredClusterGetsLossReportForItsBackup(t *testing.T) {
	original := clustertest.Start(t, singleLedgerProfile...)
	s := startSubject(t, original, "member")
	backup, _ := createBackup(t, original)
	requireNoError(t, s.payDebt("first", 1))
	restored := original
	for _, requestID := range []string{"second", "third"} {
		var lossDirectory string
		restored, lossDirectory = restoreWithLossReport(t, restored, backup, singleLedgerProfile)
		reapplyWrites(t, restored, lossDirectory, false)
		s.api = restored.NewOperatorClient()
		requireNoError(t, s.payDebt(requestID, 1))
	}
	s.requireState("997 3 | debt 3/500")
}
