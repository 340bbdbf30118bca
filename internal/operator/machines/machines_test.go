package machines_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/deployment"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/operator/machines"
	"github.com/cervane/cervane/internal/operator/machines/daemon"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/placement"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// fixture has three voters and a spare, whose daemons run in this process and start no node.
type fixture struct {
	*deployment.Deployment
	t     *testing.T
	ctx   context.Context
	hosts []string
	stops map[string]func()
}

func startFixture(t *testing.T) *fixture {
	t.Parallel()
	// The timeout starts after the wait for a cluster slot.
	created := clustertest.NewDeployment(t)
	ctx, cancel := context.WithTimeout(t.Context(), 2*clustertest.WaitTimeout)
	t.Cleanup(cancel)
	f := &fixture{Deployment: created, t: t, ctx: ctx, stops: map[string]func(){}}
	f.hosts = f.ListHosts("1 2 3 4")
	_, err := cluster.Initialize(f.GetOperatorDirectory(), cluster.Deployment{
		Hosts: f.hosts[:3], SpareHosts: f.hosts[3:], BasePort: cluster.DefaultBasePort, DataDirectory: cluster.DefaultDataDirectory,
	}, []string{"ledger_count=1", "repair_delay=0s"})
	require.NoError(t, errors.Join(err, f.Open()))
	tokens, err := f.AddMachines(ctx, f.hosts, time.Hour)
	require.NoError(t, err)
	for index, host := range f.hosts {
		f.joinHost(host, tokens[index])
	}
	require.NoError(t, f.SynchronizeMachines(ctx, f.hosts...))
	return f
}

func (f *fixture) joinHost(host, token string) {
	_, err := daemon.Join(daemon.JoinOptions{Token: token, Directory: f.GetMachinePath(host, "etc"), DataDirectory: f.GetMachinePath(host, "data")})
	require.NoError(f.t, err)
	f.startDaemon(host)
}

func (f *fixture) startDaemon(host string) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		err := daemon.Run(ctx, daemon.Options{
			Directory: f.GetMachinePath(host, "etc"), Logger: slog.New(slog.DiscardHandler),
			StartNode: func(string) func(bool) { return func(bool) {} },
		})
		if err != nil {
			f.t.Errorf("the daemon of %s has failed: %v", host, err)
		}
	})
	f.stops[host] = func() {
		cancel()
		running.Wait()
	}
	f.t.Cleanup(f.stops[host])
}

func (f *fixture) loadState(host string) *machines.State {
	state, err := machines.LoadState(f.GetMachinePath(host, "etc"))
	require.NoError(f.t, err)
	return state
}

// memoryStore stands for the directory of another operator.
type memoryStore struct{ state *machines.State }

func (s *memoryStore) GetState() *machines.State { return s.state }

func (s *memoryStore) SaveState(state *machines.State) error {
	s.state = state
	return nil
}

func (f *fixture) newClient(state *machines.State) (*machines.Client, *memoryStore) {
	store := &memoryStore{state: state}
	client := machines.NewClient(store, f.GetCredentialsDirectory(), "test")
	f.t.Cleanup(client.Close)
	return client, store
}

// decideOffline returns a successor of base that no voter has seen.
func (f *fixture) decideOffline(base *machines.State, change func(*machines.State)) *machines.State {
	offline := base.Clone()
	clear(offline.Machines)
	client, store := f.newClient(offline)
	require.NoError(f.t, client.ChangeState(f.ctx, func(next *machines.State) (*pb.OperatorAction, error) {
		next.Machines = base.Clone().Machines
		change(next)
		return nil, nil
	}))
	return store.state
}

func (f *fixture) connect(state *machines.State, host string, key tls.Certificate) pb.MachineServiceClient {
	connection, err := state.GetEndpoint(host).Dial(func() ([]tls.Certificate, error) { return []tls.Certificate{key}, nil })
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = connection.Close() })
	return pb.NewMachineServiceClient(connection)
}

