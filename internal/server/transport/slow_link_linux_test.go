package transport

import (
	"bytes"
	"io"
	"net"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/longtest"
)

// forwardSlowly serves one connection. After the handshake it reads 80 KB/s from the client, and forwards nothing for
// longer than a ping may take, like a link on which the ping is queued behind data.
func forwardSlowly(listener net.Listener, serverAddress string) error {
	const handshakeBytes, stepBytes, stepInterval = 64 << 10, 8 << 10, 100 * time.Millisecond
	client, err := listener.Accept()
	if err != nil {
		return err
	}
	defer client.Close()
	server, err := net.Dial("tcp", serverAddress)
	if err != nil {
		return err
	}
	defer server.Close()
	go func() { _, _ = io.Copy(client, server) }()
	_, err = io.CopyN(server, client, handshakeBytes)
	var queued bytes.Buffer
	for end := time.Now().Add(keepaliveInterval + keepaliveTimeout + 2*time.Second); err == nil && time.Now().Before(end); {
		time.Sleep(stepInterval)
		_, err = io.CopyN(&queued, client, stepBytes)
	}
	if err == nil {
		_, err = io.Copy(server, io.MultiReader(&queued, client))
	}
	return err
}

func TestTransferOutlastsAPingThatWaitsBehindIt(t *testing.T) {
	t.Parallel()
	longtest.SkipIfShort(t)
	f := startFixture(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	// An error of the proxy fails the call.
	go func() { _ = forwardSlowly(listener, f.cluster.Nodes[0].Address) }()
	member := f.createNetwork(f.authority, auth.Identity{NodeID: clientID})
	member.SetCluster(&config.Cluster{Nodes: []config.Node{{ID: serverID, Address: listener.Addr().String()}}})

	request := &pb.GetNodeStatusRequest{}
	request.ProtoReflect().SetUnknown(
		protowire.AppendBytes(protowire.AppendTag(nil, 100, protowire.BytesType), make([]byte, 3<<20)))
	_, err = pb.NewAdminServiceClient(member.GetConnection(serverID)).GetNodeStatus(t.Context(), request)
	require.NoError(t, err)
}
