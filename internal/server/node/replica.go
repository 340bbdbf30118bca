package node

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/cervane/cervane/internal/base/atomicfile"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/replication/replica/core"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/witness"
)

const (
	// submitTimeout covers a failover. The commit delay is added to it.
	submitTimeout = 3 * time.Second
	ownerFileName = "owner"
	ownerVersion  = "version=2 "
)

// StartReplica starts this node's member of its group, registers the group
// service, and stops the member at shutdown. Hooks can run before it returns.
func (e *Environment) StartReplica(
	stateMachine machine.StateMachine, migration machine.Migration, hooks replica.Hooks,
) (*replica.Node, error) {
	if err := e.claimDataDirectory(); err != nil {
		return nil, err
	}
	// A follower has few threads, and a new leader starts with a backlog.
	hooks.OnElected = e.threadScaler.AddAllThreads
	hooks.OnApplyBacklog = e.threadScaler.ReportBacklog
	hooks.OnSettings = e.settings.observeStored
	e.witness.Watermarks, _ = stateMachine.(witness.WatermarkReader)
	onApplied := hooks.OnApplied
	hooks.OnApplied = func(entry *machine.Entry) {
		e.witness.ObserveEntry(entry.TimeMS)
		if e.ID.Role == config.RoleLedger {
			e.entryTimes.addTime(entry.TimeMS)
		}
		if onApplied != nil {
			onApplied(entry)
		}
	}
	witnesses := &witness.Client{ID: e.ID, Network: e.network, Logger: e.Logger}
	replicaConfig := e.buildReplicaConfig(stateMachine, hooks, witnesses)
	replicaConfig.Migration, replicaConfig.IsMachineShuttingDown = migration, e.isMachineShuttingDown
	replicaConfig.HasServed, replicaConfig.Hooks.OnCaughtUp = e.hasServed(), e.markServed
	member, err := replica.Start(replicaConfig)
	if err != nil {
		return nil, err
	}
	e.replica, e.witness.Replica = member, member
	if e.ID.Role == config.RoleCoordinator {
		// A new leader of a shard would otherwise begin with a TLS handshake with every replica of every ledger.
		for _, ledger := range e.GetLedgerClients() {
			ledger.Connect()
		}
	}
	member.Register(e.Server)
	e.addStages(member.ListStages)
	e.OnShutdown(member.Stop)
	e.Go("clock comparison", func(ctx context.Context) error { return witnesses.CompareClocksPeriodically(ctx, member) })
	e.Go("replica", func(ctx context.Context) error {
		select {
		case <-member.Done():
			if err := member.Stop(); needsRestart(err) {
				return err
			}
			return errors.New("stopped by a storage failure")
		case <-ctx.Done():
			return nil
		}
	})
	return member, nil
}

// needsRestart reports whether err has stopped a replica that has replaced its own files.
func needsRestart(err error) bool {
	return errors.Is(err, replica.ErrRebuilt) || errors.Is(err, replica.ErrCopyProven) || errors.Is(err, replica.ErrBootstrapped)
}

// GetLedgerClient returns the shared client of a ledger, numbered from 1.
func (e *Environment) GetLedgerClient(ledger uint32) *replica.Client {
	return e.getClient(config.NodeID{Role: config.RoleLedger, Group: ledger})
}

// GetShardClient returns the shared client of a coordinator shard, numbered from 1.
func (e *Environment) GetShardClient(shard uint32) *replica.Client {
	return e.getClient(config.NodeID{Role: config.RoleCoordinator, Group: shard})
}

// GetLedgerClients returns the client of each ledger; ledger N has index N-1.
func (e *Environment) GetLedgerClients() []*replica.Client {
	return listClients(e.GetSettings().LedgerCount, e.GetLedgerClient)
}

// GetShardClients returns the client of each shard; shard N has index N-1.
func (e *Environment) GetShardClients() []*replica.Client {
	return listClients(e.GetSettings().ShardCount, e.GetShardClient)
}

func listClients(groupCount int, getClient func(uint32) *replica.Client) []*replica.Client {
	clients := make([]*replica.Client, groupCount)
	for index := range clients {
		clients[index] = getClient(uint32(index + 1))
	}
	return clients
}

func (e *Environment) getClient(group config.NodeID) *replica.Client {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.clients[group] == nil {
		e.clients[group] = e.newClient(group)
	}
	return e.clients[group]
}

// A ledger's lost leader may have hinted posts that it has not replicated. A shard waits for reservationResendDelay, so
// that the gateways repeat those posts before it repeats their reservations. See journal/decisions/post-hints.md.
const reservationResendDelay = 50 * time.Millisecond

// newClient returns a client of group that the caller closes.
func (e *Environment) newClient(group config.NodeID) *replica.Client {
	var commitDelay, resendDelay time.Duration
	if group.Role == config.RoleLedger {
		// The file may hold a change that is about to be stored.
		commitDelay = max(e.GetSettings().GetLedger(group.Group).CommitDelay,
			e.Cluster.Settings.GetLedger(group.Group).CommitDelay)
		if e.ID.Role == config.RoleCoordinator {
			resendDelay = reservationResendDelay
		}
	}
	name := group.GetGroupName()
	return replica.NewClient(replica.ClientConfig{
		Group:         name,
		Members:       e.network.GetGroupConnections(group.Role, group.Group),
		SubmitTimeout: submitTimeout + commitDelay,
		ResendDelay:   resendDelay,
		OnCommitted:   func(committed core.CommitBound) { e.witness.ObserveCommit(name, committed) },
		OnTermID:      func(term, termID uint64) { e.witness.ObserveTermID(name, term, termID) },
		Faults:        e.getReplicaFaults(),

		GetSenderTimeMS: e.witness.GetAppliedTimeMS,
	})
}

