package cluster_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// blockShardCapture delays the first capture of shard 1 by a backup into directory, which must not have begun to capture.
// The snapshot's file is a named pipe, whose opening blocks until release.
func blockShardCapture(t *testing.T, directory string) (stagingDirectory string, release func()) {
	clustertest.WaitUntil(t, func() error {
		paths, _ := filepath.Glob(filepath.Join(directory, "*"))
		if len(paths) != 1 {
			return fmt.Errorf("paths=%v, expected one staging directory", paths)
		}
		stagingDirectory = paths[0]
		return nil
	})
	pipePath := filepath.Join(stagingDirectory, "coordinator-1.snapshot")
	requireNoError(t, syscall.Mkfifo(pipePath, 0o600))
	return stagingDirectory, func() {
		pipe, err := os.Open(pipePath)
		requireNoError(t, err)
		requireNoError(t, errors.Join(os.Remove(pipePath), dropResult(io.Copy(io.Discard, pipe)), pipe.Close()))
	}
}

func TestBackupCapturesAgainAfterCutOffOrRemoval(t *testing.T) {
	started := clustertest.Start(t, append(slices.Clone(minimalProfile), "shard_count=2")...)
	api, ctx := started.NewOperatorClient(), t.Context()
	depositFunds(t, api, "alice", "deposit")
	// Each change returns a cursor of ledger 1 that the backup must then hold.
	changes := map[string]func() uint64{
		"cut-off": func() (cursor uint64) {
			clustertest.WaitUntil(t, func() error {
				day, err := api.CloseDay(ctx, &pb.CloseDayRequest{Date: closedDate})
				if err != nil || day.Phase < pb.DayCutOff {
					return fmt.Errorf("CloseDay = {%v}, %w; expected a cut-off", day, err)
				}
				cursor = day.Ledgers[0].CutOffCursor
				return nil
			})
			return cursor
		},
		"removal": func() uint64 {
			result, err := api.Withdraw(ctx, newFundsRequest("alice", "withdrawal", 1000))
			requireNoError(t, err)
			requireNoError(t, dropResult(api.RemoveMember(ctx, &pb.RemoveMemberRequest{Participant: "alice"})))
			return result.Cursor
		},
	}
	for _, name := range []string{"removal", "cut-off"} {
		_, resumeShard := started.InjectFault(fault.Fault{Action: fault.ActionPause, Target: "coordinator/2"})
		var (
			backup   errgroup.Group
			manifest *cluster.Manifest
		)
		directory := t.TempDir()
		backup.Go(func() (err error) {
			manifest, err = started.CreateBackup(ctx, directory, clustertest.WaitTimeout)
			return err
		})
		stagingDirectory, releaseCapture := blockShardCapture(t, directory)
		resumeShard()
		clustertest.WaitUntil(t, func() error {
			if content, _ := os.ReadFile(filepath.Join(stagingDirectory, "ledger-1.snapshot")); len(content) == 0 {
				return fmt.Errorf("directory=%s has no snapshot of ledger 1", stagingDirectory)
			}
			return nil
		})
		cursor := changes[name]()
		releaseCapture()
		err := backup.Wait()
		if actual := manifest.Groups[0].Cursor; actual < cursor {
			t.Errorf("after a %s, the backup has cursor=%d, expected at least %d", name, actual, cursor)
		}
		requireNoError(t, err)
		opened, err := cluster.OpenBackup(directory)
		requireNoError(t, err)
		requireNoError(t, dropResult(opened.Restore(ctx, t.TempDir(), cluster.Deployment{})))
	}
}
