package sdk_test

import (
	"bufio"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/api/contract"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/server/gateway/httpio"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/cervanev1connect"
)

const proxiedHost = "gateway.invalid"

// startDriverFunc starts one SDK's client, and returns the function that runs a command with it. The commands are
// "post [COUNT]", "batch", "remove", "follow", which returns the next event's ID, and in Python "fork".
type startDriverFunc func(t *testing.T, addresses []string, caFile string) (runCommand func(string) string)

func (e example) startDriver(t *testing.T, addresses []string, caFile string) func(string) string {
	e.command = e.driverCommand
	process := e.buildCommand(t, addresses, caFile, "first")
	input, inputError := process.StdinPipe()
	pipe, outputError := process.StdoutPipe()
	require.NoError(t, errors.Join(inputError, outputError, process.Start()))
	t.Cleanup(func() { _, _, _ = input.Close(), process.Process.Kill(), process.Wait() })
	output := bufio.NewReader(pipe)
	return func(command string) string {
		fmt.Fprintln(input, command)
		line, err := output.ReadString('\n')
		require.NoError(t, err)
		return line
	}
}

func startGoDriver(t *testing.T, addresses []string, caFile string) func(string) string {
	api, err := client.New(client.Config{Addresses: addresses, CAFile: caFile, Token: "first", RetryTimeout: time.Minute})
	require.NoError(t, err)
	t.Cleanup(api.Close)
	ctx := apitest.NewTestContext(t)
	go func() { _ = api.KeepTokenRenewed(ctx, nil) }()
	return func(command string) string {
		answer, err := runGoCommand(ctx, api, command)
		if err != nil {
			return fmt.Sprintf("%v is_verdict=%t", err, client.IsVerdict(client.GetError(err)))
		}
		return answer
	}
}

func runGoCommand(ctx context.Context, api *client.Client, command string) (answer string, _ error) {
	switch command {
	case "post":
		return "OK", apitest.GetError(api.PostObligations(ctx, &pb.PostObligationsRequest{Obligations: []*pb.PostObligationRequest{{}}}))
	case "remove":
		return "OK", apitest.GetError(api.RemoveMember(ctx, &pb.RemoveMemberRequest{}))
	case "batch":
		response, err := api.WriteBatch(ctx, &pb.WriteBatchRequest{Writes: []*pb.Write{{}}})
		for _, result := range response.GetResults() {
			if answer = fmt.Sprint("resent=", result.Resent); result.Error != nil {
				answer = result.Error.Code.String()
			}
		}
		return answer, err
	}
	err := api.FollowFlatEvents(ctx, &pb.StreamParticipantEventsRequest{}, func(batch *pb.FlatEventBatch) error {
		for _, event := range batch.Events {
			answer = event.Id
			return io.EOF
		}
		return nil
	})
	if answer != "" {
		return answer, nil
	}
	return "", err
}

// mockGateway serves every protocol. Its functions are set before its first call.
type mockGateway struct {
	cervanev1connect.UnimplementedClearingServiceHandler
	// intercept reports whether it has answered the request.
	intercept func(http.ResponseWriter, *http.Request) bool
	// write answers a batch of writes or posts, whose IDs it gets. Without it, each one succeeds.
	write  func(ids []string) (*pb.WriteBatchResponse, error)
	renew  func() *pb.IssueTokenResponse
	stream func(context.Context, *pb.StreamParticipantEventsRequest, *connect.ServerStream[pb.FlatEventBatch]) error

	caFile      string
	certificate atomic.Pointer[tls.Certificate]
	servers     []*httptest.Server
}

func (g *mockGateway) PostObligations(_ context.Context, request *pb.PostObligationsRequest) (*pb.WriteBatchResponse, error) {
	var ids []string
	response := &pb.WriteBatchResponse{}
	for _, post := range request.Obligations {
		ids, response.Results = append(ids, post.Id), append(response.Results, &pb.WriteResult{})
	}
	if g.write == nil {
		return response, nil
	}
	if scripted, err := g.write(ids); scripted != nil || err != nil {
		return scripted, err
	}
	return response, nil
}

func (g *mockGateway) WriteBatch(context.Context, *pb.WriteBatchRequest) (*pb.WriteBatchResponse, error) {
	return g.write(nil)
}

func (*mockGateway) RemoveMember(context.Context, *pb.RemoveMemberRequest) (*pb.RemoveMemberResponse, error) {
	return &pb.RemoveMemberResponse{}, nil
}

func (*mockGateway) GetNetwork(context.Context, *pb.GetNetworkRequest) (*pb.Network, error) {
	return &pb.Network{Ledgers: []*pb.LedgerDescription{{Ledger: 1}, {Ledger: 2}}}, nil
}

func (g *mockGateway) RenewToken(context.Context, *pb.RenewTokenRequest) (*pb.IssueTokenResponse, error) {
	if g.renew == nil {
		return &pb.IssueTokenResponse{Token: "first", Identity: &pb.Identity{}}, nil
	}
	return g.renew(), nil
}

func (g *mockGateway) StreamFlatEvents(
	ctx context.Context, request *pb.StreamParticipantEventsRequest, stream *connect.ServerStream[pb.FlatEventBatch],
) error {
	return g.stream(ctx, request, stream)
}

func newRejection(code pb.ErrorCode, message string) error {
	return contract.EncodeError(pb.NewError(code, "%s", message))
}

// replaceAuthority gives later connections a certificate of a new authority, and writes that to caFile.
func (g *mockGateway) replaceAuthority(t *testing.T) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: rand.Text()}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, IsCA: true, BasicConstraintsValid: true,
		DNSNames:  []string{proxiedHost},
		KeyUsage:  x509.KeyUsageCertSign | x509.KeyUsageDigitalSignature,
		NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(time.Hour),
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(g.caFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}), 0o600))
	g.certificate.Store(&tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key})
}

// startServers returns the addresses of serverCount gateways that share g.
func (g *mockGateway) startServers(t *testing.T, serverCount int) (addresses []string) {
	g.caFile = filepath.Join(t.TempDir(), "ca.pem")
	g.replaceAuthority(t)
	_, service := cervanev1connect.NewClearingServiceHandler(g, httpio.WithCodecs())
	for range serverCount {
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if (g.intercept == nil || !g.intercept(writer, request)) && request.URL.Path != contract.ProbePath {
				service.ServeHTTP(writer, request)
			}
		}))
		server.EnableHTTP2, server.Config.ErrorLog = true, log.New(io.Discard, "", 0)
		server.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			// A resumed session would skip the verification of a new certificate.
			return &tls.Config{
				Certificates: []tls.Certificate{*g.certificate.Load()}, NextProtos: []string{"h2", "http/1.1"}, SessionTicketsDisabled: true,
			}, nil
		}}
		server.StartTLS()
		t.Cleanup(func() { server.CloseClientConnections(); server.Close() })
		g.servers, addresses = append(g.servers, server), append(addresses, server.Listener.Addr().String())
	}
	return addresses
}

// startClient starts serverCount gateways and their client. Its function requires that a command's answer has each text.
func (g *mockGateway) startClient(t *testing.T, start startDriverFunc, serverCount int) func(command string, texts ...string) {
	addresses := g.startServers(t, serverCount)
	runCommand := start(t, addresses, g.caFile)
	return func(command string, texts ...string) {
		t.Helper()
		answer := runCommand(command)
		for _, text := range texts {
			if !strings.Contains(answer, text) {
				t.Errorf("command=%q has answer=%q, expected it to contain %q", command, answer, text)
			}
		}
	}
}
