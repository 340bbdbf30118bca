// Package cluster creates, runs and administers whole clusters: a local one as
// child processes, or one on separate machines.
package cluster

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"google.golang.org/grpc"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/operator/machines"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/server/transport"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// adminTimeout bounds one call to a node, which may be paused.
	adminTimeout = time.Second
	pollInterval = 50 * time.Millisecond
	// submitTimeout bounds a command to a group, beyond a ledger's commit delay.
	submitTimeout = 3 * time.Second
	// toolTokenLifetime outlasts any command that ends by itself. The token is never stored.
	toolTokenLifetime = 7 * 24 * time.Hour
)

// Access is the operator's access to a cluster, from its cluster file and the
// credentials directory beside it.
type Access struct {
	Config *config.Cluster
	// ClusterFile is the path of the cluster file.
	ClusterFile string

	// clusterFileContent is that of Config, or an earlier one.
	clusterFileContent []byte

	layout      layout
	credentials *auth.Credentials
	network     *transport.Network
	issuer      *auth.TokenIssuer

	// These are nil in a local cluster.
	store         *stateStore
	machines      *machines.Client
	stopFollowing func()
}

// Open reads a cluster's files, and asks its machines for a newer cluster file. It connects to nodes on demand. The path may
// also name the directory of the cluster file.
func Open(path string) (*Access, error) {
	layout := locateLayout(path)
	if isRegularFile(filepath.Join(layout.getDirectory(), config.MachineFileName)) {
		return nil, fmt.Errorf("%s belongs to a machine; if the operator's directory is lost, copy %s, %s and %s/ from a controller into a new one",
			layout.getDirectory(), config.ClusterFileName, machines.StateFileName, credentialsDirectoryName)
	}
	// LoadCluster explains a file that cannot be read.
	content, _ := os.ReadFile(layout.clusterFile)
	cluster, err := config.LoadCluster(layout.clusterFile)
	if err != nil {
		return nil, err
	}
	credentials, err := loadAdminCredentials(layout.getOperatorCredentials())
	if err != nil {
		return nil, err
	}
	issuer, _, err := credentials.LoadTokenKeys()
	if err != nil {
		return nil, err
	}
	access := &Access{
		Config:      cluster,
		ClusterFile: layout.clusterFile,
		layout:      layout,
		network:     transport.NewNetwork(cluster, credentials, nil),
		issuer:      issuer,
		credentials: credentials,

		clusterFileContent: content,
	}
	if layout.hasHosts() {
		if err := access.followMachines(); err != nil {
			return nil, err
		}
	}
	return access, nil
}

// Close closes the connections to the nodes.
func (a *Access) Close() {
	if !a.IsLocal() {
		a.stopFollowing()
	}
	a.network.Close()
}

// GetGatewayAddresses returns the HOST:PORT of each gateway's public API.
func (a *Access) GetGatewayAddresses() []string {
	var addresses []string
	for _, gateway := range a.Config.ListNodes(config.RoleGateway, 0) {
		addresses = append(addresses, gateway.APIAddress)
	}
	return addresses
}

// GetCAFile returns the path of the certificates that verify the gateways.
func (a *Access) GetCAFile() string {
	return filepath.Join(a.layout.getOperatorCredentials(), auth.CAFileName)
}

// IssueToken signs a token for the public API.
func (a *Access) IssueToken(scope auth.Scope, subject string, lifetime time.Duration) (string, auth.Claims, error) {
	return a.issuer.IssueToken(scope, subject, lifetime)
}

// NewOperatorTLS returns the configurations with which the operator's tools connect to each other, and to no node.
func (a *Access) NewOperatorTLS() (serverConfig, clientConfig *tls.Config) {
	serverConfig = a.credentials.NewServerConfig()
	serverConfig.VerifyConnection = func(state tls.ConnectionState) error {
		identity, err := auth.GetConnectionIdentity(state)
		if err == nil && identity.NodeID != auth.AdminID {
			err = fmt.Errorf("the peer is %s, expected %s", identity, auth.AdminID)
		}
		return err
	}
	return serverConfig, a.credentials.NewClientConfig(auth.AdminID)
}

// GetTokenIssuer returns the signer of IssueToken.
func (a *Access) GetTokenIssuer() *auth.TokenIssuer { return a.issuer }

