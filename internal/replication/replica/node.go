package replica

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"hash/crc32"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica/core"
	"github.com/cervane/cervane/internal/replication/storage"
	"github.com/cervane/cervane/internal/replication/storage/disk"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// errStopped is the cause of a stop that Stop requested.
var errStopped = errors.New("member has stopped")

// Node is one running member of a group.
//
// It has no event loop: the goroutine that has an input runs the Core under
// coreMutex, which saves a goroutine switch for each message. The log, the state
// machine, snapshots and each peer's stream have a goroutine each.
type Node struct {
	config    Config
	store     *storage.Store
	metrics   *metrics
	stages    stageMeters
	reads     disk.ReadMonitor
	startedAt time.Time
	// machineStart is the reading of the machine's clocks at startedAt.
	machineStart machineClocks

	// ctx ends, with the reason as its cause, when the member begins to stop.
	ctx     context.Context
	cancel  context.CancelCauseFunc
	workers sync.WaitGroup
	done    chan struct{}
	// err is the failure that stopped the member. It is set before done closes.
	err error

	// The lock order is snapshotMutex, stateMutex, coreMutex.
	snapshotMutex sync.Mutex
	stateMutex    sync.Mutex
	applier       *core.Applier
	pacer         snapshotPacer

	coreMutex sync.Mutex
	core      *core.Core
	timer     *time.Timer
	// timerDeadline is the monotonic time for which timer is set.
	timerDeadline     time.Duration
	leadership        *pb.GroupLeadership
	leadershipChanged chan struct{}

	// generations covers the voting record, and the successors up to the last message. coreMutex guards it.
	generations core.Generations
	// records is nil if the member keeps no voting record. coreMutex guards it.
	records *recordFile
	// silentWitnesses are those of the last query, until their check begins. coreMutex guards it.
	silentWitnesses []Witness
	newGapChecks    *queue[*gapCheck]
	// archive is nil if the group has no log archive. coreMutex guards it.
	archive *archiveLink
	rebuild rebuildState
	// peerRebuildingAt is the last monotonic time at which a peer was loading the archive's copy. coreMutex guards it.
	peerRebuildingAt time.Duration
	// coreMutex guards hintSubscriptions.
	hintSubscriptions []*hintSubscription

	// isUnpermitted is the result of isStartUnpermitted at the start.
	isUnpermitted bool
	// markerMutex serializes the writes of the marker.
	markerMutex   sync.Mutex
	appliedTimeMS atomic.Int64
	appliedTerm   atomic.Uint64
	appliedIndex  atomic.Uint64
	// termStart is the last one that the member has applied, or nil.
	termStart atomic.Pointer[core.TermStart]

	// missingLeaderCause is nil while the replica knows a leader.
	missingLeaderCause atomic.Pointer[error]

	isCaughtUp  atomic.Bool
	peers       map[uint64]*peerLink
	writes      *queue[core.Write]
	tasks       *queue[core.Task]
	snapshotDue chan struct{}
	// minSnapshotIndex is the last core.Output.MinSnapshotIndex.
	minSnapshotIndex atomic.Uint64
}

