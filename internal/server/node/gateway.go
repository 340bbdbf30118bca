package node

import (
	"context"
	"os"
	"path/filepath"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/console"
	"github.com/cervane/cervane/internal/server/gateway"
	"github.com/cervane/cervane/internal/server/gateway/tokens"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func startGateway(e *Environment) error {
	// The cluster file lists an added shard before the stored settings send submissions there.
	gatewayConfig := gateway.Config{
		Name:            e.ID.String(),
		DataDirectory:   e.file.DataDirectory,
		Cluster:         e.Cluster,
		GetCluster:      e.network.GetCluster,
		GetSettings:     e.GetSettings,
		CheckSettings:   e.settings.getMismatch,
		GetFileSettings: e.settings.getFile,
		ReadLedgerCount: e.readLedgerCount,
		GetLedgerClient: e.GetLedgerClient,
		Ledgers:         e.GetLedgerClients(),
		Shards:          listClients(e.Cluster.Settings.ShardCount, e.GetShardClient),
		SignContent:     e.Credentials.SignContent,
		FaultInjector:   e.GetFaultInjector(),
		Logger:          e.Logger,
		Registerer:      e.Metrics,
		Console:         console.NewHandler(),

		ReadMachineReport: e.readMachineReport,
		GetDayStore:       e.getDayStore,
		ListOtherGateways: e.listOtherGateways,
		GetShortageCause:  e.watchShortages(),
	}
	for _, connection := range e.GetFinderConnections() {
		gatewayConfig.Finders = append(gatewayConfig.Finders, pb.NewFinderServiceClient(connection))
	}
	var err error
	gatewayConfig.TokenIssuer, gatewayConfig.TokenVerifier, err = e.Credentials.LoadTokenKeys()
	if err != nil {
		return err
	}
	service, err := gateway.New(gatewayConfig)
	if err != nil {
		return err
	}
	pb.RegisterRevocationServiceServer(e.Server, tokens.RevocationServer{Fetch: service.FetchRevocations, AcceptsToken: service.AcceptsToken})
	listener, err := e.ListenAPI()
	if err != nil {
		return err
	}
	e.Go("follow an addition", func(ctx context.Context) error {
		stopWhenLedgerIsAdded(ctx, e, len(gatewayConfig.Ledgers))
		return nil
	})
	e.SetReadinessCheck(service.CheckReadiness)
	e.Go("serve the API", func(ctx context.Context) error {
		return service.Serve(ctx, listener, e.Credentials.NewAPIServerConfig())
	})
	return nil
}

func (e *Environment) listOtherGateways() (clients []pb.RevocationServiceClient) {
	for _, node := range e.network.GetCluster().ListNodes(config.RoleGateway, 0) {
		if node.ID != e.ID {
			clients = append(clients, pb.NewRevocationServiceClient(e.network.GetConnection(node.ID)))
		}
	}
	return clients
}

// getDayStore returns nil if the cluster has no log archive.
func (e *Environment) getDayStore() pb.DayStoreServiceClient {
	if e.network.GetCluster().Settings.ArchiveCount == 0 {
		return nil
	}
	return pb.NewDayStoreServiceClient(e.network.GetConnection(config.BackupArchiveID))
}

// readMachineReport returns nil unless the machine's daemon has written a report.
func (e *Environment) readMachineReport() *pb.MachineReport {
	report := &pb.MachineReport{}
	content, err := os.ReadFile(filepath.Join(filepath.Dir(e.file.ClusterFile), config.MachineReportFileName))
	if err != nil || (protojson.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(content, report) != nil {
		return nil
	}
	return report
}

// readLedgerCount returns the stored ledger_count. While the cluster file lists more ledgers, it asks a group first,
// because another gateway can accept writes for an added ledger before this node's next poll.
func (e *Environment) readLedgerCount() int {
	if e.settings.getFile().LedgerCount > e.GetSettings().LedgerCount {
		ctx, cancel := context.WithTimeout(e.ctx, settingsPollInterval)
		defer cancel()
		// The periodic poll gets the same error, and ends the node with it.
		_, _ = e.pollSettings(ctx, e.GetLedgerClient(1))
	}
	return e.GetSettings().LedgerCount
}

// stopWhenLedgerIsAdded restarts a gateway that has started while a ledger was being added, and so serves fewer ledgers
// than its cluster file lists. The operator's command restarts the other gateways, one at a time.
func stopWhenLedgerIsAdded(ctx context.Context, e *Environment, servedCount int) {
	for servedCount < e.Cluster.Settings.LedgerCount && wait.SleepUnlessDone(ctx, firstSettingsPollInterval) {
		if e.GetSettings().LedgerCount > servedCount {
			e.Logger.Info("restarting to serve an added ledger")
			e.cancel(errStopRequested)
		}
	}
}
