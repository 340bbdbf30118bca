package tokens_test

import (
	"bytes"
	"crypto/rand"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"testing"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/cervanev1connect"
)

// postThroughResendingProxy posts a debt through a proxy that drops the reply, calls endToken, and sends the request again.
func postThroughResendingProxy(t *testing.T, f *apitest.Fixture, token string, endToken func()) error {
	gateway, post := f.NewPlainClient(t), apitest.NewPost(1, "alice", rand.Text(), "bob", 5).GetPost()
	forwarder := &httputil.ReverseProxy{
		Rewrite:   func(request *httputil.ProxyRequest) { request.SetURL(&url.URL{Scheme: "https", Host: gateway.Address}) },
		Transport: &http.Transport{TLSClientConfig: gateway.TlsConfig, ForceAttemptHTTP2: true, DisableKeepAlives: true},
	}
	proxy := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == cervanev1connect.ClearingServicePostObligationProcedure {
			body, err := io.ReadAll(request.Body)
			require.NoError(t, err)
			request.Body = io.NopCloser(bytes.NewReader(body))
			forwarder.ServeHTTP(httptest.NewRecorder(), request)
			key := &pb.GetObligationRequest{Ledger: 1, Debtor: "alice", Id: post.Id}
			require.NoError(t, apitest.GetError(f.Operator.GetObligation(t.Context(), key)))
			endToken()
			request.Body = io.NopCloser(bytes.NewReader(body))
		}
		forwarder.ServeHTTP(writer, request)
	}))
	proxy.EnableHTTP2 = true
	proxy.StartTLS()
	t.Cleanup(proxy.Close)
	caFile := filepath.Join(t.TempDir(), "ca.pem")
	require.NoError(t, os.WriteFile(caFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: proxy.Certificate().Raw}), 0o600))
	api := f.NewClient(t, func(config *client.Config) {
		config.Addresses, config.CAFile, config.RetryTimeout = []string{proxy.Listener.Addr().String()}, caFile, -1
	})
	return apitest.GetError(api.WithToken(token).PostObligation(t.Context(), post))
}

func TestProxysResendIsUncertainIfTheTokenHasEndedSinceTheFirstCopy(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, apitest.SingleProcessGroups...), apitest.NewTestContext(t)
	f.AddMembers(t, "alice", "bob")
	token := f.IssueParticipantToken("alice")
	apitest.ExpectError(t, postThroughResendingProxy(t, f, token, func() {
		require.NoError(t, apitest.GetError(f.Operator.RevokeToken(ctx, &pb.RevokeTokenRequest{Token: token})))
	}), apierror.Unavailable, "revoked")

	revoked := f.NewClientWithoutRetries(t).WithToken(token)
	clustertest.WaitUntil(t, func() error {
		_, err := revoked.PostObligation(ctx, apitest.NewPost(1, "alice", "later", "bob", 5).GetPost())
		if client.GetError(err).GetCode() != apierror.Unauthenticated {
			return fmt.Errorf("a call that begins after the revocation has error=%w, expected code=%s", err, apierror.Unauthenticated)
		}
		return nil
	})

	apitest.ExpectError(t, postThroughResendingProxy(t, f, f.IssueParticipantToken("alice"), func() {
		require.NoError(t, f.RotateCredentials(ctx, cluster.AuthorityKeep, true))
		clustertest.WaitUntil(t, func() error { return f.CheckCredentialsLoaded(ctx) })
	}), apierror.Unavailable, "signature")
}
