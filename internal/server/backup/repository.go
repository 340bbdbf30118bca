package backup

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"filippo.io/age"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/cervane/cervane/internal/base/objectstore"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A backup has these objects. All but the descriptor are compressed with Zstandard, and then encrypted with age.
//
//	backup.json                   the Descriptor
//	manifests/SEQUENCE-RANDOM     a pb.BackupManifest
//	chunks/HMAC                   a part of a segment or of a snapshot, named after its content
//	days/NAME                     the content of a pb.DayRecord, which is never deleted
const (
	DescriptorName    = "backup.json"
	manifestDirectory = "manifests"
	chunkDirectory    = "chunks"

	// FormatVersion follows the versions 1 and 2, which are directories with one snapshot of each group.
	FormatVersion = 3
	// transferCount is the number of concurrent requests to the object store.
	transferCount = 8
)

var errDamaged = errors.New("is damaged")

// The constructors fail only for invalid options.
var (
	compressor, _   = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(2))
	decompressor, _ = zstd.NewReader(nil)
)

// Descriptor is the only plain text of a backup.
type Descriptor struct {
	Version   int    `json:"version"`
	ClusterID string `json:"cluster_id"`
	// KeyID tells a wrong key from a damaged backup.
	KeyID string `json:"key_id"`
}

// ReadDescriptor returns fs.ErrNotExist if objects holds no backup.
func ReadDescriptor(ctx context.Context, objects objectstore.Store) (descriptor Descriptor, err error) {
	content, err := objects.GetObject(ctx, DescriptorName)
	if err == nil {
		err = json.Unmarshal(content, &descriptor)
	}
	if err != nil {
		return descriptor, fmt.Errorf("read the backup's %s: %w", DescriptorName, err)
	}
	return descriptor, nil
}

// Repository reads and writes the objects of one cluster's backup.
type Repository struct {
	objects    objectstore.Store
	key        Key
	descriptor Descriptor
}

// NewRepository performs no I/O.
func NewRepository(objects objectstore.Store, key Key, clusterID string) *Repository {
	keyID := hex.EncodeToString(key.computeMAC([]byte("key ID"))[:8])
	return &Repository{objects: objects, key: key, descriptor: Descriptor{Version: FormatVersion, ClusterID: clusterID, KeyID: keyID}}
}

// CheckDescriptor fails unless the location holds a backup of the repository's format, cluster and key.
func (r *Repository) CheckDescriptor(ctx context.Context) error {
	switch actual, err := ReadDescriptor(ctx, r.objects); {
	case err != nil:
		return err
	case actual.ClusterID != r.descriptor.ClusterID:
		return fmt.Errorf("the location holds a backup of cluster_id=%s, expected %s; each cluster needs its own",
			actual.ClusterID, r.descriptor.ClusterID)
	case actual.Version != FormatVersion:
		return fmt.Errorf("the location holds a backup of version=%d, expected %d", actual.Version, FormatVersion)
	case actual.KeyID != r.descriptor.KeyID:
		return fmt.Errorf("the backup was encrypted with key_id=%s, but the key has key_id=%s", actual.KeyID, r.descriptor.KeyID)
	}
	return nil
}

// ClaimLocation is CheckDescriptor that starts a backup in a location without one, and then reports that.
func (r *Repository) ClaimLocation(ctx context.Context) (isNew bool, err error) {
	if err := r.CheckDescriptor(ctx); !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	// The copier deletes every object in these directories that no manifest lists.
	for _, directory := range []string{manifestDirectory, chunkDirectory} {
		if names, err := r.objects.ListObjects(ctx, directory); err != nil {
			return false, err
		} else if len(names) > 0 {
			return false, fmt.Errorf("the location holds %s but no %s, expected an empty one", names[0], DescriptorName)
		}
	}
	content, err := json.MarshalIndent(r.descriptor, "", "  ")
	if err != nil {
		return false, err
	}
	return true, r.objects.PutObject(ctx, DescriptorName, append(content, '\n'))
}

