package node

import (
	"github.com/cervane/cervane/internal/migration"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/settlement/coordinator"
	"github.com/cervane/cervane/internal/settlement/ledger"
	"github.com/cervane/cervane/internal/settlement/registry"
)

// NewStateMachine returns the empty state of a replica, for a replay outside a node.
func NewStateMachine(cluster *config.Cluster, replica config.NodeID) (machine.StateMachine, machine.Migration) {
	if replica.Role == config.RoleLedger {
		return newLedgerState(cluster, replica.Group, nil)
	}
	state, migration := newShardState(cluster, replica.Group)
	return registry.NewHost(state), migration
}

// newLedgerState takes ledger.Config.GetWorkerCount.
func newLedgerState(cluster *config.Cluster, id uint32, getWorkerCount func(payloadBytes int) int) (*ledger.Ledger, machine.Migration) {
	// The state has room for every ledger that can be added. Gateways and shards refuse one that does not exist.
	ledgerConfig := ledger.Config{
		ID: id, LedgerCount: config.MaxLedgerCount, ClusterID: cluster.ID,
		IsAdded: int(id) > cluster.Settings.GetInitialLedgerCount(), GetWorkerCount: getWorkerCount,
	}
	state := ledger.New(ledgerConfig)
	// Format 1 predates every added ledger.
	ledgerConfig.LedgerCount = cluster.Settings.GetInitialLedgerCount()
	return state, migration.NewForLedger(ledgerConfig, state)
}

func newShardState(cluster *config.Cluster, shard uint32) (*coordinator.Machine, machine.Migration) {
	state := coordinator.NewMachine(int(shard))
	return state, migration.NewForShard(int(shard), cluster.Settings.GetInitialShardCount(), state)
}
