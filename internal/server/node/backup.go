package node

import (
	"context"
	"os"
	"path/filepath"

	"google.golang.org/grpc"

	"github.com/cervane/cervane/internal/replication/archivestore"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/backup"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// startBackup offers the files of a log archive to backups. The first archive also runs the continuous one.
func (e *Environment) startBackup(store *archivestore.Store) {
	runner := &backup.Runner{
		CredentialsDirectory: e.CredentialsDirectory, ClusterID: e.Cluster.ID, Logger: e.Logger,
		GetSettings:   func() config.Settings { return e.network.GetCluster().Settings },
		GetConnection: func(archive config.NodeID) grpc.ClientConnInterface { return e.network.GetConnection(archive) },
	}
	pb.RegisterBackupServiceServer(e.Server, &backup.Service{
		Store: store, DescribeDeployment: e.describeDeployment, GetStatus: runner.GetStatus,
		Authorize: func(ctx context.Context) error { return auth.RequireRole(ctx, config.RoleAdmin, config.RoleArchive) },
	})
	if e.ID == config.BackupArchiveID {
		runner.RegisterMetrics(e.Metrics)
		e.Go("backup", runner.Run)
	}
}

func (e *Environment) describeDeployment() (*pb.BackupDeployment, error) {
	content, err := os.ReadFile(e.file.ClusterFile)
	deployment := &pb.BackupDeployment{ClusterFile: content, BindHost: e.file.BindHost}
	// Only on a separate machine is a node's directory named after it.
	if filepath.Base(e.file.DataDirectory) == e.ID.String() {
		deployment.DataDirectory = filepath.Dir(e.file.DataDirectory)
	}
	return deployment, err
}
