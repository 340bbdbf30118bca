package auth

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/server/config"
)

var enrolledNode = config.Node{ID: config.NodeID{Role: config.RoleLedger, Group: 1, Member: 1}}

func TestCertificateOfASignerWhoseClockIsAheadIsValid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, authorityErr := CreateAuthority(t.TempDir())
		request, requestErr := NewCertificateRequest()
		require.NoError(t, errors.Join(authorityErr, requestErr))
		trueTime := time.Now()
		time.Sleep(48 * time.Hour)
		der, err := authority.CertifyNode(enrolledNode, request.PublicKey)
		require.NoError(t, err)
		certificate, err := x509.ParseCertificate(der)
		require.NoError(t, err)
		if certificate.NotBefore.After(trueTime) {
			t.Errorf("not_before=%s, expected at most %s", certificate.NotBefore, trueTime)
		}
	})
}

// A signer of release 0.5.0 dates a certificate by its own clock.
func TestCertificateOutsideItsValidityIsNeitherStoredNorKept(t *testing.T) {
	authority, authorityErr := CreateAuthority(t.TempDir())
	request, requestErr := NewCertificateRequest()
	require.NoError(t, errors.Join(authorityErr, requestErr))
	for _, clockError := range []time.Duration{2 * time.Hour, -2 * CertificateLifetime} {
		directory, template := t.TempDir(), buildNodeTemplate(Identity{NodeID: enrolledNode.ID}, nil)
		template.NotBefore = time.Now().Add(clockError)
		template.NotAfter = template.NotBefore.Add(CertificateLifetime)
		der, err := x509.CreateCertificate(rand.Reader, template, authority.signer.Leaf, request.key.Public(), authority.signer.PrivateKey)
		require.NoError(t, err)
		if err := request.SaveIdentity(directory, der); err == nil {
			t.Errorf("clock_error=%s: SaveIdentity = nil, expected an error", clockError)
		}
		stored := tls.Certificate{PrivateKey: request.key, Leaf: &x509.Certificate{Raw: der}}
		require.NoError(t, writeKeyPair(filepath.Join(directory, identityFileName), stored))
		if _, isRenewalDue, err := InspectIdentity(directory); !isRenewalDue || err != nil {
			t.Errorf("clock_error=%s: is_renewal_due=%t and err=%v, expected true and nil", clockError, isRenewalDue, err)
		}
	}
}
