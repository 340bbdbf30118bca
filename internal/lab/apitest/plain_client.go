package apitest

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/base/require"
)

// NewPlainRequest returns an operator's call of procedure, and a transport of HTTP/1.1 for it.
func (f *Fixture) NewPlainRequest(t *testing.T, procedure string, body io.Reader) (*http.Request, *http.Transport) {
	t.Helper()
	clientConfig, err := f.NewClientConfig()
	require.NoError(t, err)
	authority, err := os.ReadFile(clientConfig.CAFile)
	require.NoError(t, err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	url := "https://" + clientConfig.Addresses[0] + procedure
	request, err := http.NewRequestWithContext(NewTestContext(t), http.MethodPost, url, body)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+clientConfig.Token)
	return request, &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, ExpectContinueTimeout: time.Hour}
}

// PlainClient speaks HTTP/1.1 and gRPC without the SDK.
type PlainClient struct {
	Address, Token string
	TlsConfig      *tls.Config
}

func (c PlainClient) SendRequest(
	t *testing.T, method, path, contentType, body string,
) (statusCode int, header http.Header, content []byte) {
	t.Helper()
	request, err := http.NewRequestWithContext(NewTestContext(t), method, "https://"+c.Address+path,
		strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Content-Type", contentType)
	request.Header.Set("Authorization", "Bearer "+c.Token)
	response, err := (&http.Transport{TLSClientConfig: c.TlsConfig, DisableKeepAlives: true}).RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	if contentType == "application/connect+json" {
		// The stream is endless, so only its first message is read.
		var prefix [5]byte
		require.NoError(t, GetError(io.ReadFull(response.Body, prefix[:])))
		content, err = io.ReadAll(io.LimitReader(response.Body, int64(binary.BigEndian.Uint32(prefix[1:]))))
	} else {
		content, err = io.ReadAll(response.Body)
	}
	require.NoError(t, err)
	return response.StatusCode, response.Header, content
}

func (f *Fixture) NewPlainClient(t *testing.T) PlainClient {
	config, err := f.NewClientConfig()
	require.NoError(t, err)
	certificates, err := os.ReadFile(config.CAFile)
	require.NoError(t, err)
	c := PlainClient{
		Address: config.Addresses[0], Token: config.Token, TlsConfig: &tls.Config{RootCAs: x509.NewCertPool()},
	}
	c.TlsConfig.RootCAs.AppendCertsFromPEM(certificates)
	return c
}
