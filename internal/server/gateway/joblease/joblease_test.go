package joblease_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/grouptest"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/gateway/joblease"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/ledger"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func startLedgers(t *testing.T, count int) []*groupclient.Ledger {
	var clients []*replica.Client
	for index := range uint32(count) {
		stateMachine := ledger.New(ledger.Config{ID: index + 1, LedgerCount: count})
		clients = append(clients, grouptest.StartSingleMemberGroup(t, fmt.Sprint("ledger-", index+1), stateMachine))
	}
	return grouptest.NewTestCluster(clients).Ledgers
}

// tryJob returns nil if the job has run.
func tryJob(t *testing.T, lease *joblease.Lease, ledgers []*groupclient.Ledger, isImpeded bool) error {
	err := errors.New(lease.Holder + " has not got the lease")
	lease.RunJob(t.Context(), ledgers, func() bool {
		err = nil
		return isImpeded
	})
	return err
}

func TestGatewaysWithACommonLedgerExcludeEachOther(t *testing.T) {
	t.Parallel()
	ledgers := startLedgers(t, 3)
	partial, complete := &joblease.Lease{Job: "moves", Holder: "partial"}, &joblease.Lease{Job: "moves", Holder: "complete"}
	clustertest.WaitUntil(t, func() error { return tryJob(t, partial, ledgers[1:], false) })
	if tryJob(t, complete, ledgers, false) == nil && partial.IsHeld(ledgers[1:]) {
		t.Fatal("both gateways have the lease on ledgers 2 and 3")
	}
}

func TestImpededGatewayYieldsItsLease(t *testing.T) {
	t.Parallel()
	ledgers := startLedgers(t, 2)
	impeded, other := &joblease.Lease{Job: "moves", Holder: "impeded"}, &joblease.Lease{Job: "moves", Holder: "other"}
	clustertest.WaitUntil(t, func() error { return tryJob(t, impeded, ledgers, true) })
	clustertest.WaitUntil(t, func() error {
		_ = tryJob(t, impeded, ledgers, true)
		return tryJob(t, other, ledgers, false)
	})
}

func TestReaderWaitsForASilentLedgerOnce(t *testing.T) {
	t.Parallel()
	require.NoError(t, grouptest.RunWithLedger(t, grouptest.SlowLink{RoundTrip: time.Hour}, func(ctx context.Context, groups *groupclient.Cluster) *pb.Error {
		var reader joblease.Reader
		for _, maxDuration := range []time.Duration{2 * groupclient.QueryTimeout, 0} {
			// The time is virtual.
			startedAt := time.Now()
			_, err := reader.ReadLiquidity(ctx, groups.Ledgers[0], &pb.LiquidityQuery{ListsPositions: true})
			if duration := time.Since(startedAt); err == nil || duration > maxDuration {
				t.Errorf("the read has error=%v after %s, expected one within %s", err, duration, maxDuration)
			}
		}
		return nil
	}))
}
