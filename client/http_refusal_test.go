package client_test

import (
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/require"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestRefusalByHTTPIsNotRetryable(t *testing.T) {
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	authorityPath := filepath.Join(t.TempDir(), "ca.pem")
	authority := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	require.NoError(t, os.WriteFile(authorityPath, authority, 0o600))
	for token, expectedCode := range map[string]pb.ErrorCode{
		"token": pb.ErrorCode_ERROR_CODE_INTERNAL, "token\n": pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED,
	} {
		api, err := client.New(client.Config{
			Addresses: []string{server.Listener.Addr().String()}, Token: token, CAFile: authorityPath, RetryTimeout: -1,
		})
		require.NoError(t, err)
		defer api.Close()
		_, err = api.Transfer(t.Context(), &pb.TransferRequest{})
		if client.GetError(err).GetCode() != expectedCode {
			t.Errorf("token=%q has error=%v, expected code=%s", token, err, expectedCode)
		}
	}
}
