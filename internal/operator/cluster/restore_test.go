package cluster_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/objectstore"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/audit/days"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/operator/recovery"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

var (
	errEndOfRead          = errors.New("read enough events")
	shortRetentionProfile = append([]string{
		"first_timeout=1s", "stagger=100ms", "max_stagger=100ms", "max_clock_skew=0s", "history_retention=6s",
	}, archivedProfile...)
)

// restoreBackup starts a restored cluster, and returns it with an operator's client that does not retry.
func restoreBackup(t *testing.T, backup *recovery.Backup, profile []string) (*clustertest.Cluster, *client.Client) {
	t.Helper()
	directory := filepath.Join(t.TempDir(), "restored")
	restoreState(t, backup, time.Time{}, directory, cluster.Deployment{})
	restored := clustertest.StartInDirectory(t, directory, profile...)
	clientConfig, err := restored.NewClientConfig()
	requireNoError(t, err)
	clientConfig.RetryTimeout = -1
	api, err := client.New(clientConfig)
	requireNoError(t, err)
	t.Cleanup(api.Close)
	return restored, api
}

func newFundsRequest(participant, requestID string, amount int64) *pb.FundsRequest {
	return &pb.FundsRequest{Ledger: 1, Participant: participant, RequestId: requestID, Amount: amount}
}

// depositFunds returns the cursor of a deposit of 10.00.
func depositFunds(t *testing.T, api *client.Client, participant, requestID string) uint64 {
	t.Helper()
	result, err := api.Deposit(t.Context(), newFundsRequest(participant, requestID, 1000))
	requireNoError(t, err)
	return result.Cursor
}

func resumeLedger(t *testing.T, api *client.Client, requestID string) {
	t.Helper()
	_, err := api.PauseLedger(t.Context(), &pb.PauseLedgerRequest{RequestId: requestID, Ledger: 1})
	requireNoError(t, err)
}

func requireErrorCode(t *testing.T, err error, expected pb.ErrorCode) {
	t.Helper()
	if client.GetError(err).GetCode() != expected {
		t.Fatalf("error = %v, expected %s", err, expected)
	}
}

// readTransferIDs returns the request IDs of alice's transfers in (afterCursor, lastCursor],
// from the ledger's stream or from her own.
func readTransferIDs(
	ctx context.Context, api *client.Client, isOwnStream bool, afterCursor, lastCursor uint64,
) (ids []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, clustertest.WaitTimeout)
	defer cancel()
	handle := func(batch *pb.LedgerEventBatch) error {
		for _, event := range batch.Events {
			if transfer := event.GetTransfer(); transfer.GetPayee() == "alice" {
				ids = append(ids, transfer.RequestId)
			}
		}
		if batch.Cursor >= lastCursor {
			return errEndOfRead
		}
		return nil
	}
	if isOwnStream {
		request := &pb.StreamParticipantEventsRequest{
			Participant: "alice", Ledgers: []uint32{1}, AfterCursors: map[uint32]uint64{1: afterCursor},
		}
		err = api.FollowParticipant(ctx, request, handle)
	} else {
		err = api.FollowLedger(ctx, &pb.StreamLedgerEventsRequest{Ledger: 1, AfterCursor: afterCursor}, handle)
	}
	if errors.Is(err, errEndOfRead) {
		err = nil
	}
	return ids, err
}

func requireTransferIDs(t *testing.T, api *client.Client, afterCursor, lastCursor uint64, expected ...string) {
	t.Helper()
	for _, isOwnStream := range []bool{false, true} {
		ids, err := readTransferIDs(t.Context(), api, isOwnStream, afterCursor, lastCursor)
		if err != nil || !slices.Equal(ids, expected) {
			t.Errorf("transfers after cursor=%d (own stream: %t) = %q, %v; expected %q",
				afterCursor, isOwnStream, ids, err, expected)
		}
	}
}

// requireCursorUndone returns the cursor at which the refusal says to resume.
func requireCursorUndone(t *testing.T, api *client.Client, cursor uint64) (backupCursor uint64) {
	t.Helper()
	for _, isOwnStream := range []bool{false, true} {
		_, err := readTransferIDs(t.Context(), api, isOwnStream, cursor, cursor+1)
		requireErrorCode(t, err, pb.ErrorCode_ERROR_CODE_CURSOR_EXPIRED)
		backupCursor = client.GetError(err).BackupCursor
		if backupCursor == 0 || backupCursor >= cursor {
			t.Fatalf("backup_cursor=%d, expected 1 to %d", backupCursor, cursor-1)
		}
	}
	return backupCursor
}

