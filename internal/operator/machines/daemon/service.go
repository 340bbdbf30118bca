package daemon

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/base/atomicfile"
	"github.com/cervane/cervane/internal/operator/machines"
	"github.com/cervane/cervane/internal/server/auth"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const headerTimeout = 5 * time.Second

var errServiceFailed = errors.New("a service of the machine has failed")

func (d *daemon) startServices(fail context.CancelCauseFunc) (stop func(), err error) {
	var listeners []net.Listener
	for portOffset := range machines.PortCount {
		listener, err := net.Listen("tcp", d.getListenAddress(portOffset))
		if err != nil {
			for _, opened := range listeners {
				_ = opened.Close()
			}
			return nil, fmt.Errorf("%w; if host=%s is not an address of this machine, join with --bind-host 0.0.0.0", err, d.file.Host)
		}
		listeners = append(listeners, listener)
	}
	server := grpc.NewServer(
		grpc.Creds(credentials.NewTLS(&tls.Config{MinVersion: tls.VersionTLS13, GetConfigForClient: d.newTLSConfig})),
		grpc.ConnectionTimeout(headerTimeout), grpc.WaitForHandlers(true),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: 2 * machines.KeepaliveInterval}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: machines.KeepaliveInterval / 2}),
		grpc.UnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
			if err := d.authorize(ctx); err != nil {
				return nil, err
			}
			return handle(ctx, request)
		}))
	pb.RegisterMachineServiceServer(server, d)
	monitoring := &http.Server{Handler: d.newMonitoringHandler(), ReadHeaderTimeout: headerTimeout}
	for index, serve := range []func(net.Listener) error{server.Serve, monitoring.Serve} {
		d.tasks.Go(func() { fail(errors.Join(errServiceFailed, serve(listeners[index]))) })
	}
	return func() {
		server.Stop()
		_ = monitoring.Close()
	}, nil
}

// newTLSConfig accepts any client's key, because each call is authorized against the state of its time.
func (d *daemon) newTLSConfig(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	key := d.key
	if hello.ServerName == machines.JoinServerName {
		var err error
		if key, err = machines.NewKeyCertificate(d.token.Load().GetJoinSeed()); err != nil {
			return nil, err
		}
	}
	authorities := x509.NewCertPool()
	if state := d.GetState(); state != nil {
		authorities.AppendCertsFromPEM(state.Authorities)
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13, NextProtos: []string{"h2"}, Certificates: []tls.Certificate{key},
		ClientAuth: tls.RequireAnyClientCert, ClientCAs: authorities, SessionTicketsDisabled: true,
	}, nil
}

func getCallerCertificate(ctx context.Context) *x509.Certificate {
	caller, _ := peer.FromContext(ctx)
	return caller.AuthInfo.(credentials.TLSInfo).State.PeerCertificates[0]
}

// authorize accepts a caller that has proven the key of an authority in the state, or of the one in the join token.
func (d *daemon) authorize(ctx context.Context) error {
	digest := machines.DigestPublicKey(getCallerCertificate(ctx))
	var authorities []*x509.Certificate
	if state := d.GetState(); state != nil {
		// An invalid bundle authorizes nobody.
		authorities, _ = auth.ParseAuthorities(state.Authorities)
	}
	isCaller := func(authority *x509.Certificate) bool {
		return slices.Equal(machines.DigestPublicKey(authority), digest)
	}
	if slices.ContainsFunc(authorities, isCaller) || slices.Equal(d.token.Load().GetAuthorityDigest(), digest) {
		return nil
	}
	return status.Errorf(codes.PermissionDenied, "machine %s does not trust the caller's authority", d.file.Host)
}

// GetMachineStatus implements MachineService.
func (d *daemon) GetMachineStatus(_ context.Context, request *pb.GetMachineStatusRequest) (*pb.MachineStatus, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	machineStatus := d.buildStatusLocked()
	if state := d.GetState(); state != nil && state.GetChangeID() != request.KnownChangeId {
		machineStatus.State = state.ClusterState
	}
	return machineStatus, nil
}