// NewClientConfig returns what the SDK needs to act as an operator.
func (a *Access) NewClientConfig() (client.Config, error) {
	token, _, err := a.IssueToken(auth.ScopeOperator, auth.AdminID.String(), toolTokenLifetime)
	return client.Config{Addresses: a.GetGatewayAddresses(), KeepAddressOrder: true, CAFile: a.GetCAFile(), Token: token}, err
}

// IssueRenewableToolToken signs a token like that of NewClientConfig, which is renewable for auth.MaxTokenLifetime.
func (a *Access) IssueRenewableToolToken() (string, error) {
	token, _, err := a.issuer.IssueRenewableToken(
		auth.ScopeOperator, auth.AdminID.String(), toolTokenLifetime, auth.MaxTokenLifetime)
	return token, err
}

// NewGroupClient returns a client of a ledger or shard, with the admin's role.
// The caller closes it.
func (a *Access) NewGroupClient(role config.Role, group uint32) *replica.Client {
	timeout := submitTimeout
	if role == config.RoleLedger {
		timeout += a.Config.Settings.GetLedger(group).CommitDelay
	}
	return replica.NewClient(replica.ClientConfig{
		Group:         config.NodeID{Role: role, Group: group}.GetGroupName(),
		Members:       a.network.GetGroupConnections(role, group),
		SubmitTimeout: timeout,
	})
}

// NewLedgerClient is NewGroupClient with typed calls.
func (a *Access) NewLedgerClient(ledger uint32) *groupclient.Ledger {
	currency := a.Config.Settings.GetLedger(ledger).Currency
	return groupclient.NewLedger(int(ledger-1), a.NewGroupClient(config.RoleLedger, ledger), currency)
}

// NewShardClient is NewGroupClient with typed calls.
func (a *Access) NewShardClient(shard uint32) *groupclient.Shard {
	return groupclient.NewShard(int(shard-1), a.NewGroupClient(config.RoleCoordinator, shard))
}

// GetSupervisorConnection returns a connection to a local cluster's supervisor,
// or nil unless it runs with faults enabled.
func (a *Access) GetSupervisorConnection() grpc.ClientConnInterface {
	if a.Config.SupervisorAddress == "" {
		return nil
	}
	return a.network.GetConnection(auth.AdminID)
}

// SetFaultState replaces the faults inside a node.
func (a *Access) SetFaultState(ctx context.Context, id config.NodeID, state *pb.FaultState) error {
	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	if _, err := pb.NewFaultServiceClient(a.network.GetConnection(id)).SetFaultState(ctx, state); err != nil {
		return fmt.Errorf("set the faults of %s, which must run with --enable-faults: %w", id, err)
	}
	return nil
}

// GetNodeStatuses returns the status of each of the nodes that runs and answers.
func (a *Access) GetNodeStatuses(ctx context.Context, ids []config.NodeID) map[config.NodeID]*pb.NodeStatus {
	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	return machines.GetNodeStatuses(ctx, a.network, ids)
}

// GetStatusesWithSuspended is GetNodeStatuses with the nodes whose disk is full.
func (a *Access) GetStatusesWithSuspended(ctx context.Context, ids []config.NodeID) map[config.NodeID]*pb.NodeStatus {
	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	return machines.GetStatusesWithSuspended(ctx, a.network, ids)
}

// WaitUntilReady returns when each of the nodes, or of all nodes if there are
// none, reports in the same poll that it is ready.
func (a *Access) WaitUntilReady(ctx context.Context, ids ...config.NodeID) error {
	if len(ids) == 0 {
		ids = a.Config.Settings.ListNodeIDs()
	}
	// A reason outlasts a last poll that ctx cuts short.
	reasons := map[config.NodeID]string{}
	var previousIDs []config.NodeID
	for {
		statuses := a.GetStatusesWithSuspended(ctx, ids)
		var pendingIDs []config.NodeID
		for _, id := range ids {
			if status := statuses[id]; status == nil || status.NotReadyReason != "" {
				pendingIDs = append(pendingIDs, id)
				reasons[id] = cmp.Or(status.GetNotReadyReason(), reasons[id], "no answer")
			}
		}
		if len(pendingIDs) == 0 {
			return nil
		}
		if !wait.SleepUnlessDone(ctx, pollInterval) {
			// A cancelled poll also lists the nodes that are ready.
			if previousIDs != nil {
				pendingIDs = previousIDs
			}
			return fmt.Errorf("%d nodes are not ready, among them %s (%s): %w",
				len(pendingIDs), pendingIDs[0], reasons[pendingIDs[0]], context.Cause(ctx))
		}
		previousIDs = pendingIDs
	}
}