func TestRestoreRefusesUndoneCursors(t *testing.T) {
	t.Parallel()
	original := clustertest.Start(t, archivedProfile...)
	api := original.NewOperatorClient()
	keptCursor := depositFunds(t, api, "alice", "kept")
	firstBackup, _ := createBackup(t, original)
	lostCursor := depositFunds(t, api, "alice", "lost")
	page, err := api.ListAccounts(t.Context(), &pb.ListAccountsRequest{Limit: 1})
	requireNoError(t, err)
	lostShardCursor := readShardTip(t, api) + 1
	original.Kill()

	restored, api := restoreBackup(t, firstBackup, archivedProfile)
	resumeLedger(t, api, "resume")
	// The restored log gets more entries than the original had.
	for index := range lostCursor {
		depositFunds(t, api, "bob", fmt.Sprint(index))
	}
	secondKeptCursor := depositFunds(t, api, "alice", "kept-2")
	requireTransferIDs(t, api, requireCursorUndone(t, api, lostCursor), secondKeptCursor, "kept-2")
	requireTransferIDs(t, api, 0, secondKeptCursor, "kept", "kept-2")
	_, err = api.ListAccounts(t.Context(), &pb.ListAccountsRequest{PageToken: page.NextPageToken})
	requireErrorCode(t, err, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT)
	err = api.FollowCycles(t.Context(), &pb.StreamCyclesRequest{Shard: 1, AfterCursor: lostShardCursor},
		func(*pb.StreamCyclesResponse) error { return errEndOfRead })
	requireErrorCode(t, err, pb.ErrorCode_ERROR_CODE_CURSOR_EXPIRED)
	secondBackup, _ := createBackup(t, restored)
	secondLostCursor := depositFunds(t, api, "alice", "lost-2")
	restored.Kill()

	_, api = restoreBackup(t, secondBackup, archivedProfile)
	resumeLedger(t, api, "resume-2")
	requireCursorUndone(t, api, lostCursor)
	requireCursorUndone(t, api, secondLostCursor)
	requireTransferIDs(t, api, keptCursor, depositFunds(t, api, "alice", "last"), "kept-2", "last")

	// The first backup knows nothing of the clusters that were restored before.
	_, api = restoreBackup(t, firstBackup, archivedProfile)
	requireCursorUndone(t, api, lostCursor)
	requireCursorUndone(t, api, secondKeptCursor)
}

func readShardTip(t *testing.T, api *client.Client) (cursor uint64) {
	t.Helper()
	// FollowCycles may start before the tip.
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	clustertest.WaitUntil(t, func() error {
		stream, err := api.StreamCycles(ctx, &pb.StreamCyclesRequest{Shard: 1, FromTip: true})
		if err != nil {
			return err
		}
		if !stream.Receive() {
			return errors.Join(errors.New("the stream has ended without a message"), stream.Err())
		}
		cursor = stream.Msg().Cursor
		return nil
	})
	return cursor
}

