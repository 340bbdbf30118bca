package machines

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
)

// Both ends of MachineService are identified by a pinned public key, and not by a chain of certificates. The service
// therefore still works when the nodes' certificates or their authority have expired, and can replace them.

// The server name of a connection selects the key with which the machine answers.
const (
	MachineServerName = "machine.cervane.internal"
	JoinServerName    = "join.cervane.internal"
)

// KeepaliveInterval is the silence after which either end of a connection sends a ping.
const KeepaliveInterval = 10 * time.Second

// DigestPublicKey returns the value that pins the key of certificate.
func DigestPublicKey(certificate *x509.Certificate) []byte {
	digest := sha256.Sum256(certificate.RawSubjectPublicKeyInfo)
	return digest[:]
}

// NewKeyCertificate wraps the Ed25519 key with the given seed for TLS.
func NewKeyCertificate(seed []byte) (tls.Certificate, error) {
	if len(seed) != ed25519.SeedSize {
		return tls.Certificate{}, fmt.Errorf("the key has %d bytes, expected %d", len(seed), ed25519.SeedSize)
	}
	key, template := ed25519.NewKeyFromSeed(seed), &x509.Certificate{}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}, err
}

// HasPublicKey reports whether certificate is for the Ed25519 key publicKey.
func HasPublicKey(certificate *x509.Certificate, publicKey []byte) bool {
	return ed25519.PublicKey(publicKey).Equal(certificate.PublicKey)
}

// Endpoint is a machine with the key that it must prove.
type Endpoint struct{ Address, ServerName, PublicKey string }

// GetEndpoint returns the endpoint of a host that has joined.
func (s *State) GetEndpoint(host string) Endpoint {
	return Endpoint{s.GetMachineAddress(host), MachineServerName, string(s.Machines[host].GetPublicKey())}
}

func (s *State) getJoinEndpoint(host string) Endpoint {
	return Endpoint{s.GetMachineAddress(host), JoinServerName, string(s.Machines[host].GetJoinKey())}
}

// NewTLSConfig presents the first of the certificates that the machine asks for, or else the first one.
func (e Endpoint) NewTLSConfig(listCertificates func() ([]tls.Certificate, error)) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, ServerName: e.ServerName, NextProtos: []string{"h2"},
		// VerifyConnection pins the key instead.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if !HasPublicKey(state.PeerCertificates[0], []byte(e.PublicKey)) {
				return fmt.Errorf("the machine at %s has another key or join token than the cluster state expects", e.Address)
			}
			return nil
		},
		GetClientCertificate: func(request *tls.CertificateRequestInfo) (*tls.Certificate, error) {
			certificates, err := listCertificates()
			if err != nil {
				return nil, err
			}
			for _, certificate := range certificates {
				if request.SupportsCertificate(&certificate) == nil {
					return &certificate, nil
				}
			}
			return &certificates[0], nil
		},
	}
}

// Dial connects on first use.
func (e Endpoint) Dial(listCertificates func() ([]tls.Certificate, error)) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///"+e.Address, grpc.WithNoProxy(),
		grpc.WithTransportCredentials(credentials.NewTLS(e.NewTLSConfig(listCertificates))),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: KeepaliveInterval}))
}
