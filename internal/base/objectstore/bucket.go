package objectstore

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"path"
	"slices"
	"strings"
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
		Creds:  credentials.NewStaticV4(location.AccessKeyID, location.SecretAccessKey, ""),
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
		names = append(names, path.Join(directory, strings.TrimPrefix(object.Key, keyPrefix)))
	}
	slices.Sort(names)
	// The iterator ends without an error when ctx does.
	return names, b.wrapError("list", directory, ctx.Err())
}

func (b *bucketStore) DeleteObject(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return b.wrapError("delete", name, b.client.RemoveObject(ctx, b.bucket, path.Join(b.prefix, name), minio.RemoveObjectOptions{}))
}
