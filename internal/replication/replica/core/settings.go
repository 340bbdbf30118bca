package core

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	partsPerMillion = 1_000_000
	// maxSettingsBytes bounds the encoded settings in a snapshot.
	maxSettingsBytes = 1 << 20
)

// settingsState holds the settings that a member knows and that are not applied.
// See journal/decisions/stored-settings.md.
type settingsState struct {
	// initial is built from this member's configuration.
	initial *pb.GroupSettings
	// agreed is the initial value of a majority of the members, or nil.
	agreed *pb.GroupSettings
	// proposed is the operator's latest change. It is nil unless the member leads.
	proposed *pb.GroupSettings
	// proposedPayload is the command, or nil, that is logged in the same entry as proposed.
	proposedPayload []byte
}

// BuildSettings returns the fields of config that a group stores.
func BuildSettings(revision uint64, config Config) *pb.GroupSettings {
	return &pb.GroupSettings{
		Revision:       revision,
		Values:         config.SettingValues,
		CommitDelayNs:  int64(config.CommitDelay),
		ClockSkewNs:    int64(config.ClockSkew),
		ClockDriftPpm:  config.ClockDriftPPM,
		RetentionMs:    config.Retention.Milliseconds(),
		MinRetentionMs: config.MinRetention.Milliseconds(),
		IdRetentionMs:  config.IDRetention.Milliseconds(),
	}
}

func newSettingsState(config Config) settingsState {
	state := settingsState{initial: BuildSettings(1, config)}
	if config.MemberCount == 1 {
		state.agreed = state.initial
	}
	return state
}

// getSettings returns the settings in force. The member's own value is the last
// resort, under which it proposes no entry.
func (c *Core) getSettings() *pb.GroupSettings {
	return cmp.Or(c.applied.Settings, c.settings.agreed, c.settings.initial)
}

func (c *Core) getCommitDelay() time.Duration { return time.Duration(c.getSettings().CommitDelayNs) }

func (c *Core) hasAgreedSettings() bool { return c.applied.Settings != nil || c.settings.agreed != nil }

// getReportedSettings returns the value of MemberReport.initial_settings.
func (c *Core) getReportedSettings() *pb.GroupSettings {
	if c.applied.Settings != nil {
		return nil
	}
	return c.settings.initial
}

// observeInitialSettings looks for a value that a majority reports, so that one
// misconfigured member cannot set the group's settings by being its first leader.
func (c *Core) observeInitialSettings(sender *peer, reported *pb.GroupSettings) {
	sender.initialSettings = reported
	if reported == nil || c.hasAgreedSettings() {
		return
	}
	memberCount := 0
	if proto.Equal(reported, c.settings.initial) {
		memberCount++
	}
	for _, other := range c.peers {
		if proto.Equal(reported, other.initialSettings) {
			memberCount++
		}
	}
	if 2*memberCount > c.config.MemberCount {
		c.settings.agreed = reported
	}
}

// ProposeSettings adds settings to the leader's entries until they are applied,
// or returns ErrNotLeader. A change of leader may discard them. payload, which may
// be nil, is an idempotent command from machine.RoleSelf that ends each such entry,
// so a state machine's own copy of the settings changes atomically with them.
func (c *Core) ProposeSettings(settings *pb.GroupSettings, payload []byte) error {
	if !c.leadership.isLeading {
		return ErrNotLeader
	}
	c.settings.proposed, c.settings.proposedPayload = settings, payload
	return nil
}

// addUnloggedSettings completes logEntry, which has the requests of its batch.
func (c *Core) addUnloggedSettings(logEntry *pb.LogEntry) {
	switch {
	case c.applied.Settings == nil:
		logEntry.Settings = c.settings.agreed
	case c.settings.proposed.GetRevision() > c.applied.Settings.Revision:
		logEntry.Settings = c.settings.proposed
		if payload := c.settings.proposedPayload; payload != nil {
			request := &pb.LoggedRequest{Caller: uint32(machine.RoleSelf), Payload: payload}
			logEntry.Requests = append(logEntry.Requests, request)
		}
	}
}

// getRetentionMS returns the retention at the group's time timeMS.
func getRetentionMS(settings *pb.GroupSettings, timeMS int64) int64 {
	if timeMS < settings.PreviousRetentionUntilMs {
		return max(settings.RetentionMs, settings.PreviousRetentionMs)
	}
	return settings.RetentionMs
}

// getDriftOriginMS returns the group's time from which settings.ClockDriftPpm
// counts, or 0 before the first entry.
func getDriftOriginMS(settings *pb.GroupSettings, position Position) int64 {
	return cmp.Or(settings.ChangedAtMs, position.OriginMS)
}

// applySettings makes next, which may be nil, the group's settings from the
// present entry on. The clock keeps the drift that it has accumulated, and work
// that has started keeps the retention that it needs.
func (a *Applier) applySettings(next *pb.GroupSettings) error {
	previous, timeMS := a.position.Settings, a.position.TimeMS
	if next.GetRevision() <= previous.GetRevision() {
		return nil
	}
	if previous != nil {
		next.ChangedAtMs = timeMS
		// elapsedMS is measured on the drifting clock.
		elapsedMS, driftPPM := timeMS-getDriftOriginMS(previous, a.position), previous.ClockDriftPpm
		next.AccumulatedDriftMs = previous.AccumulatedDriftMs + elapsedMS*driftPPM/(partsPerMillion+driftPPM)
		next.PreviousRetentionMs = getRetentionMS(previous, timeMS)
		next.PreviousRetentionUntilMs = max(timeMS+previous.MinRetentionMs, previous.PreviousRetentionUntilMs)
	}
	return a.setSettings(next)
}

func (a *Applier) setSettings(settings *pb.GroupSettings) error {
	a.position.Settings = settings
	if a.config.OnSettings == nil {
		return nil
	}
	return a.config.OnSettings(settings)
}

// writeSettings writes a length and the encoding of settings, which may be nil.
func writeSettings(writer io.Writer, settings *pb.GroupSettings) error {
	encoded, err := settings.MarshalVT()
	if err != nil {
		return err
	}
	_, err = writer.Write(append(binary.LittleEndian.AppendUint32(nil, uint32(len(encoded))), encoded...))
	return err
}

// restoreSettings reads the output of writeSettings.
func (a *Applier) restoreSettings(reader io.Reader) error {
	var byteCount uint32
	if err := binary.Read(reader, binary.LittleEndian, &byteCount); err != nil || byteCount == 0 {
		return err
	}
	if byteCount > maxSettingsBytes {
		return fmt.Errorf("snapshot has %d bytes of settings, expected at most %d", byteCount, maxSettingsBytes)
	}
	encoded, settings := make([]byte, byteCount), &pb.GroupSettings{}
	if _, err := io.ReadFull(reader, encoded); err != nil {
		return err
	}
	if err := settings.UnmarshalVT(encoded); err != nil {
		return err
	}
	return a.setSettings(settings)
}