// Start opens the data directory, restores the state machine and starts the
// member. Hooks can run before Start returns.
func Start(config Config) (*Node, error) {
	if err := config.validateAndFillDefaults(); err != nil {
		return nil, err
	}
	n := &Node{
		config:            config,
		startedAt:         time.Now(),
		machineStart:      readMachineClocks(),
		pacer:             snapshotPacer{memberIndex: int64(config.MemberID - 1), memberCount: int64(len(config.Members)), windowStart: time.Now()},
		done:              make(chan struct{}),
		leadership:        &pb.GroupLeadership{},
		leadershipChanged: make(chan struct{}),
		peers:             map[uint64]*peerLink{},
		writes:            newQueue[core.Write](),
		tasks:             newQueue[core.Task](),
		snapshotDue:       make(chan struct{}, 1),
		newGapChecks:      newQueue[*gapCheck](),
	}
	n.config.FS = n.reads.WrapFileSystem(config.FS)
	if err := n.loadPermit(); err != nil {
		return nil, err
	}
	n.records = n.config.openRecordFile()
	err := n.openStorage()
	if n.quarantineIfCorrupt(err) {
		err = n.openStorage()
	}
	if err != nil {
		err = errors.Join(err, n.records.closeFile())
		return nil, fmt.Errorf("start member %d of %s in %s: %w", config.MemberID, config.Group, config.Directory, err)
	}
	n.pacer.checkDevice = disk.NewDeviceLoad(config.Directory).IsBusy
	n.isUnpermitted = n.isStartUnpermitted()
	n.ctx, n.cancel = context.WithCancelCause(context.Background())
	for index, connection := range config.Members {
		if id := uint64(index + 1); id != config.MemberID {
			n.peers[id] = newPeerLink(n, id, connection)
		}
	}
	n.timer = time.NewTimer(0)
	n.metrics = newMetrics(n)
	n.discardStagedCopy()
	if config.Archive != nil {
		n.coreMutex.Lock()
		n.startArchiveLink(config.Archive)
		n.coreMutex.Unlock()
	}
	for _, link := range n.peers {
		n.workers.Go(link.sendMessages)
	}
	if config.QueryWitnesses != nil {
		gaps := n.readMarker().UncheckedGaps
		n.workers.Go(func() { n.runGapChecks(gaps) })
	}
	n.workers.Go(n.diagnoseMissingLeader)
	n.workers.Go(n.runTimer)
	n.workers.Go(n.runWrites)
	n.workers.Go(n.runTasks)
	n.workers.Go(n.runSnapshots)
	n.workers.Go(n.maintainExtracts)
	n.workers.Go(n.runScrub)
	if n.records != nil {
		n.workers.Go(n.removeAbandonedRecords)
	}
	context.AfterFunc(n.ctx, n.shutDown)
	return n, nil
}

func (n *Node) openStorage() (err error) {
	config := &n.config
	n.store, err = storage.Open(config.getStorageOptions())
	if err != nil {
		return err
	}
	n.applier, err = core.NewApplier(core.ApplierConfig{
		StateMachine: config.StateMachine,
		Migration:    config.Migration,
		MaxVersion:   machine.NewestVersion,
		OnApplied:    config.Hooks.OnApplied,
		OnLeadership: config.Hooks.OnLeadership,
		OnSettings:   config.Hooks.OnSettings,
		OnWitnessed:  config.OnWitnessedCommits,
		GetTime:      func() time.Duration { return time.Since(n.startedAt) },
		// The members of a group then take their snapshots at different times.
		SnapshotBytes: config.SnapshotBytes + config.SnapshotBytes/8*int64(config.MemberID-1),
	}, n.store)
	if err == nil && config.Permit == PermitGenesis {
		err = n.applier.SkipIndexes(config.FirstIndex)
	}
	if err == nil {
		coreConfig := config.buildCoreConfig()
		coreConfig.HasServedBefore = config.Permit != PermitGenesis
		isUnservedSuccessor := n.markUnservedSuccessor()
		marker := n.readMarker()
		coreConfig.Committed, coreConfig.SavedCommit = core.GetCommitBound(marker), marker.SavedCommit
		coreConfig.IsUnservedSuccessor, coreConfig.AcceptedTimeMS = isUnservedSuccessor, marker.AcceptedTimeMs
		if uptime := n.machineStart.monotonic; uptime != 0 {
			coreConfig.BootedAt, coreConfig.IsClockUnsynchronized = -uptime, isClockUnsynchronized
		}
		now := n.readClocks()
		if n.records != nil {
			coreConfig.SteadyTime = n.records.clock.resumeAt(n.machineStart, now)
			coreConfig.VotingRecord, n.generations = new(n.records.stored), n.records.stored.Generations
			coreConfig.ServedTermStart = n.records.served
		}
		n.core, err = core.New(coreConfig, n.store, n.applier.GetPosition(), now)
	}
	if err != nil {
		return errors.Join(err, n.store.Close())
	}
	return nil
}

