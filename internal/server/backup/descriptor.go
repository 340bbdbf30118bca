package backup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"slices"
	"time"

	"github.com/cervane/cervane/internal/base/objectstore"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

var errUnclaimed = errors.New(`the location was found empty, so it lacks the earlier states and may be a mount point without its file system; ` +
	`mount that, or confirm the location with "cervane backup enable"`)

var errUnknownRetention = errors.New(`the location now holds a backup that names no retention, such as one of release 0.5.0, ` +
	`so no state is deleted; run "cervane backup enable" with --retention`)

// ageHeader starts every encrypted object.
const ageHeader = "age-encryption.org/v1\n"

// chunkName matches the results of formatChunkName.
var chunkName = regexp.MustCompile(`^` + chunkDirectory + `/[0-9a-f]{64}$`)

// Descriptor is the only plain text of a backup.
type Descriptor struct {
	Version   int    `json:"version"`
	ClusterID string `json:"cluster_id"`
	// KeyID tells a wrong key from a damaged backup.
	KeyID string `json:"key_id"`
	// RetentionNS is that of the last claim, or 0 if it is unknown. With isRecovered, it may be that of an earlier claim.
	RetentionNS int64 `json:"retention_ns,omitempty"`
	// IsUnclaimed is true if a Copier has found the location empty, and no operator has claimed it since.
	IsUnclaimed bool `json:"is_unclaimed,omitempty"`
	// isRecovered is true if FindDescriptor has derived it from a manifest.
	isRecovered bool
}

// lacksRetention is true for a backup that only release 0.5.0 has claimed.
func (d Descriptor) lacksRetention() bool { return d.RetentionNS == 0 && !d.IsUnclaimed }

// FindDescriptor returns fs.ErrNotExist if objects holds no backup. It derives a descriptor that is missing or cannot be
// decoded from a manifest, and only then calls loadKey.
func FindDescriptor(ctx context.Context, objects objectstore.Store, loadKey func() (Key, error)) (descriptor Descriptor, err error) {
	content, err := objects.GetObject(ctx, DescriptorName)
	isLost := errors.Is(err, fs.ErrNotExist)
	if err == nil {
		err = json.Unmarshal(content, &descriptor)
		isLost = err != nil
	}
	if isLost {
		recovered, recoveryError := recoverDescriptor(ctx, objects, loadKey)
		if recovered.isRecovered {
			return recovered, nil
		} else if recoveryError != nil {
			err = fmt.Errorf("%w, and no manifest can replace it: %s", err, recoveryError.Error())
		}
	}
	if err != nil {
		return descriptor, fmt.Errorf("read the backup's %s: %w", DescriptorName, err)
	}
	return descriptor, nil
}

// recoverDescriptor reads the latest intact manifest. Without any manifest, both results are zero.
func recoverDescriptor(ctx context.Context, objects objectstore.Store, loadKey func() (Key, error)) (Descriptor, error) {
	names, err := objects.ListObjects(ctx, manifestDirectory)
	if len(names) == 0 {
		return Descriptor{}, err
	}
	key, err := loadKey()
	if err != nil {
		return Descriptor{}, err
	}
	repository := NewRepository(objects, key, "")
	for _, name := range slices.Backward(names) {
		manifest, err := repository.getManifest(ctx, name)
		if errors.Is(err, errDamaged) || errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return Descriptor{}, err
		}
		cluster, err := parseCluster(manifest.Deployment)
		if err != nil {
			return Descriptor{}, err
		}
		repository.descriptor.ClusterID, repository.descriptor.isRecovered = cluster.ID, true
		repository.descriptor.RetentionNS = manifest.RetentionNs
		return repository.descriptor, nil
	}
	return Descriptor{}, fmt.Errorf("the key with key_id=%s decrypts none of %d", repository.descriptor.KeyID, len(names))
}

// CheckDescriptor fails unless the location holds a backup of the repository's format, cluster and key.
func (r *Repository) CheckDescriptor(ctx context.Context) (Descriptor, error) {
	actual, err := FindDescriptor(ctx, r.objects, func() (Key, error) {
		if r.key.identity == nil {
			return Key{}, errors.New("a claim from another host has no key to read one")
		}
		return r.key, nil
	})
	switch {
	case err != nil:
	case actual.ClusterID != r.descriptor.ClusterID:
		err = fmt.Errorf("the location holds a backup of cluster_id=%s, expected %s; each cluster needs its own",
			actual.ClusterID, r.descriptor.ClusterID)
	case actual.Version != FormatVersion:
		err = fmt.Errorf("the location holds a backup of version=%d, expected %d", actual.Version, FormatVersion)
	case actual.KeyID != r.descriptor.KeyID:
		err = fmt.Errorf("the backup was encrypted with key_id=%s, but the key has key_id=%s", actual.KeyID, r.descriptor.KeyID)
	}
	return actual, err
}