func (f *fixture) loadAuthorityKey() tls.Certificate {
	authority, err := auth.LoadAuthority(f.GetCredentialsDirectory())
	require.NoError(f.t, err)
	return authority.GetKeyPair()
}

// waitForEqualStates returns the state on which all machines agree, once isExpected accepts it.
func (f *fixture) waitForEqualStates(isExpected func(*machines.State) bool) (state *machines.State) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, func() error {
		state = f.loadState(f.hosts[0])
		for _, host := range f.hosts {
			if other := f.loadState(host); other.GetChangeID() != state.GetChangeID() || !isExpected(other) {
				return fmt.Errorf("%s has version=%d and nodes=%v", host, other.GetVersion(), other.Cluster.Nodes)
			}
		}
		return nil
	})
	return state
}

func TestConcurrentChangesApplyOnceEachWhileAVoterRestarts(t *testing.T) {
	f := startFixture(t)
	const clientCount, changeCount = 4, 8
	var changes sync.WaitGroup
	for range clientCount {
		client, _ := f.newClient(f.loadState(f.hosts[0]))
		changes.Go(func() {
			for range changeCount {
				err := client.ChangeState(f.ctx, func(next *machines.State) (*pb.OperatorAction, error) {
					next.Cluster.Settings.ParticipantRateLimit++
					return nil, nil
				})
				if err != nil {
					t.Error(err)
				}
			}
		})
	}
	for range 3 {
		f.stops[f.hosts[1]]()
		f.startDaemon(f.hosts[1])
		require.NoError(t, f.SynchronizeMachines(f.ctx))
	}
	changes.Wait()
	expected := config.NewStandardSettings().ParticipantRateLimit + clientCount*changeCount
	f.waitForEqualStates(func(state *machines.State) bool { return state.Cluster.Settings.ParticipantRateLimit == expected })
}

func TestControllerCompletesTheChangeOfAKilledProposer(t *testing.T) {
	f := startFixture(t)
	base := f.loadState(f.hosts[0])
	proposed := f.decideOffline(base, func(next *machines.State) { next.Cluster.Settings.LogLevel = "warn" })
	// Only these two run, so that every quorum sees the accepted state.
	f.stops[f.hosts[0]]()
	response, err := f.connect(base, f.hosts[2], f.loadAuthorityKey()).VoteOnState(f.ctx,
		&pb.VoteOnStateRequest{BaseState: base.ClusterState, Ballot: 1 << 50, ProposedState: proposed.ClusterState})
	if err != nil || response.Vote.AcceptedBallot != 1<<50 {
		t.Fatalf("VoteOnState = %v, %v; expected an acceptance", response, err)
	}
	f.hosts = f.hosts[1:]
	f.waitForEqualStates(func(state *machines.State) bool { return state.DescendsFrom(proposed) })
}

func TestTwoHistoriesMergeWithoutLoweringAGeneration(t *testing.T) {
	f := startFixture(t)
	base := f.loadState(f.hosts[0])
	replica, finder := config.NodeID{Role: config.RoleLedger, Group: 1, Member: 3}, config.NodeID{Role: config.RoleFinder, Member: 1}
	first := f.decideOffline(base, func(next *machines.State) {
		require.NoError(t, errors.Join(next.AssignSuccessor(replica, f.hosts[3]), next.AssignSuccessor(finder, f.hosts[2])))
	})
	second := f.decideOffline(base, func(next *machines.State) { require.NoError(t, next.AssignSuccessor(finder, f.hosts[3])) })
	second = f.decideOffline(second, func(next *machines.State) { next.Cluster.Settings.LogLevel = "warn" })
	for _, host := range f.hosts[:2] {
		f.stops[host]()
	}
	install := func(host string, state *machines.State) error {
		_, err := f.connect(base, host, f.loadAuthorityKey()).InstallFiles(f.ctx, &pb.InstallFilesRequest{State: state.ClusterState})
		return err
	}
	require.NoError(t, errors.Join(install(f.hosts[2], first), install(f.hosts[3], second)))
	if err := install(f.hosts[2], second); err == nil || !strings.Contains(err.Error(), "does not descend") {
		t.Errorf("InstallFiles = %v, expected the refusal of another history", err)
	}
	for _, host := range f.hosts[:2] {
		f.startDaemon(host)
	}
	merged := f.waitForEqualStates(func(state *machines.State) bool { return state.DescendsFrom(first) && state.DescendsFrom(second) })
	if node := merged.FindNode(replica); node.Generation != 1 || node.GetHost() != f.hosts[3] {
		t.Errorf("replica=%+v, expected the successor of the shorter history", node)
	}
	if node := merged.FindNode(finder); node.Generation < 2 || merged.Cluster.Settings.LogLevel != "warn" {
		t.Errorf("finder=%+v and log_level=%s, expected a generation above both successors, and the longer history's value",
			node, merged.Cluster.Settings.LogLevel)
	}
}

