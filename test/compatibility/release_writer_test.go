package compatibility_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/recovery"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

var (
	releasePrefix = flag.String("write-release", "", "store killed clusters and a backup at `prefix`-*.zip")
	releaseBinary = flag.String("release-binary", "", "`path` of the cervane binary that is built from this source")
)

// releaseSettings keep history and used IDs for a century. The commit delay keeps escrows open.
var releaseSettings = []string{
	"ledger_count=3", "finder_count=1", "history_retention=876000h", "id_retention=876000h",
	"min_commit_delay=20ms", "max_commit_delay=60ms",
}

const loadInterval = 20 * time.Millisecond

// TestWriteRelease stores clusters with one script and open escrows in a snapshot, and another script in the log.
func TestWriteRelease(t *testing.T) {
	if *releasePrefix == "" {
		t.Skip("runs only with -write-release")
	}
	for _, replicaCount := range []int{1, 3} {
		directory := t.TempDir()
		options := cluster.Options{
			Directory: directory, Executable: *releaseBinary,
			Overrides: append(slices.Clone(featureSettings), fmt.Sprint("replica_count=", replicaCount)),
		}
		requireValue(cluster.Start(t.Context(), options))(t).Stop()
		writeFixedTokenKeys(t, directory)
		local := requireValue(cluster.Start(t.Context(), options))(t)
		t.Cleanup(local.Kill)
		operator := requireValue(client.New(requireValue(local.NewClientConfig())(t)))(t)
		t.Cleanup(operator.Close)
		for number := range loadMemberCount * loadLedgerCount {
			requireValue(operator.Deposit(t.Context(), &pb.FundsRequest{
				Ledger: uint32(number/loadMemberCount + 1), Participant: formatLoadMember(number),
				Amount: 1_000_000, RequestId: fmt.Sprint("load-", number),
			}))(t)
		}
		features := &featureScript{t: t, access: local.Access, operator: operator}
		features.sendFeatures("snapshot-")
		tokens := sendScript(t, operator, "snapshot-")
		if replicaCount == 3 {
			writeBackupArchive(t, local, operator)
		}
		recorded := killUnderLoad(t, local, operator, features)
		recorded.Tokens = append(recorded.Tokens, tokens...)
		recorded.saveFile(t, directory)
		writeArchive(t, directory, fmt.Sprintf("%s-crash-%d.zip", *releasePrefix, replicaCount))
	}
}

func writeBackupArchive(t *testing.T, local *cluster.Local, operator *client.Client) {
	directory := t.TempDir()
	recorded := &recording{Prefixes: []string{"snapshot-"}, HasFeatures: true, IsBackup: true}
	recorded.recordScripts(t, operator)
	recorded.recordEvents(t, operator)
	requireValue(recovery.CreateBackup(t.Context(), local.Access, filepath.Join(directory, "backup"), time.Minute))(t)
	recorded.saveFile(t, directory)
	writeArchive(t, directory, *releasePrefix+"-backup.zip")
}

func (r *recording) recordScripts(t *testing.T, operator *client.Client) {
	statement := &pb.GetStatementRequest{Ledger: 1, Participant: r.Prefixes[0] + "debtor"}
	r.StatementUntilMS = requireValue(operator.GetStatement(t.Context(), statement))(t).UntilMs
	r.Answers = map[string][][]byte{}
	r.addAnswers(t, r.readScriptAnswers(t, operator))
}

func (r *recording) recordEvents(t *testing.T, operator *client.Client) {
	r.Cursors = readCursors(t, operator)
	for index, cursor := range r.Cursors {
		answers := answerSet{}
		addAnswers(answers, formatEventsName(uint32(index+1)), readEvents(t, operator, uint32(index+1), 0, cursor)...)
		r.addAnswers(t, answers)
	}
}

func killUnderLoad(t *testing.T, local *cluster.Local, operator *client.Client, features *featureScript) *recording {
	recorded := &recording{Prefixes: []string{"snapshot-", "tail-"}, HasFeatures: true}
	ctx, stopLoad := context.WithCancel(t.Context())
	defer stopLoad()
	var load sync.WaitGroup
	load.Go(func() {
		for ; ; recorded.LoadCount++ {
			if _, err := postLoadCycles(ctx, operator, recorded.LoadCount); err != nil {
				return
			}
			time.Sleep(loadInterval)
		}
	})
	for index := range loadLedgerCount {
		waitForEscrow(t, operator, uint32(index+1))
		takeSnapshot(t, local, config.RoleLedger, index+1)
	}
	takeSnapshot(t, local, config.RoleLedger, guardedLedger)
	takeSnapshot(t, local, config.RoleLedger, backedLedger)
	takeSnapshot(t, local, config.RoleCoordinator, 1)
	features.sendFeatures("tail-")
	recorded.Tokens = sendScript(t, operator, "tail-")
	firstPage := &pb.ListObligationsRequest{Participant: "snapshot-debtor", Limit: 2}
	recorded.PageToken = requireValue(operator.ListObligations(ctx, firstPage))(t).NextPageToken
	recorded.recordScripts(t, operator)
	recorded.recordEvents(t, operator)
	waitForEscrow(t, operator, 1)
	local.Kill()
	recorded.CrashTimeMS = time.Now().UnixMilli()
	stopLoad()
	load.Wait()
	return recorded
}

func waitForEscrow(t *testing.T, operator *client.Client, ledger uint32) {
	request := &pb.StreamLedgerEventsRequest{Ledger: ledger, FromTip: true, StartAgeMs: client.StartAtFirstAnswer}
	err := operator.FollowLedger(t.Context(), request, func(batch *pb.LedgerEventBatch) error {
		if len(batch.Events) > 0 && batch.EscrowTotal > 0 {
			return errStreamComplete
		}
		return nil
	})
	if !errors.Is(err, errStreamComplete) {
		t.Fatal(err)
	}
}

// takeSnapshot makes a group's leader store a snapshot, as every export does.
func takeSnapshot(t *testing.T, local *cluster.Local, role config.Role, number int) {
	group := local.NewGroupClient(role, uint32(number))
	defer group.Close()
	requireValue(0, group.ExportSnapshot(t.Context(), io.Discard))(t)
}