// checkClaim is CheckDescriptor that also fails for a location that no operator has claimed.
func (r *Repository) checkClaim(ctx context.Context) error {
	descriptor, err := r.CheckDescriptor(ctx)
	if err == nil && descriptor.IsUnclaimed {
		return errUnclaimed
	}
	return err
}

// openLocation is CheckDescriptor that starts an unclaimed backup in a location without one, and then reports that.
func (r *Repository) openLocation(ctx context.Context) (descriptor Descriptor, isNew bool, err error) {
	if descriptor, err = r.CheckDescriptor(ctx); !errors.Is(err, fs.ErrNotExist) {
		return descriptor, false, err
	}
	if name, listError := r.findForeignObject(ctx); listError != nil {
		return descriptor, false, listError
	} else if name != "" {
		return descriptor, false, fmt.Errorf("the location holds %s but no %s, expected an empty one (%s)", name, DescriptorName, err.Error())
	}
	descriptor = r.descriptor
	descriptor.IsUnclaimed = true
	return descriptor, true, r.writeDescriptor(ctx, descriptor)
}

// findForeignObject returns the name of an object that a new backup would delete and that may have a use, or "".
// Chunks without any manifest have none. A copy leaves them if the location is deleted or unmounted meanwhile.
func (r *Repository) findForeignObject(ctx context.Context) (string, error) {
	names, err := r.objects.ListObjects(ctx, manifestDirectory)
	if err != nil || len(names) > 0 {
		return cmp.Or(names...), err
	}
	if names, err = r.objects.ListObjects(ctx, chunkDirectory); err != nil || len(names) == 0 {
		return "", err
	}
	if index := slices.IndexFunc(names, func(name string) bool { return !chunkName.MatchString(name) }); index >= 0 {
		return names[index], nil
	}
	// Other programs name their objects after digests too. A claim on the archive's host has no key to decrypt one.
	if content, err := r.objects.GetObject(ctx, names[0]); err != nil || !bytes.HasPrefix(content, []byte(ageHeader)) {
		return names[0], err
	}
	return "", nil
}

// NeedsStoredRetention reports whether the operator has not chosen the retention of claim for its location.
func NeedsStoredRetention(claim *pb.BackupClaim) bool {
	return claim.GetKeepsLongerRetention() && !claim.GetIsPresentRetention()
}

// ClaimLocation records the operator's decision to use the location, and returns the retention that then holds.
func (r *Repository) ClaimLocation(ctx context.Context, claim *pb.BackupClaim) (*pb.BackupClaim, error) {
	stored, _, err := r.openLocation(ctx)
	if err != nil {
		return nil, err
	}
	if NeedsStoredRetention(claim) && (stored.isRecovered || stored.RetentionNS == 0) ||
		claim.GetIsPresentRetentionRecorded() && stored.lacksRetention() {
		if names, err := r.objects.ListObjects(ctx, manifestDirectory); err != nil {
			return nil, err
		} else if len(names) > 0 {
			return nil, fmt.Errorf("the location holds a backup whose %s is lost or names no retention, "+
				"and retention=%s may delete states that it should keep; pass --retention", DescriptorName, time.Duration(claim.RetentionNs))
		}
	}
	claimed := r.descriptor
	if claimed.RetentionNS = claim.GetRetentionNs(); claim.GetKeepsLongerRetention() {
		claimed.RetentionNS = max(claimed.RetentionNS, stored.RetentionNS)
	}
	if claimed != stored {
		err = r.writeDescriptor(ctx, claimed)
	}
	return &pb.BackupClaim{RetentionNs: claimed.RetentionNS}, err
}

// NewClaimRequest returns the request by which a log archive runs ClaimLocation in a directory of its host.
func (r *Repository) NewClaimRequest(directory string, claim *pb.BackupClaim) *pb.ClaimBackupDirectoryRequest {
	return &pb.ClaimBackupDirectoryRequest{Directory: directory, ClusterId: r.descriptor.ClusterID, KeyId: r.descriptor.KeyID, Claim: claim}
}

func (r *Repository) writeDescriptor(ctx context.Context, descriptor Descriptor) error {
	content, err := json.MarshalIndent(descriptor, "", "  ")
	if err != nil {
		return err
	}
	return r.objects.PutObject(ctx, DescriptorName, append(content, '\n'))
}