func TestMachineServesOnlyItsAuthority(t *testing.T) {
	f := startFixture(t)
	state := f.loadState(f.hosts[0])
	otherAuthority, err := auth.CreateAuthority(t.TempDir())
	require.NoError(t, err)
	seed, err := os.ReadFile(f.GetMachinePath(f.hosts[3], "etc", "machine.key"))
	require.NoError(t, err)
	machineKey, err := machines.NewKeyCertificate(seed)
	require.NoError(t, err)
	nodeKey, err := tls.LoadX509KeyPair(filepath.Join(f.GetCredentialsDirectory(), "identity.pem"), filepath.Join(f.GetCredentialsDirectory(), "identity.pem"))
	require.NoError(t, err)
	otherDirectory := t.TempDir()
	require.NoError(t, otherAuthority.SaveSigner(otherDirectory))
	outdated := machines.NewClient(&memoryStore{state: state}, otherDirectory, "test")
	defer outdated.Close()
	if err := outdated.ChangeState(f.ctx, nil); err == nil || !strings.Contains(err.Error(), "if the authority was replaced") {
		t.Errorf("ChangeState = %v, expected the advice to update the credentials", err)
	}
	for name, key := range map[string]tls.Certificate{"another authority": otherAuthority.GetKeyPair(), "a machine": machineKey, "a certificate": nodeKey} {
		service := f.connect(state, f.hosts[0], key)
		_, statusErr := service.GetMachineStatus(f.ctx, &pb.GetMachineStatusRequest{})
		stream, err := service.ReceiveFiles(f.ctx)
		require.NoError(t, errors.Join(err, stream.Send(&pb.ReceiveFilesRequest{NodeName: "ledger-1-1", Move: &pb.NodeMove{}})))
		if _, filesErr := stream.CloseAndRecv(); status.Code(statusErr) != codes.PermissionDenied || status.Code(filesErr) != codes.PermissionDenied {
			t.Errorf("the key of %s gets %v and %v, expected PermissionDenied", name, statusErr, filesErr)
		}
	}
}

func TestTokenAdmitsOneMachineUntilItIsReplaced(t *testing.T) {
	f := startFixture(t)
	host := f.GetHost("5")
	reinstall := func(token string) error {
		if stop := f.stops[host]; stop != nil {
			stop()
		}
		require.NoError(t, os.RemoveAll(f.GetMachinePath(host)))
		f.joinHost(host, token)
		ctx, cancel := context.WithTimeout(f.ctx, 3*time.Second)
		defer cancel()
		return f.SynchronizeMachines(ctx, host)
	}
	issueToken := func() string {
		tokens, err := f.AddMachines(f.ctx, []string{host}, time.Hour)
		require.NoError(t, err)
		return tokens[0]
	}
	replaced, token := issueToken(), issueToken()
	if reinstall(replaced) == nil {
		t.Error("a replaced token has admitted the machine")
	}
	_ = reinstall(token)
	require.NoError(t, f.SynchronizeMachines(f.ctx, host))
	if reinstall(token) == nil {
		t.Error("a used token has admitted another key")
	}
	_ = reinstall(issueToken())
	require.NoError(t, f.SynchronizeMachines(f.ctx, host))
}

