// Package machines keeps the cluster state of a deployment on separate machines: the cluster file, the machines that
// have joined, and the digests of the keys. Every machine stores a copy, and starts from it.
//
// The voters decide each next state with one Paxos instance. They are the machines of shard 1's replicas, but need no
// node to run. The controllers are a majority of the voters, and hold the authority's key. They and the operator's
// commands use a Client to change the state, to deliver it, and to sign the machines' certificate requests.
// See journal/decisions/self-repair.md.
package machines

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/base/atomicfile"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// StateFileName is the file of a State, beside its cluster file.
	StateFileName = "cluster.state"
	// CredentialsDirectoryName is the directory of ca.pem and the secrets, beside the state.
	CredentialsDirectoryName = "credentials"
	// PortCount is the number of ports that a machine uses before those of its nodes.
	PortCount = 2

	maxChangeCount = 256
)

// State is a pb.ClusterState with its parsed cluster file. It is modified only before its last change is recorded.
type State struct {
	*pb.ClusterState
	Cluster *config.Cluster
}

// NewState returns the first state of cluster, which no machine has joined. stored has the ports and the defaults.
func NewState(cluster *config.Cluster, stored *pb.ClusterState, credentialsDirectory string) (*State, error) {
	state := (&State{ClusterState: stored, Cluster: cluster}).Clone()
	if err := errors.Join(state.PublishCredentials(credentialsDirectory), state.PublishSecrets(credentialsDirectory, BackupFileNames)); err != nil {
		return nil, err
	}
	return state, state.recordChange(1, newChangeID(), nil)
}

// ParseState validates a state that was stored or received.
func ParseState(stored *pb.ClusterState) (*State, error) {
	if len(stored.GetChanges()) == 0 {
		return nil, errors.New("the cluster state has no version")
	}
	cluster, err := config.ParseCluster("the cluster state's "+config.ClusterFileName, stored.ClusterFile)
	if err != nil {
		return nil, err
	}
	return &State{ClusterState: stored, Cluster: cluster}, nil
}

// LoadState returns fs.ErrNotExist if directory has no state.
func LoadState(directory string) (*State, error) {
	stored := &pb.ClusterState{}
	if err := ReadMessage(filepath.Join(directory, StateFileName), stored); err != nil {
		return nil, err
	}
	return ParseState(stored)
}

// ReadMessage reads a file of WriteMessage.
func ReadMessage(path string, message proto.Message) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := decodeChecked(content, message); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// WriteMessage durably replaces the file at path.
func WriteMessage(path string, message proto.Message) error {
	content, err := encodeChecked(message)
	if err != nil {
		return err
	}
	return atomicfile.Write(path, content)
}

// Clone returns a copy that can be modified.
func (s *State) Clone() *State {
	clone := &State{ClusterState: proto.CloneOf(s.ClusterState), Cluster: s.Cluster.Clone()}
	if clone.Machines == nil {
		clone.Machines = map[string]*pb.MachineRecord{}
	}
	if clone.Moves == nil {
		clone.Moves = map[string]*pb.NodeMove{}
	}
	if clone.Replacements == nil {
		clone.Replacements = map[string]*pb.Replacement{}
	}
	return clone
}

func newChangeID() uint64 { return rand.Uint64() | 1 }

func (s *State) recordChange(version, changeID uint64, action *pb.OperatorAction) (err error) {
	s.Changes = append(s.Changes, &pb.StateChange{Version: version, ChangeId: changeID, Action: action})
	s.Changes = s.Changes[max(len(s.Changes)-maxChangeCount, 0):]
	s.ClusterFile, err = s.Cluster.Encode()
	return err
}

func (s *State) getLastChange() *pb.StateChange { return s.Changes[len(s.Changes)-1] }

// GetVersion increases with each change.
func (s *State) GetVersion() uint64 { return s.getLastChange().Version }

// GetChangeID identifies the state. It is 0 for nil.
func (s *State) GetChangeID() uint64 {
	if s == nil {
		return 0
	}
	return s.getLastChange().ChangeId
}

func (s *State) hasChange(changeID uint64) bool {
	return slices.ContainsFunc(s.Changes, func(change *pb.StateChange) bool { return change.ChangeId == changeID })
}

// DescendsFrom reports whether other is nil, s, or a predecessor of s.
func (s *State) DescendsFrom(other *State) bool {
	return other == nil || s.hasChange(other.GetChangeID()) || other.GetVersion() < s.Changes[0].Version
}