func TestRestoredLedgerMovesNoMoneyUntilResumed(t *testing.T) {
	t.Parallel()
	profile := []string{"ledger_count=1", "finder_count=0"}
	original := clustertest.Start(t, profile...)
	api := original.NewOperatorClient()
	depositFunds(t, api, "alice", "kept")
	depositFunds(t, api, "bob", "kept-by-bob")
	_, err := api.PauseLedger(t.Context(), &pb.PauseLedgerRequest{RequestId: "ordinary", Ledger: 1, Paused: true})
	requireNoError(t, err)
	backup, _ := createBackup(t, original)
	withdrawal := newFundsRequest("alice", "withdrawal", 400)
	_, err = api.Withdraw(t.Context(), withdrawal)
	requireNoError(t, err)
	original.Kill()

	restored, api := restoreBackup(t, backup, profile)
	// Neither a backup, nor a pause, nor a restart ends the suspension.
	createBackup(t, restored)
	_, err = api.PauseLedger(t.Context(), &pb.PauseLedgerRequest{RequestId: "pause", Ledger: 1, Paused: true})
	requireNoError(t, err)
	_, restart := restored.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "ledger/1"})
	restart()
	clustertest.WaitUntil(t, func() error {
		_, err := api.Deposit(t.Context(), newFundsRequest("alice", "kept", 1000))
		return err // A duplicate of a write in the backup is still confirmed.
	})
	for _, write := range []func() error{
		func() error { return dropResult(api.Withdraw(t.Context(), withdrawal)) },
		func() error { return dropResult(api.Deposit(t.Context(), newFundsRequest("alice", "new", 1))) },
		func() error {
			return dropResult(api.Transfer(t.Context(), &pb.TransferRequest{Ledger: 1, Payer: "alice", Payee: "bob", Amount: 1, RequestId: "new"}))
		},
	} {
		// A gateway that has sent a write twice, as during an election, reports any retryable rejection as UNAVAILABLE.
		clustertest.WaitUntil(t, func() error {
			if err = write(); client.GetError(err).GetCode() == pb.ErrorCode_ERROR_CODE_UNAVAILABLE {
				return err
			}
			return nil
		})
		requireErrorCode(t, err, pb.ErrorCode_ERROR_CODE_PAYMENTS_SUSPENDED)
	}

	_, err = api.PauseLedger(t.Context(),
		&pb.PauseLedgerRequest{RequestId: "payments", Ledger: 1, Paused: true, ResumePayments: true})
	requireNoError(t, err)
	if result, err := api.Withdraw(t.Context(), withdrawal); result.GetAccount().GetBalance() != 600 {
		t.Errorf("Withdraw after resume_payments = %v, %v; expected balance=600", result, err)
	}
	if status, err := api.GetClusterStatus(t.Context(), &pb.GetClusterStatusRequest{}); err != nil ||
		!status.Ledgers[0].Status.GetPaused() {
		t.Errorf("status after resume_payments = %v, %v; expected a paused ledger", status, err)
	}
}

func waitUntilExpired(t *testing.T, api *client.Client, afterCursor uint64) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		_, err := readTransferIDs(t.Context(), api, false, afterCursor, 0)
		if client.GetError(err).GetCode() != pb.ErrorCode_ERROR_CODE_CURSOR_EXPIRED {
			return errors.Join(fmt.Errorf("the event after cursor=%d has not expired", afterCursor), err)
		}
		return nil
	})
}

func TestBackupOlderThanRetentionKeepsItsHistory(t *testing.T) {
	t.Parallel()
	original := clustertest.Start(t, shortRetentionProfile...)
	api := original.NewOperatorClient()
	keptCursor := depositFunds(t, api, "alice", "kept")
	backup, _ := createBackup(t, original)
	waitUntilExpired(t, api, depositFunds(t, api, "alice", "expired")-1)
	original.Kill()

	startTime := time.Now()
	_, api = restoreBackup(t, backup, shortRetentionProfile)
	resumeLedger(t, api, "resume")
	requireTransferIDs(t, api, 0, keptCursor, "kept")
	waitUntilExpired(t, api, keptCursor-1)
	if elapsed := time.Since(startTime); elapsed < 6*time.Second {
		t.Errorf("the backup's history expired %s after the restore, expected history_retention=6s or more", elapsed)
	}
}

// The backup was written by version 0.1.0, after a deposit of 100.00 for alice
// and before her withdrawal at cursor 16.
func TestRestoreReadsFormat1Backup(t *testing.T) {
	t.Parallel()
	backup := openBackup(t, recovery.Source{Location: copyFormat1Backup(t)})
	_, api := restoreBackup(t, backup, []string{"ledger_count=2", "finder_count=2"})
	withdrawal := newFundsRequest("alice", "w", 3000)
	_, err := api.Withdraw(t.Context(), withdrawal)
	requireErrorCode(t, err, pb.ErrorCode_ERROR_CODE_PAYMENTS_SUSPENDED)
	resumeLedger(t, api, "resume")
	result, err := api.Withdraw(t.Context(), withdrawal)
	if result.GetAccount().GetBalance() != 7000 {
		t.Fatalf("Withdraw = %v, %v; expected balance=7000", result, err)
	}
	requireCursorUndone(t, api, 16)
	requireTransferIDs(t, api, 0, result.Cursor, "d")
}

