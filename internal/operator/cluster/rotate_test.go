package cluster_test

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/operator/recovery"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

var requireNoError = require.NoError

// setCertificateExpiry signs the certificate in each file that matches pattern
// again, with the cluster's authority and another end of validity.
func setCertificateExpiry(t *testing.T, directory, pattern string, expiry time.Time) {
	t.Helper()
	authorityPath := filepath.Join(directory, "credentials", "ca.key")
	authority, err := tls.LoadX509KeyPair(authorityPath, authorityPath)
	requireNoError(t, err)
	paths, err := filepath.Glob(filepath.Join(directory, pattern))
	requireNoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		requireNoError(t, err)
		block, privateKey := pem.Decode(content)
		certificate, err := x509.ParseCertificate(block.Bytes)
		requireNoError(t, err)
		certificate.NotAfter = expiry
		block.Bytes, err = x509.CreateCertificate(rand.Reader, certificate, authority.Leaf, certificate.PublicKey,
			authority.PrivateKey)
		requireNoError(t, err)
		requireNoError(t, os.WriteFile(path, append(pem.EncodeToMemory(block), privateKey...), 0o600))
	}
}

func setAuthorityExpiry(t *testing.T, directory string, expiry time.Time) {
	t.Helper()
	for _, pattern := range []string{"credentials/ca.key", "credentials/ca.pem", "nodes/*/credentials/ca.pem"} {
		setCertificateExpiry(t, directory, pattern, expiry)
	}
}

func TestExpiredAdminCertificateIsRenewed(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	clustertest.StartInDirectory(t, directory, archivedProfile...)
	setCertificateExpiry(t, directory, "credentials/identity.pem", time.Now().Add(-time.Minute))
	access, err := cluster.Open(directory)
	requireNoError(t, err)
	defer access.Close()
	_, err = recovery.CreateBackup(t.Context(), access, filepath.Join(t.TempDir(), "backup"), clustertest.WaitTimeout)
	requireNoError(t, err)
}

func TestRotationRecoversFromExpiry(t *testing.T) {
	t.Parallel()
	for _, isAuthorityExpired := range []bool{false, true} {
		t.Run(fmt.Sprint("authority expired=", isAuthorityExpired), func(t *testing.T) {
			directory, expiry := t.TempDir(), time.Now().Add(-time.Minute)
			started := clustertest.StartInDirectory(t, directory, minimalProfile...)
			api := started.NewOperatorClient()
			_, restart := started.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "gateway"})
			setCertificateExpiry(t, directory, "credentials/identity.pem", expiry)
			setCertificateExpiry(t, directory, "nodes/*/credentials/identity.pem", expiry)
			if isAuthorityExpired {
				setAuthorityExpiry(t, directory, expiry)
				_, err := cluster.Open(directory)
				requireErrorContaining(t, err, "cervane cluster rotate")
			}

			isReplaced, err := cluster.ReplaceExpiredAuthority(directory)
			if err != nil || isReplaced != isAuthorityExpired {
				t.Fatalf("ReplaceExpiredAuthority = %t, %v; expected %t", isReplaced, err, isAuthorityExpired)
			}
			access, err := cluster.Open(directory)
			requireNoError(t, err)
			defer access.Close()
			requireNoError(t, access.RotateCredentials(t.Context(), cluster.AuthorityKeep, false))
			restart()
			clustertest.WaitUntil(t, func() error { return access.CheckCredentialsLoaded(t.Context()) })
			// The client was created with the previous ca.pem.
			clustertest.WaitUntil(t, func() error {
				_, err := api.GetIdentity(t.Context(), &pb.GetIdentityRequest{})
				return err
			})
		})
	}
}

func readMetric(node config.Node, name string) (float64, error) {
	response, err := http.Get("http://" + node.MetricsAddress + "/metrics")
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	_, rest, _ := strings.Cut(string(body), "\n"+name+" ")
	text, _, _ := strings.Cut(rest, "\n")
	value, parseErr := strconv.ParseFloat(text, 64)
	return value, errors.Join(err, parseErr)
}