// selectSuccessor returns a state that descends from both. Two histories arise only if an operator has removed voters by
// force, or if a voter's disk was rolled back. The higher version then wins, but no node returns to an earlier
// generation, and no two machines keep the same one.
func selectSuccessor(first, second *State) (*State, error) {
	switch {
	case first.DescendsFrom(second):
		return first, nil
	case second.DescendsFrom(first):
		return second, nil
	case cmp.Or(cmp.Compare(first.GetVersion(), second.GetVersion()), cmp.Compare(first.GetChangeID(), second.GetChangeID())) < 0:
		first, second = second, first
	}
	merged := first.Clone()
	for _, node := range first.Cluster.Nodes {
		other, err := second.Cluster.GetNode(node.ID)
		if err != nil || other.Generation < node.Generation {
			continue
		}
		host := other.GetHost()
		switch _, isListed := merged.Cluster.GetMachine(host); {
		case other.Generation == node.Generation && host == node.GetHost():
		case other.Generation > node.Generation && isListed && merged.HasJoined(host):
			*merged.FindNode(node.ID) = other
		default:
			merged.FindNode(node.ID).Generation = other.Generation + 1
		}
	}
	merged.Changes = append(merged.Changes, slices.DeleteFunc(slices.Clone(second.Changes), func(change *pb.StateChange) bool {
		return first.hasChange(change.ChangeId)
	})...)
	slices.SortStableFunc(merged.Changes, func(left, right *pb.StateChange) int { return cmp.Compare(left.Version, right.Version) })
	description := fmt.Sprintf("merged the concurrent versions %d and %d", first.GetVersion(), second.GetVersion())
	return merged, merged.recordChange(first.GetVersion()+1, newChangeID(), NewAction("cluster", description))
}

// NewAction describes a change for the operators' log.
func NewAction(actor, details string) *pb.OperatorAction {
	return &pb.OperatorAction{
		TimeMs: time.Now().UnixMilli(), Kind: pb.ActionKind_ACTION_KIND_CHANGE_CLUSTER, Details: details,
		Actor: &pb.Actor{Subject: actor, Role: pb.ActorRole_ACTOR_ROLE_OPERATOR},
	}
}

// FindNode returns the element of s.Cluster.Nodes with id, or nil.
func (s *State) FindNode(id config.NodeID) *config.Node {
	if index := slices.IndexFunc(s.Cluster.Nodes, func(node config.Node) bool { return node.ID == id }); index >= 0 {
		return &s.Cluster.Nodes[index]
	}
	return nil
}

// GetMachineAddress returns where host serves MachineService.
func (s *State) GetMachineAddress(host string) string {
	return net.JoinHostPort(host, strconv.Itoa(int(s.MachinePort)))
}

// HasJoined reports whether host has been admitted, and not removed since.
func (s *State) HasJoined(host string) bool {
	record := s.Machines[host]
	return len(record.GetPublicKey()) > 0 && !record.IsRemoved
}

// ListHosts returns the hosts that have a record, in ascending order.
func (s *State) ListHosts() []string { return slices.Sorted(maps.Keys(s.Machines)) }

// ListVoters returns the hosts whose majority decides the next state. Without any, the operator decides alone.
func (s *State) ListVoters() []string { return s.listShardHosts(s.Cluster.Settings.ReplicaCount) }

// ListControllers returns the hosts that hold every secret. They are the fewest of which each majority includes one.
// The source of such a replica's move stays one until that has ended, because it may have the secrets' only copy.
func (s *State) ListControllers() []string {
	replicaCount := s.Cluster.Settings.ReplicaCount/2 + 1
	hosts := s.listShardHosts(replicaCount)
	for _, replica := range s.Cluster.ListNodes(config.RoleCoordinator, 1)[:replicaCount] {
		if source := s.Moves[replica.ID.String()].GetSourceHost(); s.HasJoined(source) && !slices.Contains(hosts, source) {
			hosts = append(hosts, source)
		}
	}
	return hosts
}

func (s *State) listShardHosts(replicaCount int) (hosts []string) {
	for _, replica := range s.Cluster.ListNodes(config.RoleCoordinator, 1)[:replicaCount] {
		if host := replica.GetHost(); s.HasJoined(host) && !slices.Contains(hosts, host) {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

// CheckAdopted fails while a machine of release 0.4.0 runs nodes from copied files, which no change would reach.
func (s *State) CheckAdopted() error {
	for _, host := range s.ListHosts() {
		if s.Machines[host].HasCopiedFiles {
			return fmt.Errorf(`machine %s still runs from copied files; join it first, with "cervane machine add %[1]s"`, host)
		}
	}
	return nil
}
