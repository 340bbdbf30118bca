// Package fault injects failures into a running cluster, without privileges.
//
// A Controller signals processes and edits their disks from outside. Network,
// clock and disk faults act inside a node, through its State, and only if the
// node was started with --enable-faults.
package fault

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Action is a kind of fault.
type Action string

// The actions that stop a process restart it when the fault ends.
const (
	// ActionKill sends SIGKILL.
	ActionKill Action = "kill"
	// ActionStop sends SIGTERM, for a graceful shutdown.
	ActionStop Action = "stop"
	// ActionPause sends SIGSTOP.
	ActionPause Action = "pause"
	// ActionWipe kills the process and deletes its data.
	ActionWipe Action = "wipe"
	// ActionDestroy is ActionWipe with the machine: it also deletes the node's other files and its voting record. If
	// the target is whole groups that have a log archive, it first waits until they are attached.
	ActionDestroy Action = "destroy"
	// ActionRollback copies the data, lets the process run for ValueMS (default
	// 1 s), kills it and restores the copy.
	ActionRollback Action = "rollback"
	// ActionTornLog kills the process and erases the last bytes of its log.
	ActionTornLog Action = "torn_log"
	// ActionCorrupt kills the process and inverts one byte of each of its data files.
	ActionCorrupt Action = "corrupt"

	// ActionPartition cuts the target off from everything else. The nodes of the
	// target still reach each other, unless the target is "all".
	ActionPartition Action = "partition"
	// ActionPartitionInbound blocks only what the target receives.
	ActionPartitionInbound Action = "partition_inbound"
	// ActionPartitionOutbound blocks only what the target sends.
	ActionPartitionOutbound Action = "partition_outbound"
	// ActionCutLink cuts the target, which is a site, off from the next site. Both still reach the third one, and
	// clients.
	ActionCutLink Action = "cut_link"
	// ActionCutLinkInbound blocks only what the target receives over that link.
	ActionCutLinkInbound Action = "cut_link_inbound"
	// ActionLoss drops Percent of the Raft messages and commands that the target sends.
	ActionLoss Action = "loss"
	// ActionDuplicate repeats Percent of them.
	ActionDuplicate Action = "duplicate"

	// ActionClockSkew adds the signed ValueMS to the wall clock, or to the time of a whole group; see shiftsGroupTime.
	ActionClockSkew Action = "clock_skew"
	// ActionWatcherLag delays by ValueMS what the target ledger's watcher hears.
	// With a target that is not a ledger, it delays every watcher.
	ActionWatcherLag Action = "watcher_lag"
	// ActionDiskFull fails every write with ENOSPC.
	ActionDiskFull Action = "disk_full"
	// ActionDiskSlow adds ValueMS to every sync.
	ActionDiskSlow Action = "disk_slow"
)

// parameter is what an action needs besides its target.
type parameter uint8

const (
	parameterNone parameter = iota
	parameterPositiveValue
	parameterOptionalValue
	parameterSignedValue
	parameterPercent
)

var actionParameters = map[Action]parameter{
	ActionKill:              parameterNone,
	ActionStop:              parameterNone,
	ActionPause:             parameterNone,
	ActionWipe:              parameterNone,
	ActionDestroy:           parameterNone,
	ActionRollback:          parameterOptionalValue,
	ActionTornLog:           parameterNone,
	ActionCorrupt:           parameterNone,
	ActionPartition:         parameterNone,
	ActionPartitionInbound:  parameterNone,
	ActionPartitionOutbound: parameterNone,
	ActionCutLink:           parameterNone,
	ActionCutLinkInbound:    parameterNone,
	ActionLoss:              parameterPercent,
	ActionDuplicate:         parameterPercent,
	ActionClockSkew:         parameterSignedValue,
	ActionWatcherLag:        parameterPositiveValue,
	ActionDiskFull:          parameterNone,
	ActionDiskSlow:          parameterPositiveValue,
}

// maxMilliseconds is ten years. It keeps sums of times far from overflow.
const maxMilliseconds = 10 * 365 * 24 * 60 * 60 * 1000

// maxTimeShiftMS is the largest ActionClockSkew that moves a group's time at once.
const maxTimeShiftMS = 30_000

const defaultRollbackAge = time.Second

// StopsProcess reports whether the process is down for the duration of the fault.
func (a Action) StopsProcess() bool {
	actions := []Action{ActionKill, ActionStop, ActionWipe, ActionDestroy, ActionRollback, ActionTornLog, ActionCorrupt}
	return slices.Contains(actions, a)
}

// CutsLink reports whether the action applies to the link between two sites.
func (a Action) CutsLink() bool { return a == ActionCutLink || a == ActionCutLinkInbound }

// DeletesData reports whether the node restarts with an empty disk.
func (a Action) DeletesData() bool { return a == ActionWipe || a == ActionDestroy }

// Fault is one element of faults.json.
type Fault struct {
	// AtMS is the offset from the start of the schedule.
	AtMS int64 `json:"at_ms"`
	// DurationMS is nil if the fault never ends.
	DurationMS *int64 `json:"duration_ms,omitempty"`
	Action     Action `json:"action"`
	Target     string `json:"target"`
	ValueMS    int64  `json:"value_ms,omitempty"`
	Percent    uint32 `json:"percent,omitempty"`
}

