// Package grouptest provides replicated groups inside a test's process: real groups of one replica, and stubs of the
// connection to a leader.
package grouptest

import (
	"context"
	"errors"
	"net"
	"path/filepath"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/ledger"
	"github.com/cervane/cervane/internal/settlement/registry"
)

// StartRegistryGroup runs a registry in a group of one member.
func StartRegistryGroup(t *testing.T, options ...grpc.DialOption) *groupclient.Group {
	host := registry.NewHost(ledger.New(ledger.Config{ID: 1, LedgerCount: 1}))
	return &groupclient.NewShard(0, StartSingleMemberGroup(t, "registry", host, options...)).Group
}

// StartSingleMemberGroup returns a client of stateMachine, whose connection has options.
func StartSingleMemberGroup(
	t *testing.T, name string, stateMachine machine.StateMachine, options ...grpc.DialOption,
) *replica.Client {
	return StartMember(t, name, stateMachine, machine.RoleGateway, options...)()
}

// StartMember is StartSingleMemberGroup for any number of clients, which have callerRole and end with the test.
func StartMember(
	t *testing.T, name string, stateMachine machine.StateMachine, callerRole machine.Role, options ...grpc.DialOption,
) (newClient func() *replica.Client) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	options = append(options, grpc.WithTransportCredentials(insecure.NewCredentials()))
	connection, err := grpc.NewClient(listener.Addr().String(), options...)
	require.NoError(t, err)
	members := []grpc.ClientConnInterface{connection}
	member, err := replica.Start(replica.Config{
		Group: name, MemberID: 1, Members: members, Directory: filepath.Join(t.TempDir(), "replica"),
		StateMachine: stateMachine,
		Permit:       replica.PermitGenesis,
		Identify: func(context.Context) (replica.Caller, error) {
			return replica.Caller{Role: callerRole}, nil
		},
	})
	require.NoError(t, err)
	server := grpc.NewServer(grpc.MaxRecvMsgSize(replica.MaxMessageBytes))
	member.Register(server)
	go server.Serve(listener) //nolint:errcheck // It fails only when the test stops it.
	t.Cleanup(func() {
		server.Stop()
		require.NoError(t, errors.Join(member.Stop(), connection.Close()))
	})
	return func() *replica.Client {
		client := replica.NewClient(replica.ClientConfig{Group: name, Members: members, SubmitTimeout: time.Minute})
		t.Cleanup(client.Close)
		return client
	}
}