func TestLedgerAddedAfterRestoreRefusesEarlierCursor(t *testing.T) {
	t.Parallel()
	depositOnAddedLedger := func(api *client.Client, requestID string) uint64 {
		result, err := api.Deposit(t.Context(),
			&pb.FundsRequest{Ledger: 2, Participant: "member-debtor", Amount: 1, RequestId: requestID})
		requireNoError(t, err)
		return result.Cursor
	}
	original := clustertest.Start(t, archivedProfile...)
	backup, _ := createBackup(t, original)
	addNodes(t, original.Access, newAddition(config.RoleLedger))
	earlierCursor := depositOnAddedLedger(original.NewOperatorClient(), "lost")
	original.Kill()
	restored, _ := restoreBackup(t, backup, archivedProfile)
	addNodes(t, restored.Access, newAddition(config.RoleLedger))
	api := restored.NewOperatorClient()
	for index := 0; depositOnAddedLedger(api, fmt.Sprint(index)) <= earlierCursor; {
		index++
	}
	errAccepted := errors.New("the cursor is accepted")
	followLedger := func(afterCursor uint64) error {
		return api.FollowLedger(t.Context(), &pb.StreamLedgerEventsRequest{Ledger: 2, AfterCursor: afterCursor},
			func(*pb.LedgerEventBatch) error { return errAccepted })
	}
	if err := followLedger(earlierCursor); client.GetError(err).GetBackupCursor() == 0 {
		t.Errorf("after_cursor=%d of the previous cluster: %v, expected an error with backup_cursor", earlierCursor, err)
	}
	if err := followLedger(0); !errors.Is(err, errAccepted) {
		t.Errorf("after_cursor=0: %v, expected the stream from genesis", err)
	}
}

func TestClientWithoutClusterIDResumesOnARestoredCluster(t *testing.T) {
	t.Parallel()
	original := clustertest.Start(t, archivedProfile...)
	backup, _ := createBackup(t, original)
	original.Kill()
	restored, _ := restoreBackup(t, backup, archivedProfile)
	api := restored.NewOperatorClient()
	resumeLedger(t, api, "resume")
	result, err := api.Deposit(t.Context(), &pb.FundsRequest{Ledger: 1, Participant: "member-debtor", Amount: 1, RequestId: "new"})
	requireNoError(t, err)
	errAccepted := errors.New("the cursor is accepted")
	err = api.FollowLedger(t.Context(), &pb.StreamLedgerEventsRequest{Ledger: 1, AfterCursor: result.Cursor},
		func(*pb.LedgerEventBatch) error { return errAccepted })
	if !errors.Is(err, errAccepted) {
		t.Errorf("after_cursor=%d of the restored cluster has error=%v, expected its stream", result.Cursor, err)
	}
}

// requirePausedUntilResumed checks that a restored cluster settles a cycle only after an operator resumes its ledgers.
func requirePausedUntilResumed(t *testing.T, api *client.Client) {
	t.Helper()
	submission := &pb.CycleSubmission{SubmissionId: "while-paused", Amount: 1, Legs: buildRing(0)}
	const paused = pb.RefusalReason_REFUSAL_REASON_LEDGER_PAUSED
	if cycle, err := api.SubmitCycle(t.Context(), submission); cycle.GetReason() != paused {
		t.Errorf("cycle on the restored cluster = %v, %v; expected LEDGER_PAUSED", cycle, err)
	}
	for ledger := range uint32(3) {
		if _, err := api.PauseLedger(t.Context(),
			&pb.PauseLedgerRequest{RequestId: "resume", Ledger: ledger + 1}); err != nil {
			t.Fatal(err)
		}
	}
	clustertest.WaitUntil(t, func() error {
		submission.SubmissionId = fmt.Sprint("resumed-", time.Now().UnixNano())
		cycle, err := api.SubmitCycle(t.Context(), submission)
		if cycle.GetStatus() != pb.CycleStatus_CYCLE_STATUS_SETTLED {
			return errors.Join(fmt.Errorf("cycle after the resumption = %v, expected SETTLED", cycle), err)
		}
		return nil
	})
}

