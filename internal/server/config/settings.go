// Package config defines the cluster file, the node file and the settings that
// `--set` overrides. Files and overrides share one parser and one validation.
package config

import (
	"errors"
	"fmt"
	"time"
)

// Settings holds the cluster-wide keys. Every group stores all but the local
// ones in its replicated state, and nodes act on those stored values.
//
// The tags drive parsing: key is the name in files and in `--set`; default is
// the value in the standard profile; min, max, oneof and pattern restrict the
// value; fixed marks a key that no override can change once the cluster has data;
// local marks one that decides no result, which each node takes from its own file;
// sparse marks one that release 0.2.0 lacks, which a file has only if it differs from its default;
// absent is the value of a key that a file or the stored settings omit, and at which both omit it.
type Settings struct {
	LedgerCount  int `key:"ledger_count" default:"14" min:"1" max:"64" fixed:"true"`
	ReplicaCount int `key:"replica_count" default:"3" oneof:"1,3,5" fixed:"true"`
	ShardCount   int `key:"shard_count" default:"1" min:"1" max:"64" fixed:"true"`
	FinderCount  int `key:"finder_count" default:"2" min:"0" max:"8" fixed:"true"`
	GatewayCount int `key:"gateway_count" default:"1" min:"1" max:"64" fixed:"true"`
	ArchiveCount int `key:"archive_count" default:"1" absent:"0" min:"0" max:"16" fixed:"true"`
	// These are the parts of LedgerCount and ShardCount that WithAddedNodes has added. The ledgers' defaults and the
	// first shard of a submission depend on the other part only.
	AddedLedgerCount int `key:"added_ledger_count" default:"0" min:"0" fixed:"true"`
	AddedShardCount  int `key:"added_shard_count" default:"0" min:"0" fixed:"true"`
	// RemovedNodes lists the gateways and finders that the counts include, and that Cluster.RemoveNode has removed.
	RemovedNodes string `key:"removed_nodes" default:"" pattern:"((gateway|finder)-[0-9]+(,|$))*" local:"true" sparse:"true"`

	// The defaults of every ledger. Read them through GetLedger, which spreads
	// the ranges over the ledgers and applies the "ledger.N." overrides.
	Currency         string        `key:"currency" default:"USD" pattern:"[A-Z][A-Z0-9]{1,11}" fixed:"true"`
	Decimals         int           `key:"decimals" default:"2" min:"0" max:"9" fixed:"true"`
	MinCommitDelay   time.Duration `key:"min_commit_delay" default:"20ms" min:"0s" max:"10s"`
	MaxCommitDelay   time.Duration `key:"max_commit_delay" default:"250ms" min:"0s" max:"10s"`
	MaxClockSkew     time.Duration `key:"max_clock_skew" default:"2s" min:"0s" max:"30s"`
	MaxClockDriftPPM int           `key:"max_clock_drift_ppm" default:"0" min:"0" max:"10000"`

	// Swap protocol. Read ClockSkewMargin through GetClockSkewMargin.
	ClockSkewMargin    time.Duration `key:"clock_skew_margin" default:"0s" min:"0s" max:"30s"`
	FirstTimeout       time.Duration `key:"first_timeout" default:"30s" min:"100ms" max:"1h"`
	Stagger            time.Duration `key:"stagger" default:"30s" min:"1ms" max:"1h"`
	MaxStagger         time.Duration `key:"max_stagger" default:"120s" min:"1ms" max:"1h"`
	RevealMargin       time.Duration `key:"reveal_margin" default:"5s" min:"0s" max:"1h"`
	LockTimeout        time.Duration `key:"lock_timeout" default:"3s" min:"1ms" max:"1h"`
	RefundGuard        bool          `key:"refund_guard" default:"true"`
	SetOff             bool          `key:"set_off" default:"true"`
	Reservation        string        `key:"reservation" default:"optimistic" oneof:"ordered,optimistic"`
	ReservationTimeout time.Duration `key:"reservation_timeout" default:"2s" min:"1ms" max:"1h"`
	MaxInFlightCycles  int           `key:"max_in_flight_cycles" default:"250000" min:"1"`
	// ParallelReveal is off in the scenarios that need every claim but one to depend on a watcher.
	ParallelReveal bool `key:"parallel_reveal" default:"true" local:"true" sparse:"true"`

	// Finder.
	NettingWindow time.Duration `key:"netting_window" default:"350ms" min:"0s" max:"24h"`

	// Replica.
	BatchWindow      time.Duration `key:"batch_window" default:"0s" min:"0s" max:"200ms" local:"true"`
	SnapshotBytes    int           `key:"snapshot_bytes" default:"33554432" min:"4096" local:"true"`
	HistoryRetention time.Duration `key:"history_retention" default:"168h" min:"1s"`
	IDRetention      time.Duration `key:"id_retention" default:"9600h" min:"1s"`
	// FastHistory saves about an eighth of a busy cluster's CPU. It is off because batches then take three times the
	// disk. Turn it on where CPU is scarce and disk is not. See journal/decisions/columnar-history.md and journal/measurements/leg-cost.md.
	FastHistory bool `key:"fast_history" default:"false" local:"true" sparse:"true"`

	// Gateway. 0 disables a limit.
	ParticipantRateLimit int `key:"participant_rate_limit" default:"20000" min:"0" local:"true"`
	// OperatorPostsAddMembers saves adding the members of a test or a trial first. It is off because
	// a mistyped name then becomes a member. See journal/decisions/member-registry.md.
	OperatorPostsAddMembers bool `key:"operator_posts_add_members" default:"false" local:"true" sparse:"true"`
	ParticipantIDLimit      int  `key:"participant_id_limit" default:"200000" min:"0" local:"true" sparse:"true"`

	// RepairDelay is the time for which a machine must be dead before a spare replaces it. 0 disables that.
	RepairDelay time.Duration `key:"repair_delay" default:"10m" min:"0s" local:"true" sparse:"true"`

	// Process.
	LogLevel string `key:"log_level" default:"info" oneof:"debug,info,warn,error" local:"true"`

	ledgerOverrides []ledgerOverride
}

