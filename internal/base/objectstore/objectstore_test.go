package objectstore_test

import (
	"bytes"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"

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
