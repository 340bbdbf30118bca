package machines

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/status"

	"github.com/cervane/cervane/internal/base/concurrent"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// ExpiredAuthorityDirectoryName, among the operator's credentials, keeps an authority that was replaced in one step.
	// The machines trust only that one until they have the new state.
	ExpiredAuthorityDirectoryName = "expired-authority"

	// StatusTimeout covers a new connection between distant sites.
	StatusTimeout = 2 * time.Second
	// writeTimeout covers a call that synchronizes a few files for each node.
	writeTimeout = 15 * time.Second
	// maxInstallRounds covers the state, the secrets and certificates for it, and one repetition.
	maxInstallRounds = 3
)

var errUntrusted = errors.New("it does not trust the caller's authority")

// Store is the copy of the state on which a Client works.
type Store interface {
	GetState() *State
	// SaveState stores a state unless the stored one descends from it. It returns ErrNotDecided if neither descends
	// from the other; GetState then returns the stored one.
	SaveState(*State) error
}

// Client calls the machines with the authority's key. It is safe for concurrent use.
type Client struct {
	store                Store
	credentialsDirectory string
	// actor names the client in the operators' log.
	actor string

	mutex       sync.Mutex
	connections map[Endpoint]*grpc.ClientConn
}

// NewClient opens no connection.
func NewClient(store Store, credentialsDirectory, actor string) *Client {
	return &Client{store: store, credentialsDirectory: credentialsDirectory, actor: actor, connections: map[Endpoint]*grpc.ClientConn{}}
}

// Close ends every connection. The client stays usable.
func (c *Client) Close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, connection := range c.connections {
		// The only error reports a second Close.
		_ = connection.Close()
	}
	clear(c.connections)
}

func (c *Client) listCertificates() ([]tls.Certificate, error) {
	authority, err := auth.LoadAuthority(c.credentialsDirectory)
	if err != nil {
		return nil, err
	}
	certificates := []tls.Certificate{authority.GetKeyPair()}
	if expired, err := auth.LoadAuthority(filepath.Join(c.credentialsDirectory, ExpiredAuthorityDirectoryName)); err == nil {
		certificates = append(certificates, expired.GetKeyPair())
	}
	return certificates, nil
}

func (c *Client) getConnection(endpoint Endpoint) (connection *grpc.ClientConn, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if connection = c.connections[endpoint]; connection == nil {
		if connection, err = endpoint.Dial(c.listCertificates); err == nil {
			c.connections[endpoint] = connection
		}
	}
	return connection, err
}

// callMachine drops the connection after a failure of the network or of its key, so that the next call dials at once
// and presents the present key.
func callMachine[Request, Response any](
	ctx context.Context, c *Client, endpoint Endpoint, timeout time.Duration, request Request,
	method func(pb.MachineServiceClient, context.Context, Request, ...grpc.CallOption) (Response, error),
) (response Response, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for attempt := 0; ; attempt++ {
		connection, err := c.getConnection(endpoint)
		if err != nil {
			return response, err
		}
		response, err = method(pb.NewMachineServiceClient(connection), ctx, request)
		code := status.Code(err)
		// A slow lookup of the host continues for the next call.
		isStalled := code == codes.DeadlineExceeded && connection.GetState() != connectivity.Connecting
		if code == codes.Unavailable || isStalled || code == codes.PermissionDenied {
			c.mutex.Lock()
			if c.connections[endpoint] == connection {
				delete(c.connections, endpoint)
			}
			c.mutex.Unlock()
			_ = connection.Close()
		}
		if err == nil {
			return response, nil
		} else if code != codes.PermissionDenied {
			return response, errors.New(status.Convert(err).Message())
		} else if attempt > 0 {
			return response, errUntrusted
		}
	}
}

// View is the result of one poll.
type View struct {
	// State descends from that of each machine that has answered.
	State *State
	// Statuses has the machines that have joined and answer, and Failures the other hosts that were called.
	Statuses map[string]*pb.MachineStatus
	Failures map[string]error
	// applicantKeys has the public key of each machine that has presented its join token.
	applicantKeys map[string][]byte
}

// HasVoterMajority reports whether the next state can be decided.
func (v *View) HasVoterMajority() bool {
	voters := v.State.ListVoters()
	return len(voters) == 0 || 2*len(v.ListSilent(voters)) < len(voters)
}

// ListSilent returns those of hosts that have not answered.
func (v *View) ListSilent(hosts []string) []string {
	return slices.DeleteFunc(slices.Clone(hosts), func(host string) bool { return v.Statuses[host] != nil })
}

// pollScope selects the machines for which a poll waits.
type pollScope int

const (
	scopeVoterMajority pollScope = iota
	scopeJoined
	scopeAll
)

// PollMachines asks every machine for its status, and stores the newest state.
func (c *Client) PollMachines(ctx context.Context) (*View, error) {
	return c.pollUntilCurrent(ctx, scopeAll)
}

