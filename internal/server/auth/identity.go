// Package auth authenticates nodes to each other with mutual TLS, and clients
// to gateways with signed bearer tokens.
package auth

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/cervane/cervane/internal/server/config"
)

const identityScheme = "cervane"

// Identity is what a certificate proves about its holder: the role, group and
// member, in the URI name "cervane://ledger-7-2/GENERATION".
type Identity struct {
	config.NodeID
	Generation uint32
}

// AdminID is the identity of the operator's tooling.
var AdminID = config.NodeID{Role: config.RoleAdmin, Member: 1}

// GetPeerIdentity returns the verified identity of the caller of a gRPC method.
func GetPeerIdentity(ctx context.Context) (Identity, error) {
	caller, found := peer.FromContext(ctx)
	if !found {
		return Identity{}, errors.New("the context has no gRPC peer")
	}
	info, isTLS := caller.AuthInfo.(credentials.TLSInfo)
	if !isTLS {
		return Identity{}, errors.New("the gRPC peer does not use TLS")
	}
	return GetConnectionIdentity(info.State)
}

// RequireRole returns a gRPC error unless the caller has one of roles.
func RequireRole(ctx context.Context, roles ...config.Role) error {
	caller, err := GetPeerIdentity(ctx)
	if err != nil {
		return status.Error(codes.Unauthenticated, err.Error())
	}
	if !slices.Contains(roles, caller.Role) {
		return status.Errorf(codes.PermissionDenied, "caller %s has role %s, expected one of %v",
			caller, caller.Role, roles)
	}
	return nil
}

// GetConnectionIdentity returns the verified identity of the other end of a TLS connection.
func GetConnectionIdentity(state tls.ConnectionState) (Identity, error) {
	if len(state.VerifiedChains) == 0 {
		return Identity{}, errors.New("the peer has no verified certificate")
	}
	return parseIdentity(state.VerifiedChains[0][0])
}

func (i Identity) buildURI() *url.URL {
	return &url.URL{Scheme: identityScheme, Host: i.String(), Path: fmt.Sprintf("/%d", i.Generation)}
}

func parseIdentity(certificate *x509.Certificate) (Identity, error) {
	if len(certificate.URIs) != 1 || certificate.URIs[0].Scheme != identityScheme {
		return Identity{}, fmt.Errorf("certificate %q: expected one %s:// URI name",
			certificate.Subject, identityScheme)
	}
	uri := certificate.URIs[0]
	id, idErr := config.ParseNodeID(uri.Host)
	generation, generationErr := strconv.ParseUint(strings.TrimPrefix(uri.Path, "/"), 10, 32)
	if err := errors.Join(idErr, generationErr); err != nil {
		return Identity{}, fmt.Errorf("certificate URI %q: %w", uri, err)
	}
	return Identity{NodeID: id, Generation: uint32(generation)}, nil
}

// getServerName returns the DNS name under which peers verify a node. It does
// not depend on the node's address, which may change.
func getServerName(id config.NodeID) string {
	return id.String() + ".cervane.internal"
}