func TestProbeTellsACutLinkFromADeadMachine(t *testing.T) {
	f := startFixture(t)
	client, _ := f.newClient(f.loadState(f.hosts[0]))
	view, err := client.PollMachines(f.ctx)
	require.NoError(t, err)
	delete(view.Statuses, f.hosts[2])
	if !client.IsReachedByAnother(f.ctx, view, f.hosts[2]) {
		t.Error("no machine reaches a running one")
	}
	f.stops[f.hosts[2]]()
	if client.IsReachedByAnother(f.ctx, view, f.hosts[2]) {
		t.Error("a machine reaches a stopped one")
	}
}

func TestCopyEqualsItsSourceAfterTheFinalPass(t *testing.T) {
	f := startFixture(t)
	state, source := f.loadState(f.hosts[0]), t.TempDir()
	move := &pb.NodeMove{MoveId: 7, Phase: pb.MovePhase_MOVE_PHASE_COPYING, TargetHost: f.hosts[3], Generation: 1}
	// No controller may end the move, or abandon its copy.
	f.stops[f.hosts[0]]()
	f.stops[f.hosts[1]]()
	state = f.decideOffline(state, func(next *machines.State) { next.Moves["ledger-1-1"] = move })
	_, err := f.connect(state, f.hosts[3], f.loadAuthorityKey()).InstallFiles(f.ctx, &pb.InstallFilesRequest{State: state.ClusterState})
	require.NoError(t, err)
	connection, err := state.GetEndpoint(f.hosts[3]).Dial(func() ([]tls.Certificate, error) { return []tls.Certificate{f.loadAuthorityKey()}, nil })
	require.NoError(t, err)
	defer connection.Close()
	writeFile := func(path, content string, modifiedAt time.Time) {
		path = filepath.Join(source, path)
		require.NoError(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(content), 0o600), os.Chtimes(path, modifiedAt, modifiedAt)))
	}
	large, past, future := strings.Repeat("x", 3<<20), time.Now().Add(-time.Hour), time.Now().Add(time.Hour)
	writeFile("log/large", large, past)
	writeFile("log/rewritten", "old", future)
	writeFile("log/shortened", "long", past)
	writeFile("snapshot/deleted", "", past)
	sender := machines.DirectorySender{Directory: source, NodeName: "ledger-1-1", Move: move}
	require.NoError(t, sender.SendChanges(f.ctx, connection, false))
	writeFile("log/rewritten", "new", future)
	writeFile("log/shortened", "", past)
	require.NoError(t, errors.Join(os.RemoveAll(filepath.Join(source, "snapshot")), os.Mkdir(filepath.Join(source, "empty"), 0o700)))
	require.NoError(t, sender.SendChanges(f.ctx, connection, true))

	copies, _ := filepath.Glob(f.GetMachinePath(f.hosts[3], "data", "incoming", "*"))
	entries, err := os.ReadDir(copies[0])
	require.NoError(t, err)
	var names []string
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	if expected := []string{"empty", machines.GenerationFileName, "log"}; !slices.Equal(names, expected) {
		t.Errorf("the copy has %v, expected %v", names, expected)
	}
	for name, expected := range map[string]string{"large": large, "rewritten": "new", "shortened": ""} {
		if actual, err := os.ReadFile(filepath.Join(copies[0], "log", name)); err != nil || string(actual) != expected {
			t.Errorf("the copy of %s has %.10q and error=%v, expected %.10q", name, actual, err, expected)
		}
	}
}

