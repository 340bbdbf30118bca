package config

import (
	"fmt"
	"strings"

	"github.com/cervane/cervane/internal/settlement/swap"
)

// MaxLedgerCount is the upper bound of ledger_count.
const MaxLedgerCount = 64

// GetInitialLedgerCount returns the number of ledgers with which the cluster was created.
func (s Settings) GetInitialLedgerCount() int { return s.LedgerCount - s.AddedLedgerCount }

// GetInitialShardCount returns the number of shards with which the cluster was created.
func (s Settings) GetInitialShardCount() int { return s.ShardCount - s.AddedShardCount }

// WithAddedNodes returns the settings with one more ledger, shard, finder, gateway or log archive. ledgerValues are
// KEY=VALUE pairs for the keys of a new ledger.
func (s Settings) WithAddedNodes(role Role, ledgerValues []string) (Settings, error) {
	switch role {
	case RoleLedger:
		s.LedgerCount++
		s.AddedLedgerCount++
	case RoleCoordinator:
		s.ShardCount++
		s.AddedShardCount++
	case RoleFinder:
		s.FinderCount++
	case RoleGateway:
		s.GatewayCount++
	case RoleArchive:
		s.ArchiveCount++
	default:
		return Settings{}, fmt.Errorf("role=%s has no nodes", role)
	}
	if role != RoleLedger && len(ledgerValues) > 0 {
		return Settings{}, fmt.Errorf("%s: only a new ledger has settings of its own", ledgerValues[0])
	}
	var overrides []string
	for _, value := range ledgerValues {
		overrides = append(overrides, formatLedgerKeyPrefix(uint32(s.LedgerCount))+strings.TrimSpace(value))
	}
	return s.WithOverrides(overrides...)
}

// WithoutGrowthSince undoes the calls of WithAddedNodes that lead from earlier to s. It keeps any other difference.
func (s Settings) WithoutGrowthSince(earlier Settings) Settings {
	ledgerCount := max(s.AddedLedgerCount-earlier.AddedLedgerCount, 0)
	shardCount := max(s.AddedShardCount-earlier.AddedShardCount, 0)
	s.LedgerCount, s.AddedLedgerCount = s.LedgerCount-ledgerCount, s.AddedLedgerCount-ledgerCount
	s.ShardCount, s.AddedShardCount = s.ShardCount-shardCount, s.AddedShardCount-shardCount
	s.FinderCount, s.GatewayCount = min(s.FinderCount, earlier.FinderCount), min(s.GatewayCount, earlier.GatewayCount)
	s.ArchiveCount = min(s.ArchiveCount, earlier.ArchiveCount)
	return s
}

// ValidateGrowth is ValidateChange that also accepts added nodes.
func (s Settings) ValidateGrowth(next Settings) error {
	return s.ValidateChange(next.WithoutGrowthSince(s))
}

func (s Settings) validateAddedCounts() error {
	if s.GetInitialLedgerCount() < 1 || s.GetInitialShardCount() < 1 {
		return fmt.Errorf(
			"added_ledger_count=%d and added_shard_count=%d: expected less than ledger_count=%d and shard_count=%d",
			s.AddedLedgerCount, s.AddedShardCount, s.LedgerCount, s.ShardCount)
	}
	return nil
}

// GetShards returns the assignment of submissions to shards.
func (s Settings) GetShards() swap.Shards {
	return swap.Shards{Count: s.ShardCount, AddedCount: s.AddedShardCount}
}
