package backup_test

import (
	"context"
	"log/slog"
	"net"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/base/objectstore"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/server/backup"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/test/longtest"
)

func TestStatusReportsAStoreThatDoesNotAnswer(t *testing.T) {
	t.Parallel()
	longtest.SkipIfShort(t)
	// Like a paused server, the listener completes connections and reads nothing.
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	directory := t.TempDir()
	location := objectstore.Location{Address: "s3:http://" + listener.Addr().String() + "/bucket", AccessKeyID: "id", SecretAccessKey: "key"}
	require.NoError(t, config.Backup{Location: location, Interval: time.Second, Retention: time.Hour}.Save(directory))
	key, err := backup.GenerateKey()
	require.NoError(t, err)
	require.NoError(t, key.Save(filepath.Join(directory, backup.KeyFileName)))

	runner := &backup.Runner{CredentialsDirectory: directory, ClusterID: "cluster", Logger: slog.New(slog.DiscardHandler)}
	runner.GetSettings = func() config.Settings { return config.Settings{} }
	ctx, cancel := context.WithTimeout(t.Context(), 45*time.Second)
	var run sync.WaitGroup
	defer run.Wait()
	defer listener.Close()
	defer cancel()
	run.Go(func() { _ = runner.Run(ctx) })
	for ctx.Err() == nil && runner.GetStatus().Problem == "" {
		time.Sleep(100 * time.Millisecond)
	}
	if status := runner.GetStatus(); !strings.Contains(status.Problem, "has not ended within 10s") {
		t.Errorf("status={%v}, expected an overdue copy", status)
	}
}
