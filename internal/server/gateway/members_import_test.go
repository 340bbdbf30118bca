package gateway

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"strings"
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
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// startRegistryGroup runs a registry in a group of one member.
func startRegistryGroup(t *testing.T, options ...grpc.DialOption) *groupclient.Group {
	host := registry.NewHost(ledger.New(ledger.Config{ID: 1, LedgerCount: 1}))
	return &groupclient.NewShard(0, startSingleMemberGroup(t, "registry", host, options...)).Group
}

// startSingleMemberGroup returns a client of stateMachine, whose connection has options.
func startSingleMemberGroup(
	t *testing.T, name string, stateMachine machine.StateMachine, options ...grpc.DialOption,
) *replica.Client {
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
			return replica.Caller{Role: machine.RoleGateway}, nil
		},
	})
	require.NoError(t, err)
	server := grpc.NewServer(grpc.MaxRecvMsgSize(replica.MaxMessageBytes))
	member.Register(server)
	go server.Serve(listener) //nolint:errcheck // It fails only when the test stops it.
	client := replica.NewClient(replica.ClientConfig{Group: name, Members: members, SubmitTimeout: time.Minute})
	t.Cleanup(func() {
		client.Close()
		server.Stop()
		require.NoError(t, errors.Join(member.Stop(), connection.Close()))
	})
	return client
}

func TestImportOfNamesAboveTheCommandLimitFinishes(t *testing.T) {
	directory := &memberDirectory{host: startRegistryGroup(t)}
	var names []string
	for byteCount := 0; byteCount <= replica.MaxPayloadBytes; {
		// NFKD expands U+FDFA from 3 bytes to 33.
		names = append(names, fmt.Sprint(len(names), strings.Repeat("\ufdfa", 40)))
		byteCount += newMemberName(names[len(names)-1]).SizeVT()
	}
	if err := directory.importNames(t.Context(), new(memberCache), names); err != nil {
		t.Fatal(err)
	}
	lookup := &pb.RegistryQuery_MembersFromIndex{MembersFromIndex: uint32(len(names))}
	result, err := directory.executeQuery(t.Context(), &pb.RegistryQuery{Kind: lookup})
	if err != nil || int(result.MemberCount) != len(names) {
		t.Errorf("member_count=%d and error=%v, expected %d and none", result.GetMemberCount(), err, len(names))
	}
}
