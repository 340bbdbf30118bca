// Package objectstore stores named, immutable objects in a directory or in an S3-compatible bucket.
package objectstore

import (
	"context"
	"strings"
)

// s3Prefix starts the location of a bucket.
const s3Prefix = "s3:"

// Store holds objects whose names are paths with slashes. It is safe for concurrent use.
type Store interface {
	// PutObject stores content atomically and durably.
	PutObject(ctx context.Context, name string, content []byte) error
	// GetObject returns fs.ErrNotExist for a missing object.
	GetObject(ctx context.Context, name string) ([]byte, error)
	// ListObjects returns the sorted names of the objects below directory.
	ListObjects(ctx context.Context, directory string) ([]string, error)
	// DeleteObject succeeds for a missing object.
	DeleteObject(ctx context.Context, name string) error
}

// Location identifies a Store.
type Location struct {
	// Address is the path of a directory, or s3:https://HOST[:PORT]/BUCKET[/PREFIX].
	Address string `toml:"address"`
	// AccessKeyID and SecretAccessKey are required for a bucket. No other source of credentials is consulted.
	AccessKeyID     string `toml:"access_key_id,omitempty"`
	SecretAccessKey string `toml:"secret_access_key,omitempty"`
	// SessionToken belongs to temporary credentials.
	SessionToken string `toml:"session_token,omitempty"`
}

// IsBucket reports whether the address is that of an S3-compatible store.
func (l Location) IsBucket() bool { return strings.HasPrefix(strings.ToLower(l.Address), s3Prefix) }

// Open validates location, and performs no I/O.
func Open(location Location) (Store, error) {
	if location.IsBucket() {
		return openBucket(location)
	}
	return openDirectory(location.Address)
}