func TestExpiryMetricsCoverAuthority(t *testing.T) {
	t.Parallel()
	directory, expiry := t.TempDir(), time.Now().Add(48*time.Hour)
	started := clustertest.StartInDirectory(t, directory, minimalProfile...)
	setAuthorityExpiry(t, directory, expiry)
	for _, name := range []string{
		"cervane_certificate_expiry_timestamp_seconds", "cervane_authority_expiry_timestamp_seconds",
	} {
		clustertest.WaitUntil(t, func() error {
			if value, err := readMetric(started.Config.Nodes[0], name); value != float64(expiry.Unix()) {
				return errors.Join(fmt.Errorf("%s = %.0f, expected %d", name, value, expiry.Unix()), err)
			}
			return nil
		})
	}
}

func TestFailedReloadIsRetried(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	started := clustertest.StartInDirectory(t, directory, minimalProfile...)
	path := filepath.Join(directory, "nodes", firstLedgerID.String(), "credentials", "ca.pem")
	bundle, err := os.ReadFile(path)
	requireNoError(t, err)
	bundle = append(bundle, '\n')
	// Like a change of owner, the repair alters neither the size nor the modification time.
	replaceBundle := func(content []byte) {
		staging, modifiedAt := filepath.Join(directory, "staging"), time.Unix(1, 0)
		requireNoError(t, os.WriteFile(staging, content, 0o600))
		requireNoError(t, errors.Join(os.Chtimes(staging, modifiedAt, modifiedAt), os.Rename(staging, path)))
	}
	replaceBundle(make([]byte, len(bundle)))
	clustertest.WaitUntil(t, func() error {
		if log, err := os.ReadFile(started.GetLogPath(firstLedgerID)); !bytes.Contains(log, []byte("cannot reload")) {
			return errors.Join(errors.New("no reload has failed"), err)
		}
		return nil
	})
	replaceBundle(bundle)
	clustertest.WaitUntil(t, func() error { return started.CheckCredentialsLoaded(t.Context()) })
}

func TestTokenKeyRotationNeedsNoRestart(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, minimalProfile...)
	oldAPI := started.NewOperatorClient()
	stream, err := oldAPI.StreamLedgerEvents(t.Context(), &pb.StreamLedgerEventsRequest{Ledger: 1, FromTip: true})
	if err != nil || !stream.Receive() {
		t.Fatal(err, stream.Err())
	}
	defer stream.Close()

	requireNoError(t, started.RotateCredentials(t.Context(), cluster.AuthorityKeep, true))
	clustertest.WaitUntil(t, func() error { return started.CheckCredentialsLoaded(t.Context()) })
	_, err = oldAPI.GetIdentity(t.Context(), &pb.GetIdentityRequest{})
	if client.GetError(err).GetCode() != pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED {
		t.Fatalf("GetIdentity with a token of the previous key = %v, expected UNAUTHENTICATED", err)
	}
	for stream.Receive() {
	}
	if client.GetError(stream.Err()).GetCode() != pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED {
		t.Errorf("the stream with a token of the previous key ended with %v, expected UNAUTHENTICATED", stream.Err())
	}
	api := started.NewOperatorClient()
	issued, err := api.IssueToken(t.Context(),
		&pb.IssueTokenRequest{Role: pb.TokenRole_TOKEN_ROLE_OPERATOR, Subject: "second"})
	requireNoError(t, err)
	_, err = api.WithToken(issued.Token).GetIdentity(t.Context(), &pb.GetIdentityRequest{})
	requireNoError(t, err)
}

func TestClientFollowsReplacedAuthority(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, minimalProfile...)
	api := started.NewOperatorClient()
	for _, step := range []cluster.AuthorityStep{cluster.AuthorityAdd, cluster.AuthoritySwitch} {
		requireNoError(t, started.RotateCredentials(t.Context(), step, false))
		clustertest.WaitUntil(t, func() error { return started.CheckCredentialsLoaded(t.Context()) })
	}
	_, err := api.GetIdentity(t.Context(), &pb.GetIdentityRequest{})
	requireNoError(t, err)
}