// Two restores on slow clocks can issue the same cursors. That equals a cursor that is valid here, with the other's ID.
func TestCursorOfAnotherHistoryIsRefused(t *testing.T) {
	t.Parallel()
	original := clustertest.Start(t, archivedProfile...)
	keptCursor := depositFunds(t, original.NewOperatorClient(), "alice", "kept")
	backup, _ := createBackup(t, original)
	original.Kill()
	sibling, _ := restoreBackup(t, backup, archivedProfile)
	sibling.Kill()
	restored, api := restoreBackup(t, backup, archivedProfile)
	resumeLedger(t, api, "resume")
	ownCursor, ownShardCursor := depositFunds(t, api, "alice", "own"), readShardTip(t, api)

	endRead := func(clusterID string) error {
		if clusterID != restored.Config.ID {
			t.Errorf("batch has cluster_id=%q, expected %q", clusterID, restored.Config.ID)
		}
		return errEndOfRead
	}
	followStreams := func(clusterID string, cursor, shardCursor uint64) []error {
		handle := func(batch *pb.LedgerEventBatch) error { return endRead(batch.ClusterId) }
		return []error{
			api.FollowLedger(t.Context(), &pb.StreamLedgerEventsRequest{Ledger: 1, AfterCursor: cursor, ClusterId: clusterID}, handle),
			api.FollowParticipant(t.Context(), &pb.StreamParticipantEventsRequest{
				Participant: "alice", AfterCursors: map[uint32]uint64{1: cursor}, ClusterId: clusterID,
			}, handle),
			api.FollowCycles(t.Context(), &pb.StreamCyclesRequest{Shard: 1, AfterCursor: shardCursor, ClusterId: clusterID},
				func(batch *pb.StreamCyclesResponse) error { return endRead(batch.ClusterId) }),
		}
	}
	for _, err := range slices.Concat(followStreams(restored.Config.ID, ownCursor, ownShardCursor),
		followStreams(original.Config.ID, keptCursor, 1), followStreams(sibling.Config.ID, 0, 0)) {
		if !errors.Is(err, errEndOfRead) {
			t.Errorf("error=%v, expected a batch", err)
		}
	}
	for clusterID, isAncestor := range map[string]bool{original.Config.ID: true, sibling.Config.ID: false} {
		for _, err := range followStreams(clusterID, ownCursor, ownShardCursor) {
			requireErrorCode(t, err, pb.ErrorCode_ERROR_CODE_CURSOR_EXPIRED)
			if cursor := client.GetError(err).BackupCursor; (cursor != 0) != isAncestor {
				t.Errorf("backup_cursor=%d with is_ancestor=%t", cursor, isAncestor)
			}
		}
	}
}

func readBusinessDate(t *testing.T, started *clustertest.Cluster) string {
	t.Helper()
	shard := started.NewGroupClient(config.RoleCoordinator, 1)
	defer shard.Close()
	answer, err := shard.QueryLinearizable(t.Context(),
		pb.Encode(&pb.CoordinatorQuery{Kind: &pb.CoordinatorQuery_UndecidedUntilDate{}}))
	requireNoError(t, err)
	var result pb.CoordinatorQueryResult
	requireNoError(t, result.UnmarshalVT(answer))
	return swap.FormatDate(result.Day.BusinessDate)
}

func TestRestoreDatesNoCycleAfterACutOffThatALedgerLacks(t *testing.T) {
	t.Parallel()
	const nextDate = "2026-03-03"
	// lateGroups has the indexes, among ledger 1, ledger 2 and the shard, of the snapshots that follow the last close.
	testCases := map[string]struct {
		closedDates  []string
		lateGroups   []int
		expectedDate string
	}{
		"first close":     {closedDates: []string{closedDate}, lateGroups: []int{2}},
		"one late ledger": {closedDates: []string{closedDate, nextDate}, lateGroups: []int{0, 2}, expectedDate: nextDate},
	}
	for name, testCase := range testCases {
		t.Run(name, func(t *testing.T) {
			profile := append(slices.Clone(minimalProfile), "ledger_count=2")
			original := clustertest.Start(t, profile...)
			api, lastIndex := original.NewOperatorClient(), len(testCase.closedDates)-1
			s := startCycleSubject(t, original, "member")
			for _, date := range testCase.closedDates[:lastIndex] {
				closeDay(t, api, date, false)
			}
			directory := t.TempDir()
			writeSnapshotBackup(t, original, directory, 0, 1, 2)
			closeDay(t, api, testCase.closedDates[lastIndex], false)
			writeSnapshotBackup(t, original, directory, testCase.lateGroups...)
			original.Kill()

			restored, _ := restoreBackup(t, openBackup(t, recovery.Source{Location: objectstore.Location{Address: directory}}), profile)
			if actual := readBusinessDate(t, restored); actual != testCase.expectedDate {
				t.Errorf("business_date=%q, expected %q", actual, testCase.expectedDate)
			}

			// Each withdrawal is funded by the cycle alone, so its account closes negative if the cycle has a later date.
			s.api = restored.NewOperatorClient()
			for ledger := range uint32(2) {
				resumption := &pb.PauseLedgerRequest{Ledger: ledger + 1, RequestId: "resume"}
				requireNoError(t, dropResult(s.api.PauseLedger(s.ctx, resumption)))
			}
			// A late ledger has fenced expectedDate, and refuses cycles until the other one has repeated that cut-off.
			clustertest.WaitUntil(t, func() error {
				if date := readBusinessDate(t, restored); date != "" && date == testCase.expectedDate {
					return fmt.Errorf("business_date=%q, expected a later one", date)
				}
				return nil
			})
			s.settleCycle("cycle")
			for _, withdrawal := range []*pb.FundsRequest{
				{Ledger: 1, Participant: s.creditor, RequestId: "spend", Amount: 300},
				{Ledger: 2, Participant: s.debtor, RequestId: "spend", Amount: 300},
			} {
				requireNoError(t, dropResult(s.api.Withdraw(s.ctx, withdrawal)))
			}
			dates := append(slices.Clone(testCase.closedDates), addDays(closedDate, lastIndex+1))
			for _, date := range dates[lastIndex:] {
				closeDay(t, s.api, date, false)
			}
			report, err := days.VerifyDays(t.Context(), s.api.ReadArchive, dates)
			if err != nil || report.CycleCount != 1 {
				t.Errorf("VerifyDays = %+v, %v; expected cycle_count=1", report, err)
			}
		})
	}
}