// InstallFiles implements MachineService.
func (d *daemon) InstallFiles(_ context.Context, request *pb.InstallFilesRequest) (*pb.MachineStatus, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	previous, wasStarting := d.GetState(), !d.mayStartNodes
	if request.State != nil {
		if err := d.receiveStateLocked(request.State); err != nil {
			return nil, err
		}
	}
	state := d.GetState()
	if state == nil {
		return nil, status.Errorf(codes.FailedPrecondition, "machine %s has not joined", d.file.Host)
	}
	d.mayStartNodes = true
	for name, content := range request.Secrets {
		if slices.Contains(d.missingSecrets, name) && state.IsSecretCurrent(name, content) {
			if err := atomicfile.Write(filepath.Join(d.getCredentialsDirectory(), name), content); err != nil {
				return nil, err
			}
		}
	}
	// A node that loads its new certificate must already have its new secrets.
	if wasStarting || state != previous || len(request.Secrets) > 0 {
		d.reconcileLocked()
	}
	// The signer's state has determined the content of each certificate.
	if len(request.Certificates) > 0 && request.ChangeId == state.GetChangeID() {
		if err := d.saveCertificates(state, request.Certificates); err != nil {
			return nil, err
		}
		d.reconcileLocked()
	}
	if len(request.IntactGroups) > 0 && request.ChangeId == state.GetChangeID() && d.isMember(state) && d.ctx.Err() == nil {
		d.deleteExpiredDataLocked(state, request.IntactGroups)
	}
	d.observeReport(request.Report)
	return d.buildStatusLocked(), nil
}

func (d *daemon) receiveStateLocked(stored *pb.ClusterState) error {
	state, err := machines.ParseState(stored)
	if err == nil {
		err = d.saveStateLocked(state)
	}
	if err != nil {
		return status.Errorf(codes.FailedPrecondition, "machine %s: %v", d.file.Host, err)
	}
	return d.dropUsedToken(state)
}

// VoteOnState implements MachineService. The vote is durable before the reply.
func (d *daemon) VoteOnState(_ context.Context, request *pb.VoteOnStateRequest) (*pb.VoteOnStateResponse, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	previous := d.GetState()
	if err := d.receiveStateLocked(request.BaseState); err != nil {
		return nil, err
	}
	state := d.GetState()
	if state != previous {
		d.reconcileLocked()
	}
	if state.GetChangeID() != (&machines.State{ClusterState: request.BaseState}).GetChangeID() {
		// The successor of the base is decided, and the caller learns it from the status.
		return &pb.VoteOnStateResponse{}, nil
	}
	vote := &pb.StoredVote{BaseChangeId: state.GetChangeID()}
	if d.vote.BaseChangeId == vote.BaseChangeId {
		vote = proto.CloneOf(d.vote)
	}
	if request.Ballot >= vote.PromisedBallot {
		if vote.PromisedBallot = request.Ballot; request.ProposedState != nil {
			vote.AcceptedBallot, vote.AcceptedState = request.Ballot, request.ProposedState
		}
		if err := d.writeWithReserve(voteFileName, vote); err != nil {
			return nil, err
		}
		d.vote = vote
	}
	return &pb.VoteOnStateResponse{Vote: vote}, nil
}

// ProbeMachine implements MachineService. A handshake, unlike a TCP connection, needs the other daemon to run.
func (d *daemon) ProbeMachine(ctx context.Context, request *pb.ProbeMachineRequest) (*pb.ProbeMachineResponse, error) {
	state := d.GetState()
	if state == nil || !state.HasJoined(request.Host) {
		return &pb.ProbeMachineResponse{}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, machines.StatusTimeout)
	defer cancel()
	endpoint := state.GetEndpoint(request.Host)
	dialer := tls.Dialer{Config: endpoint.NewTLSConfig(func() ([]tls.Certificate, error) { return []tls.Certificate{d.key}, nil })}
	connection, err := dialer.DialContext(ctx, "tcp", endpoint.Address)
	if err == nil {
		_ = connection.Close()
	}
	return &pb.ProbeMachineResponse{IsReachable: err == nil}, nil
}
