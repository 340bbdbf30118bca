package objectstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	bucketSyntax = "s3:https://HOST[:PORT]/BUCKET[/PREFIX]"
	// requestTimeout ends a stalled transfer. It lets an object of 16 MiB pass at 30 KiB/s.
	requestTimeout = 10 * time.Minute
	// maxAttemptCount is below the client's default of 10, so that an unreachable store is reported within seconds.
	maxAttemptCount = 4
)

type bucketStore struct {
	client         *minio.Client
	bucket, prefix string
	// isVersioned is nil until the bucket has told or refused to tell.
	isVersioned atomic.Pointer[bool]
}

func openBucket(location Location) (Store, error) {
	endpoint, err := url.Parse(location.Address[len(s3Prefix):])
	if err != nil || endpoint.Scheme != "https" && endpoint.Scheme != "http" || endpoint.Host == "" ||
		strings.Trim(endpoint.Path, "/") == "" || endpoint.User != nil || endpoint.RawQuery != "" {
		return nil, fmt.Errorf("location=%q: expected %s", location.Address, bucketSyntax)
	}
	if location.AccessKeyID == "" || location.SecretAccessKey == "" {
		return nil, fmt.Errorf("location=%q needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY", location.Address)
	}
	store := new(bucketStore)
	store.bucket, store.prefix, _ = strings.Cut(strings.Trim(endpoint.Path, "/"), "/")
	store.client, err = minio.New(endpoint.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(location.AccessKeyID, location.SecretAccessKey, location.SessionToken),
		Secure: endpoint.Scheme == "https", MaxRetries: maxAttemptCount,
	})
	if err != nil {
		return nil, fmt.Errorf("location=%q: %w", location.Address, err)
	}
	return store, nil
}

func (b *bucketStore) wrapError(operation, name string, err error) error {
	if err == nil {
		return nil
	}
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		err = fs.ErrNotExist
	}
	return fmt.Errorf("%s %s in bucket=%s: %w", operation, path.Join(b.prefix, name), b.bucket, err)
}

func (b *bucketStore) PutObject(ctx context.Context, name string, content []byte) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	_, err := b.client.PutObject(ctx, b.bucket, path.Join(b.prefix, name), bytes.NewReader(content), int64(len(content)),
		minio.PutObjectOptions{SendContentMd5: true})
	return b.wrapError("put", name, err)
}

func (b *bucketStore) GetObject(ctx context.Context, name string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	object, err := b.client.GetObject(ctx, b.bucket, path.Join(b.prefix, name), minio.GetObjectOptions{})
	if err != nil {
		return nil, b.wrapError("get", name, err)
	}
	defer object.Close()
	content, err := io.ReadAll(object)
	return content, b.wrapError("get", name, err)
}

func (b *bucketStore) ListObjects(ctx context.Context, directory string) (names []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	keyPrefix := path.Join(b.prefix, directory) + "/"
	for object := range b.client.ListObjectsIter(ctx, b.bucket, minio.ListObjectsOptions{Prefix: keyPrefix, Recursive: true}) {
		if object.Err != nil {
			return nil, b.wrapError("list", directory, object.Err)
		}
		// A console or a copy between buckets may add an empty object for each directory.
		if !strings.HasSuffix(object.Key, "/") {
			names = append(names, path.Join(directory, strings.TrimPrefix(object.Key, keyPrefix)))
		}
	}
	slices.Sort(names)
	// The iterator ends without an error when ctx does.
	return names, b.wrapError("list", directory, ctx.Err())
}

func (b *bucketStore) DeleteObject(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	key := path.Join(b.prefix, name)
	err := b.client.RemoveObject(ctx, b.bucket, key, minio.RemoveObjectOptions{})
	if err == nil && b.checkVersioning(ctx) {
		b.deleteVersions(ctx, key)
	}
	return b.wrapError("delete", name, err)
}

func (b *bucketStore) checkVersioning(ctx context.Context) (isVersioned bool) {
	if known := b.isVersioned.Load(); known != nil {
		return *known
	}
	versioning, err := b.client.GetBucketVersioning(ctx, b.bucket)
	isVersioned = versioning.Enabled() || versioning.Suspended()
	// A failure without a response is no answer.
	if _, isNetworkError := errors.AsType[*url.Error](err); !isNetworkError {
		b.isVersioned.Store(&isVersioned)
	}
	return isVersioned
}

// deleteVersions frees the space of an object that a delete marker hides. After a failure, as under an object lock or
// without the permission, the marker stays and the bucket's lifecycle rules decide.
func (b *bucketStore) deleteVersions(ctx context.Context, key string) {
	var versionIDs, markerIDs []string
	for version := range b.client.ListObjectsIter(ctx, b.bucket, minio.ListObjectsOptions{Prefix: key, WithVersions: true}) {
		switch {
		case version.Err != nil:
			return
		case version.Key != key:
		case version.IsDeleteMarker:
			markerIDs = append(markerIDs, version.VersionID)
		default:
			versionIDs = append(versionIDs, version.VersionID)
		}
	}
	for _, id := range append(versionIDs, markerIDs...) {
		if b.client.RemoveObject(ctx, b.bucket, key, minio.RemoveObjectOptions{VersionID: id}) != nil {
			return
		}
	}
}
