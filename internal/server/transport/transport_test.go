package transport

import (
	"context"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

var (
	serverID = config.NodeID{Role: config.RoleLedger, Group: 1, Member: 1}
	clientID = config.NodeID{Role: config.RoleLedger, Group: 1, Member: 2}
	// absentID is listed at the server's address.
	absentID = config.NodeID{Role: config.RoleLedger, Group: 1, Member: 3}
)

// identityServer answers with the name of its caller.
type identityServer struct {
	pb.UnimplementedAdminServiceServer
}

func (identityServer) GetNodeStatus(ctx context.Context, _ *pb.GetNodeStatusRequest) (*pb.NodeStatus, error) {
	caller, err := auth.GetPeerIdentity(ctx)
	// The version is large enough to take the codec's pooled path.
	return &pb.NodeStatus{Name: caller.String(), Version: strings.Repeat("v", 5<<20)}, err
}

type fixture struct {
	stopServer func()
	t          *testing.T
	authority  *auth.Authority
	cluster    *config.Cluster
	server     *Network
}

func createAuthority(t *testing.T) *auth.Authority {
	t.Helper()
	authority, err := auth.CreateAuthority(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	return authority
}

func startFixture(t *testing.T) *fixture {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	address := listener.Addr().String()
	f := &fixture{t: t, authority: createAuthority(t), cluster: &config.Cluster{
		Nodes: []config.Node{{ID: serverID, Address: address}, {ID: clientID}, {ID: absentID, Address: address}},
	}}
	f.server = f.createNetwork(f.authority, auth.Identity{NodeID: serverID})
	server := f.server.NewServer()
	pb.RegisterAdminServiceServer(server, identityServer{})
	go func() { _ = server.Serve(listener) }()
	f.stopServer = server.Stop
	t.Cleanup(server.Stop)
	return f
}

func (f *fixture) createNetwork(authority *auth.Authority, identity auth.Identity) *Network {
	f.t.Helper()
	directory := f.t.TempDir()
	if err := authority.IssueCredentials(directory, identity, nil); err != nil {
		f.t.Fatal(err)
	}
	credentials, err := auth.LoadCredentials(directory)
	if err != nil {
		f.t.Fatal(err)
	}
	network := NewNetwork(f.cluster, credentials, nil)
	f.t.Cleanup(network.Close)
	return network
}

func (f *fixture) callPeer(network *Network, peer config.NodeID) (callerName string, err error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
	defer cancel()
	status, err := pb.NewAdminServiceClient(network.GetConnection(peer)).GetNodeStatus(ctx, &pb.GetNodeStatusRequest{})
	return status.GetName(), err
}

func TestBothEndsVerifyEachOther(t *testing.T) {
	f := startFixture(t)
	member := f.createNetwork(f.authority, auth.Identity{NodeID: clientID})
	if name, err := f.callPeer(member, serverID); name != clientID.String() || err != nil {
		t.Errorf("call by a member = %q, %v; expected %q", name, err, clientID)
	}
	if _, err := f.callPeer(member, absentID); err == nil ||
		!strings.Contains(err.Error(), "certificate is valid for") {
		t.Errorf("call to a node at whose address another answers = %v, expected a certificate error", err)
	}
	for name, network := range map[string]*Network{
		"another cluster": f.createNetwork(createAuthority(t), auth.Identity{NodeID: clientID}),
		"an unlisted node": f.createNetwork(f.authority,
			auth.Identity{NodeID: config.NodeID{Role: config.RoleFinder, Member: 1}}),
		"another generation": f.createNetwork(f.authority, auth.Identity{NodeID: clientID, Generation: 1}),
	} {
		if _, err := f.callPeer(network, serverID); err == nil {
			t.Errorf("call by %s succeeded, expected an error", name)
		}
	}
}

func TestReplacementDisconnectsPredecessor(t *testing.T) {
	f := startFixture(t)
	predecessor := f.createNetwork(f.authority, auth.Identity{NodeID: clientID})
	if _, err := f.callPeer(predecessor, serverID); err != nil {
		t.Fatal(err)
	}
	replaced := &config.Cluster{Nodes: slices.Clone(f.cluster.Nodes)}
	replaced.Nodes[1].Generation = 1
	f.server.SetCluster(replaced)
	f.server.CloseRetiredConnections()

	if _, err := f.callPeer(predecessor, serverID); err == nil {
		t.Error("call by the predecessor succeeded, expected an error")
	}
	if _, err := f.callPeer(f.createNetwork(f.authority, auth.Identity{NodeID: clientID, Generation: 1}),
		serverID); err != nil {
		t.Errorf("call by the successor = %v, expected nil", err)
	}
}
