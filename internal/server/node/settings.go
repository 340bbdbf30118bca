package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/settlement/driver"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// firstSettingsPollInterval applies until a group has answered.
	firstSettingsPollInterval = 100 * time.Millisecond
	// settingsPollInterval is the interval at which a node without a replica asks the next group.
	settingsPollInterval = time.Second
)

// settingsTracker holds a node's view of the cluster's stored settings, and
// compares its cluster file with them. It is safe for concurrent use.
type settingsTracker struct {
	// current has the stored values and the node's local ones. Before the first
	// revision, during which no role acts on it, it has the file's values.
	current atomic.Pointer[config.Settings]

	mutex    sync.Mutex
	file     config.Settings
	revision uint64
	// mismatch is nil once the file has matched this revision. The file may then
	// change ahead of the next revision without making the node unready.
	mismatch error
}

func newSettingsTracker(file config.Settings) *settingsTracker {
	tracker := &settingsTracker{
		file:     file,
		mismatch: errors.New("the settings are not stored yet; a majority of a group must have equal cluster files"),
	}
	tracker.current.Store(&file)
	return tracker
}

// observeStored takes any group's settings, or nil. It fails if they differ from
// the file's in a fixed key, on which the node's wiring depends, or have a node that the file lacks.
func (t *settingsTracker) observeStored(group *pb.GroupSettings) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if group == nil {
		return nil
	}
	stored, err := t.current.Load().WithStoredValues(group.Values)
	if err != nil {
		return err
	}
	if err := stored.ValidateGrowth(t.file); err != nil {
		return fmt.Errorf("the cluster file contradicts the stored settings: %w", err)
	}
	if group.Revision > t.revision {
		t.current.Store(&stored)
		t.revision, t.mismatch = group.Revision, t.compareFile()
	}
	return nil
}

// followFileOnly is for a role on which no stored setting acts.
func (t *settingsTracker) followFileOnly() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.mismatch = nil
}

// observeFile takes the settings of a reloaded cluster file.
func (t *settingsTracker) observeFile(file config.Settings) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.file = file
	if t.mismatch != nil && t.revision > 0 {
		t.mismatch = t.compareFile()
	}
}

func (t *settingsTracker) compareFile() error {
	stored := *t.current.Load()
	if err := t.file.WithoutGrowthSince(stored).CompareWithStored(stored); err != nil {
		return fmt.Errorf(`%w; correct the file, or store the change with "cervane cluster restart"`, err)
	}
	return nil
}

func (t *settingsTracker) getMismatch() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.mismatch
}

func (t *settingsTracker) getRevision() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.revision
}

func (t *settingsTracker) getFile() config.Settings {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.file
}

func (t *settingsTracker) listFileValues() []string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.file.ListStoredValues()
}

// GetSettings returns the cluster's stored settings, with this node's local
// keys. Each revision has a new pointer; the caller must not modify its target.
func (e *Environment) GetSettings() *config.Settings { return e.settings.current.Load() }

// buildCoordinatorConfig keeps the refund guard on unless this node accepts faults, whatever has been stored.
func (e *Environment) buildCoordinatorConfig(settings *config.Settings) driver.Config {
	result := settings.BuildCoordinatorConfig()
	result.RefundGuard = result.RefundGuard || !e.options.EnableFaults
	return result
}

// followSettings is for a role without a replica. It returns when a group has
// reported the stored settings, and then polls the groups for later revisions.
func (e *Environment) followSettings() error {
	// An added group starts with settings that the others have yet to store.
	groups := slices.Concat(listClients(e.Cluster.Settings.GetInitialShardCount(), e.GetShardClient),
		listClients(e.Cluster.Settings.GetInitialLedgerCount(), e.GetLedgerClient))
	for _, group := range groups {
		// Every group is checked once, in case the groups began with different files.
		e.Go("check the stored settings", func(ctx context.Context) error {
			for {
				if isStored, err := e.pollSettings(ctx, group); isStored || err != nil {
					return err
				}
				if !wait.SleepUnlessDone(ctx, e.getSettingsPollInterval()) {
					return nil
				}
			}
		})
	}
	for e.settings.getRevision() == 0 {
		if !wait.SleepUnlessDone(e.ctx, firstSettingsPollInterval/10) {
			return context.Cause(e.ctx)
		}
	}
	e.Go("follow the stored settings", func(ctx context.Context) error {
		for index := 0; wait.SleepUnlessDone(ctx, e.getSettingsPollInterval()); index++ {
			if _, err := e.pollSettings(ctx, groups[index%len(groups)]); err != nil {
				return err
			}
		}
		return nil
	})
	return nil
}

// getSettingsPollInterval is short while the node is unready for lack of a revision.
func (e *Environment) getSettingsPollInterval() time.Duration {
	if e.settings.getMismatch() != nil {
		return firstSettingsPollInterval
	}
	return settingsPollInterval
}

// pollSettings reports whether a member of group has stored settings. A stale
// member is harmless, because only a greater revision replaces the node's.
func (e *Environment) pollSettings(ctx context.Context, group *replica.Client) (isStored bool, err error) {
	stored := group.GetSettings(ctx)
	return stored != nil, e.settings.observeStored(stored)
}

// setGroupSettings fills the fields of replicaConfig that the group stores.
func (e *Environment) setGroupSettings(replicaConfig *replica.Config, settings config.Settings) {
	replicaConfig.SettingValues = settings.ListStoredValues()
	replicaConfig.Retention, replicaConfig.MinRetention = settings.HistoryRetention, settings.GetMinRetention()
	replicaConfig.IDRetention = settings.IDRetention
	if e.ID.Role == config.RoleLedger {
		ledger := settings.GetLedger(e.ID.Group)
		replicaConfig.CommitDelay = ledger.CommitDelay
		replicaConfig.ClockSkew = ledger.ClockSkew
		replicaConfig.ClockDriftPPM = int64(ledger.ClockDriftPPM)
	}
}

func (s *adminServer) ProposeSettings(
	ctx context.Context, request *pb.ProposeSettingsRequest,
) (*pb.ProposeSettingsResponse, error) {
	if err := auth.RequireRole(ctx, config.RoleAdmin); err != nil {
		return nil, err
	}
	e := s.environment
	if e.replica == nil {
		return nil, status.Errorf(codes.InvalidArgument, "%s is not a member of a group", e.ID)
	}
	next, err := e.GetSettings().WithStoredValues(request.Values)
	if err == nil {
		err = errors.Join(next.Validate(), e.GetSettings().ValidateGrowth(next))
	}
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	var replicaConfig replica.Config
	e.setGroupSettings(&replicaConfig, next)
	var payload []byte
	if e.ID.Role == config.RoleCoordinator {
		shardConfig := e.buildCoordinatorConfig(&next)
		payload = shardConfig.EncodePolicyUpdate()
	}
	if err := e.replica.ProposeSettings(request.Revision, replicaConfig, payload); err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	e.Logger.Info("proposed settings", "revision", request.Revision, "values", request.Values)
	return &pb.ProposeSettingsResponse{}, nil
}
