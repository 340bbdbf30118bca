package checkpoint

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/operator/audit"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const postsPerAudit = 50

// openTestDirectory has a small write buffer, so that a few audits also merge files.
func openTestDirectory(fileSystem vfs.FS) (*Directory, error) {
	return openDirectory(storage.Options{FS: fileSystem, Directory: "audits/checkpoint", MemtableBytes: 1 << 10})
}

// runAudit continues the checkpoint with the batch at cursor, which posts debts and cancels half of the previous batch's.
func runAudit(t *testing.T, fileSystem vfs.FS, cursor uint64, onSaved func()) {
	t.Helper()
	directory, err := openTestDirectory(fileSystem)
	require.NoError(t, err)
	config := audit.Config{LedgerCount: 1, Detached: true}
	auditor := audit.New(config)
	if directory.Position != nil {
		auditor, err = directory.Resume(config, 0)
		require.NoError(t, err)
	}
	batch := &pb.LedgerEventBatch{Ledger: 1, Cursor: cursor, PreviousCursor: cursor - 1, TimeMs: int64(cursor)}
	addEvent := func(action pb.ObligationAction, postCursor uint64, index int, amount int64) {
		debt := &pb.Obligation{Debtor: "alice", Creditor: "bob", Id: fmt.Sprint(postCursor, "-", index), Amount: amount}
		event := &pb.LedgerEvent_Obligation{Obligation: &pb.ObligationEvent{Action: action, Obligation: debt}}
		batch.Events = append(batch.Events, &pb.LedgerEvent{TimeMs: batch.TimeMs, Kind: event})
	}
	for index := range postsPerAudit {
		addEvent(pb.ObligationAction_OBLIGATION_ACTION_POSTED, cursor, index, 5)
		if cursor > 1 && index%2 == 0 {
			addEvent(pb.ObligationAction_OBLIGATION_ACTION_CANCELLED, cursor-1, index, 0)
		}
	}
	if auditor.ObserveBatch(batch); auditor.GetViolationCount() > 0 {
		t.Fatalf("cursor=%d: the audit returned %v, expected no violation", cursor, auditor.Finish(batch.TimeMs).GetError())
	}
	auditor.Finish(batch.TimeMs)
	require.NoError(t, errors.Join(directory.GetReadError(), directory.Save(auditor, Position{TimeMS: batch.TimeMs})))
	onSaved()
	require.NoError(t, directory.Close())
}

// readCheckpoint returns Position.TimeMS, or 0, and a description of the state and the rows.
func readCheckpoint(fileSystem vfs.FS) (timeMS int64, content string, err error) {
	directory, err := openTestDirectory(fileSystem)
	if err != nil {
		return 0, "", err
	}
	if directory.Position != nil {
		timeMS = directory.Position.TimeMS
	}
	digest, rowCount := sha256.New(), 0
	err = directory.store.History.GetRows().ScanRows(machine.RowKey{}, machine.RowKey{High: math.MaxUint64}, func(row *machine.Row) bool {
		fmt.Fprintln(digest, *row)
		rowCount++
		return true
	})
	content = fmt.Sprintf("row_count=%d, rows_sha256=%x, state_sha256=%x", rowCount, digest.Sum(nil), sha256.Sum256(directory.state))
	return timeMS, content, errors.Join(err, directory.Close())
}

func TestCheckpointSurvivesPowerLossBeforeEveryWrite(t *testing.T) {
	t.Parallel()
	const auditCount = 8
	type crash struct {
		fileSystem  vfs.FS
		description string
		// savedTimeMS is that of the last Save that had returned.
		savedTimeMS int64
	}
	var crashes []crash
	var savedTimeMS int64
	fileSystem, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	recordCrashes := func(description string) {
		// 0% keeps only synced data, 50% tears the rest, and 100% is a process crash.
		for _, percent := range []int{0, 50, 100} {
			crashed := fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random})
			crashes = append(crashes, crash{crashed, fmt.Sprintf("%s with unsynced_percent=%d", description, percent), savedTimeMS})
		}
	}
	intercepted := errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpFileClose {
			recordCrashes(fmt.Sprintf("before operation=%+v", operation))
		}
		return nil
	}))
	var expectedContents []string
	for cursor := range uint64(auditCount + 1) {
		if cursor > 0 {
			runAudit(t, intercepted, cursor, func() {
				savedTimeMS = int64(cursor)
				recordCrashes("after Save")
			})
		}
		_, content, err := readCheckpoint(fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: random}))
		require.NoError(t, err)
		expectedContents = append(expectedContents, content)
	}
	t.Logf("crash_count=%d; the last checkpoint has %s", len(crashes), expectedContents[auditCount])
	for _, crashed := range crashes {
		timeMS, content, err := readCheckpoint(crashed.fileSystem)
		if err != nil || timeMS < crashed.savedTimeMS || content != expectedContents[timeMS] {
			t.Fatalf("crash %s: time_ms=%d has %s and error=%v, expected a time of at least %d with %s",
				crashed.description, timeMS, content, err, crashed.savedTimeMS, expectedContents[timeMS])
		}
		runAudit(t, crashed.fileSystem, uint64(timeMS)+1, func() {})
	}
}
