// Package migration opens the data of format 1. A replica replays its old log
// entries on a frozen copy of that format's state machine, and converts the
// result at the first entry of the present version. The conversion is
// deterministic, and is repeated after a crash like any other entry.
package migration

import (
	oldledger "github.com/cervane/cervane/internal/migration/format1/ledger"
	oldshard "github.com/cervane/cervane/internal/migration/format1/shard"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/coordinator"
	"github.com/cervane/cervane/internal/settlement/ledger"
)

type ledgerMigration struct {
	*oldledger.Ledger
	target *ledger.Ledger
}

// NewForLedger returns the migration into target, which has config and is at genesis.
func NewForLedger(config ledger.Config, target *ledger.Ledger) machine.Migration {
	oldConfig := oldledger.Config{ID: config.ID, LedgerCount: config.LedgerCount, ClusterID: config.ClusterID}
	return &ledgerMigration{Ledger: oldledger.New(oldConfig), target: target}
}

func (m *ledgerMigration) Convert(past machine.HistoryReader, history machine.History) error {
	state := m.Export()
	m.Ledger = nil
	return convertLedger(state, m.target, past, history)
}

type shardMigration struct {
	*oldshard.Machine
	shardCount int
	target     *coordinator.Machine
}

// NewForShard returns the migration into target, which is the given shard at genesis.
func NewForShard(shard, shardCount int, target *coordinator.Machine) machine.Migration {
	return &shardMigration{Machine: oldshard.NewMachine(shard, shardCount), shardCount: shardCount, target: target}
}

func (m *shardMigration) Convert(past machine.HistoryReader, history machine.History) error {
	state := m.Export()
	m.Machine = nil
	return convertShard(state, m.shardCount, m.target, past, history)
}
