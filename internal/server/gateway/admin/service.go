// Package admin describes the network and the state of its nodes, pauses ledgers and injects faults.
package admin

import (
	"log/slog"

	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/gateway/finders"
	"github.com/cervane/cervane/internal/server/groupclient"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Config connects a Service to its cluster.
type Config struct {
	// Cluster lists the nodes at the gateway's start, and GetCluster those of the latest cluster file.
	Cluster        *config.Cluster
	GetCluster     func() *config.Cluster
	GetSettings    func() *config.Settings
	HasRefundGuard func() bool
	// ReadMachineReport may return nil.
	ReadMachineReport func() *pb.MachineReport
	// FaultInjector is nil unless the cluster accepts injected faults.
	FaultInjector pb.SupervisorServiceClient
	// QueueActions records a batch once the registry answers, which a fault may prevent for a while.
	QueueActions func(*pb.ActionBatch)
	Logger       *slog.Logger
}

// Service implements those methods of ClearingService.
type Service struct {
	config  Config
	groups  *groupclient.Cluster
	finders *finders.Service
}

// NewService returns a service without background work.
func NewService(config Config, groups *groupclient.Cluster, finders *finders.Service) *Service {
	return &Service{config: config, groups: groups, finders: finders}
}