func (e *Environment) closeClients() {
	e.mutex.Lock()
	clients := e.clients
	e.clients = map[config.NodeID]*replica.Client{}
	e.mutex.Unlock()
	for _, client := range clients {
		client.Close()
	}
	e.network.Close()
}

func (e *Environment) buildReplicaConfig(stateMachine machine.StateMachine, hooks replica.Hooks, witnesses *witness.Client) replica.Config {
	replicaConfig := replica.Config{
		Group:         e.ID.GetGroupName(),
		MemberID:      uint64(e.ID.Member),
		Members:       e.network.GetGroupConnections(e.ID.Role, e.ID.Group),
		Directory:     config.GetReplicaDirectory(e.file.DataDirectory),
		FS:            e.getFileSystem(),
		StateMachine:  stateMachine,
		Hooks:         hooks,
		Identify:      identifyCaller,
		BatchWindow:   e.GetSettings().GetBatchWindow(e.ID),
		SnapshotBytes: int64(e.GetSettings().SnapshotBytes),
		FastHistory:   e.GetSettings().FastHistory,
		Faults:        e.getReplicaFaults(),
		Logger:        e.Logger,
		Registerer:    e.Metrics,

		Successors:           e.successors,
		GetPreference:        e.getPreference,
		RecordPath:           selectRecordPath(GetRecordPath(e.Cluster.ID, e.ID, e.node.Generation), e.Logger),
		Archive:              e.connectToArchive(e.Cluster.Settings),
		DialArchive:          e.dialArchive,
		QueryWitnesses:       witnesses.QueryWitnesses,
		ListWitnesses:        witnesses.ListWitnesses,
		ListGatewayWitnesses: witnesses.ListGatewayWitnesses,
		OnSenderTime: func(group string, timeMS int64) {
			e.witness.ObserveCommit(group, core.CommitBound{TimeMS: timeMS})
		},
	}
	if e.ID.Role == config.RoleCoordinator {
		// An outcome reveals a ledger's commit that only the shard's leader may have seen.
		replicaConfig.ListWitnessedCommits, replicaConfig.OnWitnessedCommits = e.witness.ListCommits, e.witness.ObserveLoggedCommits
	}
	e.setGroupSettings(&replicaConfig, e.Cluster.Settings)
	return replicaConfig
}

func (e *Environment) newWitnessServer() *witness.Server {
	memoryPath := GetRecordPath(witness.FileName+e.Cluster.ID, e.ID, e.node.Generation)
	if !isTmpfs(filepath.Dir(memoryPath)) {
		// A write to a disk would delay each reply.
		memoryPath = ""
	}
	return witness.NewServer(witness.Config{
		ClusterID: e.Cluster.ID, DataDirectory: e.file.DataDirectory, MemoryPath: memoryPath, KeepsMemoryFile: e.ID.Role == config.RoleGateway,
		GetClockOffset: e.getReplicaFaults().GetClockOffset, IsTimeSourcePending: replica.IsTimeSourcePending, Logger: e.Logger,
	})
}

// GetRecordPath returns the file in memory that holds a replica's voting record.
func GetRecordPath(clusterID string, id config.NodeID, generation uint32) string {
	digest := sha256.Sum256(fmt.Append(nil, clusterID, id, generation))
	return fmt.Sprintf("/dev/shm/%s%x", replica.RecordPrefix, digest[:16])
}

// selectRecordPath returns "" unless path is on a tmpfs. A record on a disk could be rolled back with that disk.
func selectRecordPath(path string, logger *slog.Logger) string {
	if !isTmpfs(filepath.Dir(path)) {
		logger.Warn("a voting record needs a tmpfs, so a restart waits for every other replica",
			"path", path)
		return ""
	}
	return path
}

func identifyCaller(ctx context.Context) (replica.Caller, error) {
	identity, err := auth.GetPeerIdentity(ctx)
	caller := replica.Caller{Role: identity.Role.GetMachineRole(), Generation: identity.Generation}
	if identity.Role.IsReplicated() {
		caller.Group = identity.GetGroupName()
	}
	return caller, err
}

// claimDataDirectory refuses data that another cluster or group wrote, or that
// was written under settings that give it another meaning. Raft alone would
// accept such a log, and could elect it.
func (e *Environment) claimDataDirectory() error {
	settings := e.Cluster.Settings
	expected := fmt.Sprintf("cluster_id=%s group=%s ledger_count=%d shard_count=%d replica_count=%d", e.Cluster.ID,
		e.ID.GetGroupName(), settings.GetInitialLedgerCount(), settings.GetInitialShardCount(), settings.ReplicaCount)
	if e.ID.Role == config.RoleLedger {
		ledger := settings.GetLedger(e.ID.Group)
		expected += fmt.Sprintf(" currency=%s decimals=%d", ledger.Currency, ledger.Decimals)
	}
	path := filepath.Join(e.file.DataDirectory, ownerFileName)
	actual, err := os.ReadFile(path)
	switch {
	case string(actual) == ownerVersion+expected:
	case errors.Is(err, fs.ErrNotExist) || string(actual) == "version=1 "+expected ||
		err == nil && isOwnerDamaged(path, string(actual), ownerVersion+expected):
		// From here on, a build of version 1 refuses the directory before it opens a file.
		if err := atomicfile.Write(path, []byte(ownerVersion+expected)); err != nil {
			return err
		}
	case err != nil:
		return err
	default:
		return fmt.Errorf("data_directory=%s was written with %q, but the configuration says %q",
			e.file.DataDirectory, actual, ownerVersion+expected)
	}
	return writeOwnerCopy(path, ownerVersion+expected)
}
