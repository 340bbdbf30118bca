package node

import (
	"context"
	"os"
	"path/filepath"

	"google.golang.org/grpc"

	"github.com/cervane/cervane/internal/replication/archivestore"
	"github.com/cervane/cervane/internal/replication/logarchive"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/backup"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// startBackup offers the files of a log archive to backups. The first archive also runs the continuous one.
func (e *Environment) startBackup(store *archivestore.Store, archive *logarchive.Service) {
	runner := &backup.Runner{
		CredentialsDirectory: e.CredentialsDirectory, ClusterID: e.Cluster.ID, Logger: e.Logger,
		GetSettings:   func() config.Settings { return e.network.GetCluster().Settings },
		GetConnection: func(archive config.NodeID) grpc.ClientConnInterface { return e.network.GetConnection(archive) },
	}
	pb.RegisterBackupServiceServer(e.Server, &backup.Service{
		Store: store, ConfirmLeases: archive.ConfirmLeases, DescribeDeployment: e.describeDeployment, Runner: runner,
		AuthorizeAdmin: func(ctx context.Context) error { return auth.RequireRole(ctx, config.RoleAdmin) },
		Authorize:      func(ctx context.Context) error { return auth.RequireRole(ctx, config.RoleAdmin, config.RoleArchive) },
	})
	if e.ID == config.BackupArchiveID {
		days := &backup.DayService{
			Runner: runner, Copies: backup.NewDayCopies(e.file.DataDirectory),
			Authorize: func(ctx context.Context) error { return auth.RequireRole(ctx, config.RoleAdmin, config.RoleGateway) },
		}
		pb.RegisterDayStoreServiceServer(e.Server, days)
		e.Go("day copies", days.RefillCopies)
		runner.RegisterMetrics(e.Metrics)
		e.Go("backup", runner.Run)
	}
}

func (e *Environment) describeDeployment() (*pb.BackupDeployment, error) {
	content, err := os.ReadFile(e.file.ClusterFile)
	deployment := &pb.BackupDeployment{ClusterFile: content, BindHost: e.file.BindHost}
	if machine, err := config.LoadMachineFile(filepath.Join(filepath.Dir(e.file.ClusterFile), config.MachineFileName)); err == nil {
		// This machine may have joined with options of its own.
		deployment.DataDirectory, deployment.BindHost = machine.DefaultDataDirectory, machine.DefaultBindHost
	} else if filepath.Base(e.file.DataDirectory) == e.ID.String() {
		// A machine that runs from copied files names each node's directory after it.
		deployment.DataDirectory = filepath.Dir(e.file.DataDirectory)
	}
	return deployment, err
}