func (r *Repository) putEncrypted(ctx context.Context, name string, content []byte) error {
	var encrypted bytes.Buffer
	writer, err := age.Encrypt(&encrypted, r.key.identity.Recipient())
	if err != nil {
		return err
	}
	_, err = writer.Write(compressor.EncodeAll(content, nil))
	if err := errors.Join(err, writer.Close()); err != nil {
		return err
	}
	return r.objects.PutObject(ctx, name, encrypted.Bytes())
}

func (r *Repository) getDecrypted(ctx context.Context, name string) ([]byte, error) {
	content, err := r.objects.GetObject(ctx, name)
	if err != nil {
		return nil, err
	}
	reader, err := age.Decrypt(bytes.NewReader(content), r.key.identity)
	if err == nil {
		content, err = io.ReadAll(reader)
	}
	if err == nil {
		content, err = decompressor.DecodeAll(content, nil)
	}
	if err != nil {
		return nil, fmt.Errorf("the backup's object %s %w: %w", name, errDamaged, err)
	}
	return content, nil
}

func formatChunkName(id []byte) string { return chunkDirectory + "/" + hex.EncodeToString(id) }

func (r *Repository) getChunk(ctx context.Context, id []byte) ([]byte, error) {
	content, err := r.getDecrypted(ctx, formatChunkName(id))
	if err == nil && !hmac.Equal(r.key.computeMAC(content), id) {
		return nil, fmt.Errorf("the backup's object %s has the content of another", formatChunkName(id))
	}
	return content, err
}

// Manifest is a stored pb.BackupManifest.
type Manifest struct {
	*pb.BackupManifest
	name string
}

// formatManifestName returns a name that sorts after previousName, which may be empty. Its random part keeps an
// archive that has been replaced from overwriting a manifest of its successor.
func formatManifestName(previousName string) string {
	number, _, _ := strings.Cut(strings.TrimPrefix(previousName, manifestDirectory+"/"), "-")
	sequence, _ := strconv.ParseUint(number, 10, 64)
	return fmt.Sprintf("%s/%012d-%s", manifestDirectory, sequence+1, rand.Text()[:8])
}

// ReadManifests returns every manifest, oldest first. A copier may run meanwhile.
func (r *Repository) ReadManifests(ctx context.Context) ([]Manifest, error) {
	const maxAttemptCount = 10
	loaded := map[string]*pb.BackupManifest{}
	for attempt := 1; ; attempt++ {
		manifests, err := r.readListedManifests(ctx, loaded)
		// A listed manifest is missing once the copier has replaced it.
		if !errors.Is(err, fs.ErrNotExist) || attempt == maxAttemptCount {
			return manifests, err
		}
	}
}

// readListedManifests reads those that loaded lacks, and adds them to it.
func (r *Repository) readListedManifests(ctx context.Context, loaded map[string]*pb.BackupManifest) ([]Manifest, error) {
	names, err := r.objects.ListObjects(ctx, manifestDirectory)
	if err != nil {
		return nil, err
	}
	manifests := make([]Manifest, len(names))
	var reads errgroup.Group
	reads.SetLimit(transferCount)
	for index, name := range names {
		if manifests[index] = (Manifest{BackupManifest: loaded[name], name: name}); loaded[name] == nil {
			reads.Go(func() (err error) {
				manifests[index].BackupManifest, err = r.getManifest(ctx, name)
				return err
			})
		}
	}
	err = reads.Wait()
	for _, manifest := range manifests {
		loaded[manifest.name] = manifest.BackupManifest
	}
	return manifests, err
}

func (r *Repository) getManifest(ctx context.Context, name string) (*pb.BackupManifest, error) {
	content, err := r.getDecrypted(ctx, name)
	if errors.Is(err, errDamaged) {
		return nil, fmt.Errorf("%w; delete it to use the backup's other periods", err)
	} else if err != nil {
		return nil, err
	}
	manifest := new(pb.BackupManifest)
	return manifest, proto.Unmarshal(content, manifest)
}

// listChunks returns the ID of each chunk of the manifest's files.
func listChunks(manifest *pb.BackupManifest) (ids [][]byte) {
	for _, archive := range manifest.Archives {
		for _, segment := range archive.Segments {
			ids = append(ids, segment.Chunks...)
		}
		for _, origin := range archive.Origins {
			ids = append(ids, origin.Chunks...)
		}
	}
	return ids
}
