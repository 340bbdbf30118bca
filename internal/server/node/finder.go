package node

import (
	"google.golang.org/grpc"

	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/node/finderrole"
	"github.com/cervane/cervane/internal/server/shortage"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func startFinder(e *Environment) error {
	role := finderrole.Start(finderrole.Config{
		ID:               e.ID,
		GetSettings:      e.GetSettings,
		GetLedgerClients: e.GetLedgerClients,
		GetShardClients:  e.GetShardClients,
		NewLeaseClient: func() *replica.Client {
			return e.newClient(config.NodeID{Role: config.RoleCoordinator, Group: 1})
		},
		ListFinders:   e.listFindersByNumber,
		WaitForExit:   e.network.WaitForExit,
		GetPreference: e.getPreference,
		StartTask:     e.Go,
		// A standby has few threads, and takes over with a backlog.
		OnActivation: e.threadScaler.AddAllThreads,
		Logger:       e.Logger,
		Registerer:   e.Metrics,
	})
	pb.RegisterFinderServiceServer(e.Server, role)
	e.addStages(role.ListStages)
	e.getStateSize = func() shortage.StateSize { return shortage.StateSize{RecordCount: role.CountRecords()} }
	e.SetActiveCheck(role.IsActive)
	e.SetReadinessCheck(role.CheckReadiness)
	return nil
}

// listFindersByNumber includes removed finders, to which every call fails; finder M has index M-1.
func (e *Environment) listFindersByNumber() (connections []grpc.ClientConnInterface) {
	for index := range uint32(e.network.GetCluster().Settings.FinderCount) {
		connections = append(connections, e.network.GetConnection(config.NodeID{Role: config.RoleFinder, Member: index + 1}))
	}
	return connections
}
