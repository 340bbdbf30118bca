package live_test

import (
	"strings"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/audit"
	"github.com/cervane/cervane/internal/operator/audit/live"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
)

func TestDetachedAuditFailsWithoutAShard(t *testing.T) {
	cluster := clustertest.Start(t, "finder_count=0", "replica_count=1")
	cluster.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "coordinator"})
	auditor := audit.New(audit.Config{LedgerCount: ledgerCount, Detached: true})
	options := live.Options{UnreachableTimeout: 3 * time.Second}
	err := finishAudit(t, live.Follow(t.Context(), cluster.NewOperatorClient(), auditor, options)).Report.GetError()
	if err == nil || !strings.Contains(err.Error(), "shard=1 could not be read") {
		t.Errorf("result = %v, expected a failure that names shard=1", err)
	}
}