func (c *Config) buildCoreConfig() core.Config {
	return core.Config{
		GetTimeShift: c.Faults.GetTimeShift,
		MemberID:     c.MemberID,
		MemberCount:  len(c.Members),
		// Machines that host the same member of every group then share the leaders.
		CampaignOffset:  uint64(crc32.ChecksumIEEE([]byte(c.Group))),
		CommitDelay:     c.CommitDelay,
		BatchWindow:     c.BatchWindow,
		ElectionTimeout: c.ElectionTimeout,
		Retention:       c.Retention,
		MinRetention:    c.MinRetention,
		IDRetention:     c.IDRetention,
		SettingValues:   c.SettingValues,
		ClockSkew:       c.ClockSkew,
		ClockDriftPPM:   c.ClockDriftPPM,
		MaxVersion:      machine.NewestVersion,
		HasWitnesses:    c.QueryWitnesses != nil,
		HasArchive:      c.Archive != nil,
		GetPreference:   c.GetPreference,
		Driver:          c.Hooks.Driver,
		Entropy:         rand.Reader,
		Logger:          c.Logger,

		ListWitnessedCommits: c.ListWitnessedCommits,
	}
}

// quarantineIfCorrupt sets a corrupt, closed data directory aside, and reports
// whether it did. The member then starts empty and catches up from its peers.
// A member without peers has the only copy, which is left to the operator.
func (n *Node) quarantineIfCorrupt(err error) bool {
	if !errors.Is(err, storage.ErrCorrupt) || len(n.config.Members) == 1 || !n.mayQuarantine(err) {
		return false
	}
	quarantine := storage.QuarantineDamaged
	if errors.Is(err, core.ErrContradicted) {
		quarantine = storage.Quarantine
	}
	quarantineErr := quarantine(n.config.getStorageOptions())
	n.config.Logger.Error("data directory is corrupt", "directory", n.config.Directory, "error", err,
		"is_quarantined", quarantineErr == nil, "quarantine_error", quarantineErr)
	return quarantineErr == nil
}

// stopIfCorrupt stops the member if err shows that its disk is damaged, so that
// its next start replaces the data. Undecodable data fails only its reader.
func (n *Node) stopIfCorrupt(err error) {
	if errors.Is(err, storage.ErrUndecodable) {
		n.metrics.undecodableReads.Inc()
		n.config.Logger.Error("cannot decode stored data", "error", err)
	}
	if errors.Is(err, storage.ErrCorrupt) {
		n.cancel(fmt.Errorf("read storage: %w", err))
	}
}

// Register adds the group service to server.
func (n *Node) Register(server grpc.ServiceRegistrar) {
	groupService := &service{node: n}
	pb.RegisterGroupServiceServer(server, groupService)
	groupService.registerRelayServices(server)
	groupService.registerArchiveRelay(server)
}

// Stop hands over leadership, ends the member's open RPCs and closes its
// storage. It returns the failure that had stopped the member earlier, if any.
func (n *Node) Stop() error {
	isHandingOver := false
	n.driveCore(func(now core.Instant) { isHandingOver = n.core.Resign(now) })
	if isHandingOver {
		ctx, cancel := context.WithTimeout(n.ctx, n.config.ElectionTimeout)
		defer cancel()
		leadership, changed := n.getLeadership()
		for ; leadership.GetIsLeader() && ctx.Err() == nil; leadership, changed = n.getLeadership() {
			select {
			case <-changed:
			case <-ctx.Done():
			}
		}
	}
	n.cancel(errStopped)
	<-n.done
	return n.err
}

// Done is closed when the member has stopped, by Stop, a storage failure or a rebuild.
func (n *Node) Done() <-chan struct{} { return n.done }