func startCycleSubject(t *testing.T, started *clustertest.Cluster, name string) *writeSubject {
	s := startSubject(t, started, name)
	requireNoError(t, dropResult(s.api.Deposit(s.ctx,
		&pb.FundsRequest{Ledger: 2, Participant: s.creditor, Amount: 300, RequestId: s.creditor})))
	requireNoError(t, dropResult(s.api.PostObligation(s.ctx,
		&pb.PostObligationRequest{Ledger: 2, Debtor: s.creditor, Creditor: s.debtor, Id: "debt", Amount: 300})))
	return s
}

// writeSnapshotBackup makes directory a backup of format 2, and replaces the snapshots of the groups with groupIndexes.
func writeSnapshotBackup(t *testing.T, started *clustertest.Cluster, directory string, groupIndexes ...int) {
	var files []map[string]string
	for index, id := range started.Config.Settings.ListGroups() {
		path := filepath.Join(directory, id.GetGroupName()+".snapshot")
		if slices.Contains(groupIndexes, index) {
			var snapshot bytes.Buffer
			group := started.NewGroupClient(id.Role, id.Group)
			requireNoError(t, errors.Join(group.ExportSnapshot(t.Context(), &snapshot), os.WriteFile(path, snapshot.Bytes(), 0o600)))
			group.Close()
		}
		content, err := os.ReadFile(path)
		requireNoError(t, err)
		files = append(files, map[string]string{"group": id.GetGroupName(), "sha256": fmt.Sprintf("%x", sha256.Sum256(content))})
	}
	manifest, err := json.Marshal(map[string]any{"version": 2, "cluster_id": started.Config.ID, "captured_at": time.Now(), "groups": files})
	requireNoError(t, errors.Join(err, os.WriteFile(filepath.Join(directory, "backup.json"), manifest, 0o600),
		started.Config.Save(filepath.Join(directory, config.ClusterFileName))))
}

func startSubject(t *testing.T, started *clustertest.Cluster, name string) *writeSubject {
	subject := newWriteSubject(writeRow{name: name})
	subject.t, subject.ctx, subject.api = t, t.Context(), started.NewOperatorClient()
	subject.prepareState()
	return subject
}
func (s *writeSubject) settleCycle(submissionID string) {
	s.t.Helper()
	cycle, err := s.api.SubmitCycle(s.ctx, &pb.CycleSubmission{SubmissionId: submissionID, Amount: 300, Legs: []*pb.Leg{
		{Ledger: 1, Payer: s.debtor, Payee: s.creditor, Allocations: []*pb.Allocation{{ObligationId: "debt",
			Amount: 300}}},
		{Ledger: 2, Payer: s.creditor, Payee: s.debtor, Allocations: []*pb.Allocation{{ObligationId: "debt",
			Amount: 300}}},
	}})
	if cycle.GetStatus() != pb.CycleStatus_CYCLE_STATUS_SETTLED {
		s.t.Fatalf("SubmitCycle = %v, %v; expected SETTLED", cycle, err)
	}
}