// String returns, for example, "kill ledger/3/leader".
func (f Fault) String() string { return fmt.Sprintf("%s %s", f.Action, f.Target) }

// Validate checks the fault against a cluster with the given settings.
func (f Fault) Validate(settings config.Settings) error {
	if f.AtMS < 0 || f.AtMS > maxMilliseconds {
		return fmt.Errorf("at_ms=%d: expected 0 to %d", f.AtMS, maxMilliseconds)
	}
	if f.DurationMS != nil && (*f.DurationMS < 0 || *f.DurationMS > maxMilliseconds) {
		return fmt.Errorf("duration_ms=%d: expected 0 to %d", *f.DurationMS, maxMilliseconds)
	}
	if err := f.validateParameter(); err != nil {
		return err
	}
	target, err := ParseTarget(f.Target, settings)
	if err == nil && f.Action.CutsLink() && target.Site == 0 {
		return fmt.Errorf("target=%q: action %s needs site/1, site/2 or site/3", f.Target, f.Action)
	}
	return err
}

func (f Fault) validateParameter() error {
	kind, isKnown := actionParameters[f.Action]
	switch {
	case !isKnown:
		return fmt.Errorf("action=%q: expected one of %v", f.Action, slices.Sorted(maps.Keys(actionParameters)))
	case f.ValueMS < -maxMilliseconds || f.ValueMS > maxMilliseconds:
		return fmt.Errorf("value_ms=%d: expected a magnitude of at most %d", f.ValueMS, maxMilliseconds)
	case kind == parameterPositiveValue && f.ValueMS <= 0, kind == parameterOptionalValue && f.ValueMS < 0:
		return fmt.Errorf("value_ms=%d: action %s needs a positive value", f.ValueMS, f.Action)
	case kind == parameterSignedValue && f.ValueMS == 0:
		return fmt.Errorf("value_ms=0: action %s needs a non-zero value", f.Action)
	case kind == parameterPercent && (f.Percent < 1 || f.Percent > 100):
		return fmt.Errorf("percent=%d: action %s needs 1 to 100", f.Percent, f.Action)
	}
	return nil
}

// getPreparationTime returns how long starting the fault takes by design.
func (f Fault) getPreparationTime() time.Duration {
	switch {
	case f.Action != ActionRollback:
		return 0
	case f.ValueMS == 0:
		return defaultRollbackAge
	}
	return convertMilliseconds(f.ValueMS)
}

// addToState adds the effect of the fault to the state of id, which is one of its nodes.
func (a *activeFault) addToState(state *pb.FaultState, id config.NodeID, settings config.Settings) {
	switch f := a.fault; f.Action {
	case ActionCutLink, ActionCutLinkInbound:
		state.LinkBlocks = append(state.LinkBlocks, a.buildLinkCut(settings, id))
	case ActionPartition, ActionPartitionInbound, ActionPartitionOutbound:
		block := &pb.LinkBlock{
			Inbound: f.Action != ActionPartitionOutbound, Outbound: f.Action != ActionPartitionInbound,
		}
		if a.target.Role != "" || a.target.Site != 0 {
			block.ReachableNodes = formatNodeIDs(a.nodes)
		}
		state.LinkBlocks = append(state.LinkBlocks, block)
	case ActionLoss:
		state.LossPercent = max(state.LossPercent, f.Percent)
	case ActionDuplicate:
		state.DuplicatePercent = max(state.DuplicatePercent, f.Percent)
	case ActionClockSkew:
		if a.shiftsGroupTime(id, settings) {
			state.TimeShiftMs += f.ValueMS
		} else {
			state.ClockSkewMs += f.ValueMS
		}
	case ActionWatcherLag:
		state.WatcherLagMs = max(state.WatcherLagMs, f.ValueMS)
	case ActionDiskFull:
		state.DiskFull = true
	case ActionDiskSlow:
		state.DiskDelayMs = max(state.DiskDelayMs, f.ValueMS)
	}
}

// shiftsGroupTime reports whether a skew of at most maxTimeShiftMS covers every replica of the group of id. It then bypasses
// the steady clocks, so that the group's time jumps or stands still, as it can after a reboot.
func (a *activeFault) shiftsGroupTime(id config.NodeID, settings config.Settings) bool {
	replicaCount := 0
	for _, other := range a.nodes {
		if other.Role == id.Role && other.Group == id.Group {
			replicaCount++
		}
	}
	return id.Role.IsReplicated() && replicaCount == settings.ReplicaCount && max(a.fault.ValueMS, -a.fault.ValueMS) <= maxTimeShiftMS
}

func convertMilliseconds(milliseconds int64) time.Duration {
	return time.Duration(milliseconds) * time.Millisecond
}

func formatNodeIDs(ids []config.NodeID) []string {
	names := make([]string, len(ids))
	for index, id := range ids {
		names[index] = id.String()
	}
	return names
}
