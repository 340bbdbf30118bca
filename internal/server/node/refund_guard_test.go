package node_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestRefundGuardIsOffOnlyWithFaultInjection(t *testing.T) {
	overrides := []string{"ledger_count=2", "replica_count=1", "refund_guard=false"}
	options := cluster.Options{Directory: t.TempDir(), Overrides: slices.Concat(clustertest.SmallProfile, overrides)}
	refused, err := cluster.Start(t.Context(), options)
	if err == nil {
		refused.Kill()
	}
	if err == nil || !strings.Contains(err.Error(), "--enable-faults") {
		t.Errorf("Start without fault injection = %v, expected a refusal", err)
	}

	// This stores the setting, as a cluster of an earlier release may have.
	options = cluster.Options{Directory: t.TempDir()}
	clustertest.StartInDirectory(t, options.Directory, overrides...).Kill()
	started, err := cluster.Start(t.Context(), options)
	require.NoError(t, err)
	defer started.Kill()
	config, err := started.NewClientConfig()
	require.NoError(t, err)
	api, err := client.New(config)
	require.NoError(t, err)
	defer api.Close()
	network, err := api.GetNetwork(t.Context(), &pb.GetNetworkRequest{})
	require.NoError(t, err)
	postDebt(t, api, "a", "b", 30)
	postDebt(t, api, "b", "a", 30)
	var terms *pb.SwapTerms
	request, errFound := &pb.StreamLedgerEventsRequest{Ledger: 1}, errors.New("a leg was found")
	err = api.FollowLedger(t.Context(), request, func(batch *pb.LedgerEventBatch) error {
		for _, event := range batch.Events {
			if terms = event.GetLeg().GetTerms(); terms != nil {
				return errFound
			}
		}
		return nil
	})
	if !errors.Is(err, errFound) || !terms.RefundGuard || !network.RefundGuard {
		t.Errorf("error=%v, terms={%v} and network={%v}, expected the guard in both", err, terms, network)
	}
}
