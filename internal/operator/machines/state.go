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
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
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
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/backup"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/placement"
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

// BackupFileNames are the secrets of the log archive that runs the backup.
var BackupFileNames = []string{backup.KeyFileName, config.BackupFileName}

// SecretFileNames lists every file that ClusterState.secret_digests can name.
var SecretFileNames = slices.Concat([]string{auth.AuthorityFileName}, auth.TokenFileNames, BackupFileNames)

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

// GetNodeBasePort returns the first port that a machine's nodes may use.
func (s *State) GetNodeBasePort() int { return int(s.MachinePort) + PortCount }

// AssignSuccessor gives node id its next generation, on host.
func (s *State) AssignSuccessor(id config.NodeID, host string) error {
	node := s.FindNode(id)
	if node == nil {
		return fmt.Errorf("node %s is not in the cluster file", id)
	}
	node.Generation++
	if host == node.GetHost() {
		return nil
	}
	for _, replica := range s.Cluster.ListNodes(id.Role, id.Group) {
		if id.Role.IsReplicated() && replica.GetHost() == host {
			return fmt.Errorf("host %s already holds %s, a replica of the same group", host, replica.ID)
		}
	}
	// A machine without a site would leave the cluster file with its last node.
	predecessor, _ := s.Cluster.GetMachine(node.GetHost())
	s.Cluster.SetMachine(predecessor)
	// The node keeps its ports where they are free, so that a load balancer needs only the new host.
	return placement.AssignAddresses(s.Cluster, node, host, max(node.GetPort(), s.GetNodeBasePort()))
}

// CheckDrainable fails if the machines that have joined cannot take every node of host.
func (s *State) CheckDrainable(host string) error {
	projected := s.Clone()
	for _, node := range s.Cluster.ListNodesOn(host) {
		target, err := placement.ChooseHost(projected.Cluster, node.ID, func(machine config.Machine) bool { return s.HasJoined(machine.Host) })
		if err == nil {
			err = projected.AssignSuccessor(node.ID, target)
		}
		if err != nil {
			return err
		}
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
func (s *State) ListControllers() []string {
	return s.listShardHosts(s.Cluster.Settings.ReplicaCount/2 + 1)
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

// ListNodeSecrets returns the secrets that node id needs, whether or not the cluster has them.
func ListNodeSecrets(id config.NodeID) []string {
	switch {
	case id.Role == config.RoleGateway:
		return auth.TokenFileNames
	case id == config.BackupArchiveID:
		return BackupFileNames
	}
	return nil
}

// IsSecretAssigned reports whether the cluster has the secret, and host needs it.
func (s *State) IsSecretAssigned(host, name string) bool {
	isNeeded := func(node config.Node) bool { return slices.Contains(ListNodeSecrets(node.ID), name) }
	return s.SecretDigests[name] != nil && s.HasJoined(host) &&
		(slices.Contains(s.ListControllers(), host) || slices.ContainsFunc(s.Cluster.ListNodesOn(host), isNeeded))
}

// IsSecretCurrent reports whether content is the secret that the state names.
func (s *State) IsSecretCurrent(name string, content []byte) bool {
	digest := sha256.Sum256(content)
	return slices.Equal(s.SecretDigests[name], digest[:])
}

// ReadCurrentSecret returns nil unless credentialsDirectory has the secret that the state names.
func (s *State) ReadCurrentSecret(credentialsDirectory, name string) []byte {
	content, err := os.ReadFile(filepath.Join(credentialsDirectory, name))
	if err != nil || !s.IsSecretCurrent(name, content) {
		return nil
	}
	return content
}

// PublishCredentials makes the state name the authorities and the token keys in credentialsDirectory.
func (s *State) PublishCredentials(credentialsDirectory string) (err error) {
	if s.Authorities, err = os.ReadFile(filepath.Join(credentialsDirectory, auth.CAFileName)); err != nil {
		return err
	}
	return s.PublishSecrets(credentialsDirectory, append([]string{auth.AuthorityFileName}, auth.TokenFileNames...))
}

// PublishSecrets makes the state name those of the secrets that credentialsDirectory has, and drops the others.
func (s *State) PublishSecrets(credentialsDirectory string, names []string) error {
	if s.SecretDigests == nil {
		s.SecretDigests = map[string][]byte{}
	}
	for _, name := range names {
		switch content, err := os.ReadFile(filepath.Join(credentialsDirectory, name)); {
		case errors.Is(err, fs.ErrNotExist):
			delete(s.SecretDigests, name)
		case err != nil:
			return err
		default:
			digest := sha256.Sum256(content)
			s.SecretDigests[name] = digest[:]
		}
	}
	return nil
}
