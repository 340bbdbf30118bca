package gateway_test

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"os"
	"testing"

	"golang.org/x/net/http2"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
)

// A frame of 16 KiB arrives within the SDK's liveness timeout on any link above 0.1 Mbit/s.
func TestGatewayAcceptsOnlySmallFrames(t *testing.T) {
	config, err := clustertest.Start(t, "ledger_count=1", "replica_count=1", "finder_count=0").NewClientConfig()
	require.NoError(t, err)
	certificates, err := os.ReadFile(config.CAFile)
	require.NoError(t, err)
	authorities := x509.NewCertPool()
	authorities.AppendCertsFromPEM(certificates)
	connection, err := tls.Dial("tcp", config.Addresses[0],
		&tls.Config{RootCAs: authorities, NextProtos: []string{"h2"}})
	require.NoError(t, err)
	defer connection.Close()
	_, err = io.WriteString(connection, http2.ClientPreface)
	require.NoError(t, err)
	frame, err := http2.NewFramer(connection, connection).ReadFrame()
	require.NoError(t, err)
	if size, _ := frame.(*http2.SettingsFrame).Value(http2.SettingMaxFrameSize); size != 16<<10 {
		t.Errorf("max_frame_size=%d, expected %d", size, 16<<10)
	}
}
