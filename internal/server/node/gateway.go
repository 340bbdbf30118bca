package node

import (
	"context"

	"github.com/cervane/cervane/internal/server/console"
	"github.com/cervane/cervane/internal/server/gateway"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func startGateway(e *Environment) error {
	gatewayConfig := gateway.Config{
		Cluster:       e.Cluster,
		GetSettings:   e.GetSettings,
		CheckSettings: e.settings.getMismatch,
		Ledgers:       e.GetLedgerClients(),
		Shards:        e.GetShardClients(),
		FaultInjector: e.GetFaultInjector(),
		Logger:        e.Logger,
		Registerer:    e.Metrics,
		Console:       console.NewHandler(),
	}
	for _, connection := range e.GetFinderConnections() {
		gatewayConfig.Finders = append(gatewayConfig.Finders, pb.NewFinderServiceClient(connection))
	}
	var err error
	if gatewayConfig.TokenIssuer, gatewayConfig.TokenVerifier, err = e.Credentials.LoadTokenKeys(); err != nil {
		return err
	}
	service, err := gateway.New(gatewayConfig)
	if err != nil {
		return err
	}
	listener, err := e.ListenAPI()
	if err != nil {
		return err
	}
	e.SetReadinessCheck(service.CheckReadiness)
	e.Go("serve the API", func(ctx context.Context) error {
		return service.Serve(ctx, listener, e.Credentials.NewAPIServerConfig())
	})
	return nil
}