// PollJoinedMachines is PollMachines without the machines that have yet to join, or were removed.
func (c *Client) PollJoinedMachines(ctx context.Context) (*View, error) {
	return c.pollUntilCurrent(ctx, scopeJoined)
}

// RefreshState is PollJoinedMachines, but waits only for a majority of the voters.
func (c *Client) RefreshState(ctx context.Context) (*View, error) {
	return c.pollUntilCurrent(ctx, scopeVoterMajority)
}

func (c *Client) pollUntilCurrent(ctx context.Context, scope pollScope) (*View, error) {
	for {
		view := c.pollOnce(ctx, scope)
		newest := view.State
		for host, machineStatus := range view.Statuses {
			if machineStatus.State == nil {
				continue
			}
			var err error
			if newest, err = c.mergeState(newest, machineStatus.State); err != nil {
				// The machine gets nothing, and counts towards no majority.
				view.Failures[host] = err
				delete(view.Statuses, host)
			}
		}
		if newest == view.State {
			return view, nil
		}
		if err := c.store.SaveState(newest); err != nil && !errors.Is(err, ErrNotDecided) {
			return nil, err
		}
	}
}

func (c *Client) pollOnce(ctx context.Context, scope pollScope) *View {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	state := c.store.GetState()
	view := &View{State: state, Statuses: map[string]*pb.MachineStatus{}, Failures: map[string]error{}, applicantKeys: map[string][]byte{}}
	type answer struct {
		host     string
		endpoint Endpoint
		status   *pb.MachineStatus
		err      error
	}
	answers, callCount := make(chan answer, 2*len(state.Machines)), 0
	request := &pb.GetMachineStatusRequest{KnownChangeId: state.GetChangeID()}
	for host := range state.Machines {
		for _, endpoint := range []Endpoint{state.GetEndpoint(host), state.getJoinEndpoint(host)} {
			isJoining := endpoint.ServerName == JoinServerName
			if endpoint.PublicKey == "" || isJoining && !state.HasValidJoinToken(host) || scope != scopeAll && (isJoining || !state.HasJoined(host)) {
				continue
			}
			callCount++
			go func() {
				machineStatus, err := callMachine(ctx, c, endpoint, StatusTimeout, request, pb.MachineServiceClient.GetMachineStatus)
				answers <- answer{host, endpoint, machineStatus, err}
			}()
		}
	}
	for ; callCount > 0 && (scope != scopeVoterMajority || len(view.Statuses) == 0 || !view.HasVoterMajority()); callCount-- {
		switch received := <-answers; {
		case received.err != nil:
			view.Failures[received.host] = received.err
		case received.endpoint.ServerName == JoinServerName:
			view.applicantKeys[received.host] = received.status.PublicKey
		default:
			view.Statuses[received.host] = received.status
		}
	}
	return view
}

// DeliverState gives each machine that has answered the state of view, and the secrets and certificates that it then
// lacks. It updates the statuses in view. report may be nil.
func (c *Client) DeliverState(ctx context.Context, view *View, report *pb.MachineReport) {
	hosts := slices.DeleteFunc(view.State.ListHosts(), func(host string) bool { return view.Statuses[host] == nil })
	statuses := concurrent.MapItems(hosts, func(host string) *pb.MachineStatus {
		machineStatus := view.Statuses[host]
		for round := range maxInstallRounds {
			request, err := c.buildInstallRequest(view.State, host, machineStatus)
			if round == 0 && report != nil {
				request.Report = report
			} else if err == nil && request.State == nil && len(request.Secrets)+len(request.Certificates) == 0 {
				break
			}
			installed, installErr := callMachine(ctx, c, view.State.GetEndpoint(host), writeTimeout, request, pb.MachineServiceClient.InstallFiles)
			if installErr == nil {
				machineStatus = installed
			}
			if err := errors.Join(err, installErr); err != nil {
				machineStatus.Failure = err.Error()
				break
			}
		}
		return machineStatus
	})
	for index, host := range hosts {
		view.Statuses[host] = statuses[index]
	}
}

// SendIntactGroups permits the machines hosts to delete their expired data of the groups with names.
func (c *Client) SendIntactGroups(ctx context.Context, state *State, hosts, names []string) error {
	request := &pb.InstallFilesRequest{ChangeId: state.GetChangeID(), IntactGroups: names}
	return errors.Join(concurrent.MapItems(hosts, func(host string) error {
		_, err := callMachine(ctx, c, state.GetEndpoint(host), writeTimeout, request, pb.MachineServiceClient.InstallFiles)
		return err
	})...)
}

// PushState delivers the stored state to the machines that have answered in an earlier view, without waiting for a poll.
func (c *Client) PushState(ctx context.Context, earlier *View) {
	c.DeliverState(ctx, &View{State: c.store.GetState(), Statuses: maps.Clone(earlier.Statuses)}, nil)
}

