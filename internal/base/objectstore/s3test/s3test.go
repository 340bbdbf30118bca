// Package s3test gives a test a real S3-compatible server, SeaweedFS, that listens on loopback only.
package s3test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/cervane/cervane/internal/base/objectstore"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/base/wait"
)

const (
	// executableVariable names the environment variable with the path of SeaweedFS's program "weed".
	executableVariable = "CERVANE_SEAWEEDFS"
	startTimeout       = 2 * time.Minute

	accessKeyID, secretAccessKey = "test-access-key", "test-secret-key"
	bucket                       = "backups"
	identities                   = `{"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
		"credentials": [{"accessKey": "` + accessKeyID + `", "secretKey": "` + secretAccessKey + `"}]}]}`
)

// StartServer returns a location in an empty bucket. It skips the test unless CERVANE_SEAWEEDFS is set.
func StartServer(t testing.TB) objectstore.Location {
	t.Helper()
	executable := os.Getenv(executableVariable)
	if executable == "" || testing.Short() {
		t.Skipf("runs only with %s, and without -short", executableVariable)
	}
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "s3.json"), []byte(identities), 0o600))
	// On an address of its own, no other test's socket takes a port between its selection and the server's start.
	host := fmt.Sprintf("127.254.%d.%d", rand.IntN(256), 1+rand.IntN(254))
	arguments := []string{
		"server", "-dir=.", "-ip=" + host, "-ip.bind=" + host, "-master.telemetry=false", "-master.volumeSizeLimitMB=64",
		"-volume.max=64", "-s3", "-s3.config=s3.json", "-s3.port.iceberg=0", "-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock",
	}
	var listeners []net.Listener
	for _, flag := range strings.Fields("s3.port s3.port.grpc master.port master.port.grpc volume.port volume.port.grpc filer.port filer.port.grpc") {
		listener, err := net.Listen("tcp", host+":0")
		require.NoError(t, err)
		listeners, arguments = append(listeners, listener), append(arguments, fmt.Sprintf("-%s=%d", flag, listener.Addr().(*net.TCPAddr).Port))
	}
	for _, listener := range listeners {
		require.NoError(t, listener.Close())
	}
	var output strings.Builder
	server := exec.CommandContext(t.Context(), executable, arguments...)
	server.Dir, server.Env, server.Stdout, server.Stderr = directory, []string{"HOME=" + directory}, &output, &output
	require.NoError(t, server.Start())
	t.Cleanup(func() {
		if err := server.Wait(); t.Failed() {
			t.Logf("SeaweedFS has ended (%v):\n%s", err, &output)
		}
	})
	endpoint := listeners[0].Addr().String()
	require.NoError(t, createBucket(t.Context(), endpoint))
	return objectstore.Location{
		Address: fmt.Sprintf("s3:http://%s/%s/cervane", endpoint, bucket), AccessKeyID: accessKeyID, SecretAccessKey: secretAccessKey,
	}
}

// createBucket returns once the server stores objects in the bucket.
func createBucket(ctx context.Context, endpoint string) error {
	client, err := minio.New(endpoint, &minio.Options{Creds: credentials.NewStaticV4(accessKeyID, secretAccessKey, ""), MaxRetries: 1})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for {
		// The write fails unless this or an earlier attempt has created the bucket.
		_ = client.MakeBucket(ctx, bucket, minio.MakeBucketOptions{})
		_, err = client.PutObject(ctx, bucket, "probe", strings.NewReader("probe"), 5, minio.PutObjectOptions{})
		if err == nil || !wait.SleepUnlessDone(ctx, 200*time.Millisecond) {
			return err
		}
	}
}
