package objectstore_test

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/cervane/cervane/internal/base/objectstore"
	"github.com/cervane/cervane/internal/base/objectstore/s3test"
	"github.com/cervane/cervane/internal/base/require"
)

func checkStore(t *testing.T, location objectstore.Location) {
	store, err := objectstore.Open(location)
	require.NoError(t, err)
	requireNames := func(expected ...string) {
		t.Helper()
		if names, err := store.ListObjects(t.Context(), "data"); err != nil || !slices.Equal(names, expected) {
			t.Fatalf("ListObjects = %q, %v; expected %q", names, err, expected)
		}
	}
	requireNames()
	content := bytes.Repeat([]byte("content"), 3<<20)
	for _, name := range []string{"data/b/2", "data/a/1", "database"} {
		require.NoError(t, store.PutObject(t.Context(), name, content))
	}
	requireNames("data/a/1", "data/b/2")
	if actual, err := store.GetObject(t.Context(), "data/a/1"); err != nil || !bytes.Equal(actual, content) {
		t.Errorf("GetObject returned %d bytes and error=%v, expected the %d stored bytes", len(actual), err, len(content))
	}
	for range 2 {
		require.NoError(t, store.DeleteObject(t.Context(), "data/a/1"))
	}
	requireNames("data/b/2")
	if _, err := store.GetObject(t.Context(), "data/a/1"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("GetObject of a deleted object has error=%v, expected fs.ErrNotExist", err)
	}
}

func TestDirectoryStoresObjects(t *testing.T) {
	t.Parallel()
	checkStore(t, objectstore.Location{Address: filepath.Join(t.TempDir(), "absent")})
}

func TestBucketStoresObjects(t *testing.T) {
	t.Parallel()
	location := s3test.StartServer(t)
	checkStore(t, location)

	wrongSecret, missingBucket := location, location
	wrongSecret.SecretAccessKey, missingBucket.Address = "wrong", strings.Replace(location.Address, "backups", "missing", 1)
	for _, invalid := range []objectstore.Location{wrongSecret, missingBucket} {
		store, err := objectstore.Open(invalid)
		require.NoError(t, err)
		if _, err := store.GetObject(t.Context(), "database"); err == nil || errors.Is(err, fs.ErrNotExist) {
			t.Errorf("location=%+v: error=%v, expected a refusal", invalid, err)
		}
	}
}

func TestDirectoryListsNoSnapshotOfItsFileSystem(t *testing.T) {
	t.Parallel()
	store, err := objectstore.Open(objectstore.Location{Address: t.TempDir()})
	require.NoError(t, err)
	require.NoError(t, errors.Join(store.PutObject(t.Context(), "data/1", nil), store.PutObject(t.Context(), "data/.snapshot/hourly/1", nil)))
	if names, err := store.ListObjects(t.Context(), "data"); err != nil || !slices.Equal(names, []string{"data/1"}) {
		t.Errorf("ListObjects = %q, %v; expected only data/1", names, err)
	}
}

func TestBucketTakesTemporaryCredentialsAndListsNoDirectoryMarker(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case request.Header.Get("X-Amz-Security-Token") != "token":
			writer.WriteHeader(http.StatusBadRequest)
		case request.URL.Query().Has("location"):
			fmt.Fprint(writer, "<LocationConstraint/>")
		default:
			fmt.Fprint(writer, "<ListBucketResult><Contents><Key>data/</Key></Contents><Contents><Key>data/1</Key></Contents></ListBucketResult>")
		}
	}))
	defer server.Close()
	store, err := objectstore.Open(objectstore.Location{Address: "s3:" + server.URL + "/bucket", AccessKeyID: "id", SecretAccessKey: "key", SessionToken: "token"})
	require.NoError(t, err)
	if names, err := store.ListObjects(t.Context(), "data"); err != nil || !slices.Equal(names, []string{"data/1"}) {
		t.Errorf("ListObjects = %q, %v; expected only data/1", names, err)
	}
}

func TestVersionedBucketKeepsNoVersionOfADeletedObject(t *testing.T) {
	t.Parallel()
	location := s3test.StartServer(t)
	endpoint, err := url.Parse(strings.TrimPrefix(location.Address, "s3:"))
	require.NoError(t, err)
	client, err := minio.New(endpoint.Host, &minio.Options{Creds: credentials.NewStaticV4(location.AccessKeyID, location.SecretAccessKey, "")})
	require.NoError(t, err)
	require.NoError(t, client.EnableVersioning(t.Context(), "backups"))
	store, err := objectstore.Open(location)
	require.NoError(t, err)
	for _, name := range []string{"data/1", "data/1", "data/10"} {
		require.NoError(t, store.PutObject(t.Context(), name, []byte("content")))
	}
	require.NoError(t, store.DeleteObject(t.Context(), "data/1"))
	var keys []string
	for version := range client.ListObjectsIter(t.Context(), "backups", minio.ListObjectsOptions{Prefix: "cervane/data/1", WithVersions: true}) {
		require.NoError(t, version.Err)
		keys = append(keys, version.Key)
	}
	if !slices.Equal(keys, []string{"cervane/data/10"}) {
		t.Errorf("the bucket has versions of keys=%q, expected only cervane/data/10", keys)
	}
}

func TestInvalidLocationIsRefused(t *testing.T) {
	t.Parallel()
	for address, expected := range map[string]string{
		"": "expected a directory", "s3://bucket/prefix": "expected s3:https://", "https://127.0.0.1/bucket": "expected a directory",
		"s3:https://127.0.0.1": "expected s3:https://", "s3:http://127.0.0.1/bucket": "needs AWS_ACCESS_KEY_ID",
	} {
		if _, err := objectstore.Open(objectstore.Location{Address: address}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("address=%q: error=%v, expected %q", address, err, expected)
		}
	}
}