// NewStandardSettings returns the standard profile.
func NewStandardSettings() Settings {
	var settings Settings
	for _, field := range listFields(&settings) {
		if err := field.parseValue(field.tag.Get("default")); err != nil {
			panic(fmt.Sprintf("invalid default: %v", err))
		}
	}
	return settings
}

// parseWrittenValues returns the settings that a file or a group has stored as "KEY=VALUE" pairs.
func parseWrittenValues(values []string) (Settings, error) {
	settings := NewStandardSettings()
	var absentValues []string
	for _, field := range listFields(&settings) {
		if value := field.tag.Get("absent"); value != "" {
			absentValues = append(absentValues, field.key+"="+value)
		}
	}
	settings, _, err := settings.applyOverrides(append(absentValues, values...))
	if err != nil {
		return Settings{}, err
	}
	return settings, settings.validateKeys()
}

// NewSettings returns the standard profile changed by "KEY=VALUE" overrides.
func NewSettings(overrides ...string) (Settings, error) {
	return NewStandardSettings().WithOverrides(overrides...)
}

// Validate checks settings that are to take effect.
func (s Settings) Validate() error { return errors.Join(s.validateKeys(), s.validateRetention()) }

// validateKeys checks each key's range and the relations between keys. A cluster
// file needs no more to be loaded, so that `cluster set` can correct its retention.
func (s Settings) validateKeys() error {
	var problems []error
	for _, field := range listFields(&s) {
		problems = append(problems, field.validateValue())
	}
	if s.MinCommitDelay > s.MaxCommitDelay {
		problems = append(problems, fmt.Errorf("min_commit_delay=%s exceeds max_commit_delay=%s",
			s.MinCommitDelay, s.MaxCommitDelay))
	}
	return errors.Join(append(problems, s.validateAddedCounts(), s.validateLedgers())...)
}