func TestEditedStateOfAMachineChangesNothing(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"spare", "removed machine", "voter"} {
		t.Run(role, func(t *testing.T) {
			f := startFixture(t)
			host, joined := f.hosts[3], f.loadState(f.hosts[0])
			switch role {
			case "removed machine":
				require.NoError(t, f.RemoveMachines(f.ctx, []string{host}, false))
			case "voter":
				host = f.hosts[2]
			}
			f.stops[host]()
			// The edit follows the signature, and makes the machine a controller.
			base := f.loadState(f.hosts[0])
			edited := f.decideOffline(base, func(*machines.State) {})
			edited.Machines[host], edited.Cluster = joined.Machines[host], joined.Cluster.Clone()
			require.NoError(t, placement.AssignAddresses(edited.Cluster, edited.FindNode(config.NodeID{Role: config.RoleCoordinator, Group: 1, Member: 1}), host, 7500))
			content, err := edited.Cluster.Encode()
			require.NoError(t, err)
			edited.ClusterFile = content
			if role == "voter" {
				vote := &pb.StoredVote{BaseChangeId: base.GetChangeID(), PromisedBallot: 1, AcceptedBallot: 1, AcceptedState: edited.ClusterState}
				require.NoError(t, machines.WriteMessage(f.GetMachinePath(host, "etc", "cluster.vote"), vote))
				// Every quorum then includes the edited vote.
				f.stops[f.hosts[0]]()
			} else {
				require.NoError(t, machines.WriteMessage(f.GetMachinePath(host, "etc", machines.StateFileName), edited.ClusterState))
			}
			f.startDaemon(host)
			client, store := f.newClient(base)
			for range 3 {
				ctx, cancel := context.WithTimeout(f.ctx, time.Second)
				_, _ = client.Synchronize(ctx, nil)
				cancel()
			}
			if store.state.DescendsFrom(edited) || f.loadState(f.hosts[1]).DescendsFrom(edited) {
				t.Error("the edited state has been adopted")
			}
			if _, err := os.Stat(f.GetMachinePath(host, "etc", machines.CredentialsDirectoryName, auth.AuthorityFileName)); err == nil {
				t.Errorf("%s has received %s", host, auth.AuthorityFileName)
			}
		})
	}
}

func TestOutdatedOperatorDirectoryBringsBackNoKey(t *testing.T) {
	f := startFixture(t)
	openCopy := func() *cluster.Access {
		directory := t.TempDir()
		require.NoError(t, os.CopyFS(filepath.Join(directory, machines.CredentialsDirectoryName), os.DirFS(f.GetCredentialsDirectory())))
		state := f.loadState(f.hosts[0])
		require.NoError(t, errors.Join(state.Cluster.Save(filepath.Join(directory, config.ClusterFileName)),
			machines.WriteMessage(filepath.Join(directory, machines.StateFileName), state.ClusterState)))
		access, err := cluster.Open(directory)
		require.NoError(t, err)
		t.Cleanup(access.Close)
		return access
	}
	for _, step := range []cluster.AuthorityStep{cluster.AuthorityKeep, cluster.AuthorityAdd} {
		outdated := openCopy()
		require.NoError(t, f.RotateCredentials(f.ctx, step, step == cluster.AuthorityKeep))
		if err := outdated.RotateCredentials(f.ctx, cluster.AuthorityKeep, false); err == nil || !strings.Contains(err.Error(), "the cluster has replaced") {
			t.Errorf("after step=%q, RotateCredentials = %v, expected the refusal of the outdated directory", step, err)
		}
	}
}

func TestTokenKeyRotationNamesAGatewayThatMissesIt(t *testing.T) {
	f := startFixture(t)
	gateway := f.Config.ListNodes(config.RoleGateway, 0)[0]
	f.stops[gateway.GetHost()]()
	if err := f.RotateCredentials(f.ctx, cluster.AuthorityKeep, true); err == nil || !strings.Contains(err.Error(), "gateway-1 accepts the old one") {
		t.Errorf("RotateCredentials = %v, expected an error that names gateway-1", err)
	}
}