// buildInstallRequest takes only the secrets that the state names, and signs only with the authority that it names.
func (c *Client) buildInstallRequest(state *State, host string, machineStatus *pb.MachineStatus) (*pb.InstallFilesRequest, error) {
	if machineStatus.ChangeId != state.GetChangeID() {
		return &pb.InstallFilesRequest{State: state.ClusterState}, nil
	}
	request := &pb.InstallFilesRequest{ChangeId: state.GetChangeID(), Secrets: map[string][]byte{}, Certificates: map[string][]byte{}}
	for _, name := range machineStatus.MissingSecrets {
		if !state.IsSecretAssigned(host, name) {
			continue
		}
		if content := state.ReadCurrentSecret(c.credentialsDirectory, name); content != nil {
			request.Secrets[name] = content
		}
	}
	if len(machineStatus.CertificateRequests) == 0 || !state.HasJoined(host) ||
		state.ReadCurrentSecret(c.credentialsDirectory, auth.AuthorityFileName) == nil {
		return request, nil
	}
	authority, err := auth.LoadAuthority(c.credentialsDirectory)
	if err != nil {
		return request, err
	}
	for _, node := range state.Cluster.ListNodesOn(host) {
		if publicKey := machineStatus.CertificateRequests[node.ID.String()]; publicKey != nil {
			if request.Certificates[node.ID.String()], err = authority.CertifyNode(node, publicKey); err != nil {
				return &pb.InstallFilesRequest{}, err
			}
		}
	}
	return request, nil
}

// CheckDelivered fails unless host has joined, and has every file of view.State.
func (v *View) CheckDelivered(host string) error {
	machineStatus := v.Statuses[host]
	switch hasToken := v.State.HasValidJoinToken(host); {
	case !v.State.HasJoined(host) && !hasToken:
		return fmt.Errorf(`machine %s has not joined, and has no valid token; get one with "cervane machine add %[1]s"`, host)
	case v.applicantKeys[host] != nil:
		return fmt.Errorf("machine %s has presented its token, and is not admitted yet", host)
	case machineStatus == nil && hasToken:
		return fmt.Errorf(`machine %s has not joined; run "cervane machine join TOKEN" on it (%w)`, host, v.Failures[host])
	case machineStatus == nil:
		return fmt.Errorf("machine %s does not answer: %w", host, v.Failures[host])
	case machineStatus.Failure != "":
		return fmt.Errorf("machine %s: %s", host, machineStatus.Failure)
	case machineStatus.ChangeId != v.State.GetChangeID():
		return fmt.Errorf("machine %s lacks version %d of the cluster state", host, v.State.GetVersion())
	case len(machineStatus.MissingSecrets) > 0:
		return fmt.Errorf("machine %s lacks the present %v", host, machineStatus.MissingSecrets)
	case len(machineStatus.CertificateRequests) > 0:
		return fmt.Errorf("machine %s lacks %d certificates", host, len(machineStatus.CertificateRequests))
	}
	return nil
}

// IsReachedByAnother reports whether a machine that has answered reaches host.
func (c *Client) IsReachedByAnother(ctx context.Context, view *View, host string) bool {
	others := slices.DeleteFunc(view.State.ListHosts(), func(other string) bool {
		return view.Statuses[other] == nil || !view.State.HasJoined(other)
	})
	return slices.Contains(concurrent.MapItems(others, func(other string) bool {
		response, _ := callMachine(ctx, c, view.State.GetEndpoint(other), 2*StatusTimeout,
			&pb.ProbeMachineRequest{Host: host}, pb.MachineServiceClient.ProbeMachine)
		return response.GetIsReachable()
	}), true)
}

// NodeConnector is implemented by transport.Network.
type NodeConnector interface {
	GetConnection(config.NodeID) *grpc.ClientConn
}

// GetNodeStatuses returns the status of each of the nodes that runs, and answers before ctx ends. A suspended node
// counts as down, because its status would be taken for that of an empty disk.
func GetNodeStatuses(ctx context.Context, network NodeConnector, ids []config.NodeID) map[config.NodeID]*pb.NodeStatus {
	statuses := GetStatusesWithSuspended(ctx, network, ids)
	maps.DeleteFunc(statuses, func(_ config.NodeID, nodeStatus *pb.NodeStatus) bool { return nodeStatus.IsSuspended })
	return statuses
}

// GetStatusesWithSuspended is GetNodeStatuses with the nodes whose disk is full.
func GetStatusesWithSuspended(ctx context.Context, network NodeConnector, ids []config.NodeID) map[config.NodeID]*pb.NodeStatus {
	answers := concurrent.MapItems(ids, func(id config.NodeID) *pb.NodeStatus {
		nodeStatus, _ := pb.NewAdminServiceClient(network.GetConnection(id)).GetNodeStatus(ctx, &pb.GetNodeStatusRequest{})
		return nodeStatus
	})
	statuses := map[config.NodeID]*pb.NodeStatus{}
	for index, answer := range answers {
		if answer != nil {
			statuses[ids[index]] = answer
		}
	}
	return statuses
}