func (n *Node) shutDown() {
	// Once coreMutex has been taken, nothing drives the Core or starts a worker.
	n.coreMutex.Lock()
	unanswered := n.core.Close()
	n.coreMutex.Unlock()
	n.workers.Wait()
	for _, task := range append(n.tasks.takeAll(), unanswered...) {
		task.Fail()
	}
	n.metrics.unregisterCollectors()
	cause := context.Cause(n.ctx)
	if errors.Is(cause, core.ErrLostCommit) {
		n.coreMutex.Lock()
		marker := n.core.GetLostCommitBound().BuildReport()
		n.coreMutex.Unlock()
		n.replaceMarker(marker)
	}
	closeErr := n.store.Close()
	if n.quarantineIfCorrupt(cause) && errors.Is(cause, core.ErrSupersededHistory) {
		n.discardSupersededBounds()
	}
	if errors.Is(cause, errStopped) {
		closeErr = errors.Join(closeErr, n.sealVotingRecord())
	}
	n.err = errors.Join(closeErr, n.records.closeFile())
	if errors.Is(cause, ErrRebuilt) {
		// After a failure, the next start repeats the rebuild.
		n.err = cmp.Or(n.err, n.installStagedCopy(), ErrRebuilt)
	} else if errors.Is(cause, ErrBootstrapped) || errors.Is(cause, ErrCopyProven) {
		n.err = cmp.Or(n.err, cause)
	} else if !errors.Is(cause, errStopped) {
		n.err = fmt.Errorf("member %d of %s failed: %w", n.config.MemberID, n.config.Group, cause)
	}
	close(n.done)
}

// WithState runs read under the state lock, between two entries.
func (n *Node) WithState(read func()) {
	n.stateMutex.Lock()
	defer n.stateMutex.Unlock()
	read()
}

// Submit proposes a command as machine.RoleSelf, and takes ownership of payload.
// It fails with ErrUnavailable unless this member leads until the command is applied.
func (n *Node) Submit(payload []byte, priority Priority, callback Callback) {
	finish := func(response []byte, err error) {
		if errors.Is(err, core.ErrNotLeader) {
			err = fmt.Errorf("%s: %w: %w", n.config.Group, ErrUnavailable, err)
		}
		callback(response, err)
	}
	err := checkPayloadSize(payload)
	if err == nil {
		err = n.submitCommands(core.Command{
			Request:      machine.Request{Caller: machine.RoleSelf, Payload: payload},
			HighPriority: priority == PriorityHigh,
			Done:         finish,
		})[0]
	}
	if err != nil {
		go finish(nil, err)
	}
}

// submitCommands returns, for each command, nil or the reason why it was refused.
func (n *Node) submitCommands(commands ...core.Command) []error {
	refusals := make([]error, len(commands))
	for index := 0; n.config.Hooks.GetOwner != nil && index < len(commands); index++ {
		commands[index].Owner = n.config.Hooks.GetOwner(commands[index].Request)
	}
	isRunning := n.driveCore(func(now core.Instant) {
		for index, command := range commands {
			if refusals[index] = n.core.Submit(now, command); refusals[index] == nil {
				n.publishAdmissionLocked(command.Request)
			}
		}
	})
	for index := range refusals {
		if !isRunning {
			refusals[index] = core.ErrNotLeader
		}
		n.metrics.countCommand(refusals[index])
	}
	return refusals
}

// GetStatus returns the member's view of itself.
func (n *Node) GetStatus() *pb.MemberStatus {
	n.coreMutex.Lock()
	defer n.coreMutex.Unlock()
	status := n.core.GetStatus(n.readClocks())
	n.addRebuildStatus(status)
	status.AwaitsBootstrap = n.awaitsBootstrap()
	return status
}

// GetStateFileBytes returns the size of the state in the latest snapshot.
func (n *Node) GetStateFileBytes() int64 {
	_, stateFileBytes := n.store.GetWriteVolume()
	return stateFileBytes
}

// GetBacklog returns the size of the stored entries after the last applied one, and its index.
func (n *Node) GetBacklog() (backlogBytes int64, appliedIndex uint64) {
	appliedIndex = n.appliedIndex.Load()
	return n.store.Log.GetBytesAfter(appliedIndex), appliedIndex
}

// GetTimeMS estimates the group's clock now.
func (n *Node) GetTimeMS() int64 {
	n.coreMutex.Lock()
	defer n.coreMutex.Unlock()
	return n.core.GetTimeMS(n.readClocks())
}

// getLeadership also returns a channel that is closed at the next change.
func (n *Node) getLeadership() (*pb.GroupLeadership, <-chan struct{}) {
	n.coreMutex.Lock()
	defer n.coreMutex.Unlock()
	return n.leadership, n.leadershipChanged
}
