package scenario_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/server/config"
)

// The first gateway runs as in the scenario slow-client-site. The test counts writes, because latencies depend on the machine.
func TestClientLeavesAStarvedGateway(t *testing.T) {
	t.Parallel()
	const series, trialLength, trialCount = `cervane_gateway_writes_total{code="OK"}`, 15 * time.Second, 3
	f, depositCount := apitest.StartFixture(t, apitest.TwoGateways...), 0
	depositFunds := func(api *client.Client) {
		depositCount++
		request := apitest.NewDeposit(1, "alice", fmt.Sprint(depositCount), 1).GetDeposit()
		require.NoError(t, apitest.GetError(api.Deposit(t.Context(), request)))
	}
	depositFunds(f.NewGatewayClient(t, 1))

	ctx, cancel := context.WithCancel(t.Context())
	var throttling sync.WaitGroup
	defer throttling.Wait()
	defer cancel()
	throttling.Go(func() {
		for wait.SleepUnlessDone(ctx, 21*time.Millisecond) {
			resume := f.PauseProcess(config.NodeID{Role: config.RoleGateway, Member: 1})
			time.Sleep(189 * time.Millisecond)
			resume()
		}
	})
	// A busy machine can silence the gateway, which one client then leaves for that reason.
	var err error
	for trial := 0; trial < trialCount && err == nil; trial++ {
		api := f.NewClient(t, func(config *client.Config) { config.KeepAddressOrder = true })
		earlierCount := f.ReadMetric(t, "gateway-2", series)
		hasMoved := func() bool { return f.ReadMetric(t, "gateway-2", series) != earlierCount }
		for endsAt := time.Now().Add(trialLength); time.Now().Before(endsAt) && !hasMoved(); {
			depositFunds(api)
		}
		if !hasMoved() {
			err = fmt.Errorf("the client has stayed on gateway-1 for %s, expected writes through gateway-2", trialLength)
		}
	}
	require.NoError(t, err)
}
