package backup

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"sync"

	"google.golang.org/protobuf/proto"

	"filippo.io/age"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/cervane/cervane/internal/base/objectstore"
	"github.com/cervane/cervane/internal/replication/archivestore"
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

// Repository reads and writes the objects of one cluster's backup.
type Repository struct {
	objects    objectstore.Store
	key        Key
	descriptor Descriptor
	// damagedChunks has the names of the chunks that count as absent until a copier has written them again. They are
	// not deleted, because a read may have been wrong and an earlier state may need them.
	damagedChunks sync.Map
}

// NewRepository performs no I/O.
func NewRepository(objects objectstore.Store, key Key, clusterID string) *Repository {
	keyID := hex.EncodeToString(key.computeMAC([]byte("key ID"))[:8])
	return &Repository{objects: objects, key: key, descriptor: Descriptor{Version: FormatVersion, ClusterID: clusterID, KeyID: keyID}}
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
		err = fmt.Errorf("the backup's object %s %w: it has the content of another", formatChunkName(id), errDamaged)
	}
	if errors.Is(err, errDamaged) {
		return nil, fmt.Errorf(`%w; "cervane backup status" makes a running backup store it again if the last state needs it`, err)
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

// collectChunks returns the IDs of the manifests' chunks as a set.
func collectChunks(manifests []Manifest) map[string]bool {
	isListed := map[string]bool{}
	for _, manifest := range manifests {
		for _, id := range listChunks(manifest.BackupManifest) {
			isListed[string(id)] = true
		}
	}
	return isListed
}

// listLastStateChunks is listChunks for the files that a restore of the manifest's last cut reads.
func listLastStateChunks(manifest *pb.BackupManifest) [][]byte {
	if manifest.CutTimeMs != manifest.LastTimeMs {
		return listChunks(manifest)
	}
	needed := new(pb.BackupManifest)
	for _, archive := range manifest.Archives {
		files, firstSequence := new(pb.BackupArchive), getLastSegment(archive.Segments).Sequence
		for _, stored := range archive.Origins {
			if slices.ContainsFunc(archivestore.ListOrigins(archive.Catalog), matchOrigin(stored.Origin)) {
				files.Origins, firstSequence = append(files.Origins, stored), min(firstSequence, stored.Origin.FirstSegment)
			}
		}
		files.Segments = slices.DeleteFunc(slices.Clone(archive.Segments), func(segment *pb.BackupSegment) bool { return segment.Sequence < firstSequence })
		needed.Archives = append(needed.Archives, files)
	}
	return listChunks(needed)
}

// readChunks returns, by ID, the error of each of ids that is missing or damaged.
func (r *Repository) readChunks(ctx context.Context, ids [][]byte) (map[string]error, error) {
	defects := map[string]error{}
	var mutex sync.Mutex
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(transferCount)
	for _, id := range ids {
		reads.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			_, err := r.getChunk(ctx, id)
			if !errors.Is(err, errDamaged) && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			defects[string(id)] = err
			return nil
		})
	}
	return defects, reads.Wait()
}

// checkLastState fails unless the location has a cut at cutTimeMS or later, each chunk of the last one's manifest, and
// the right content in those that a restore reads. It adds to damagedChunks. A copier may run meanwhile.
func (r *Repository) checkLastState(ctx context.Context, cutTimeMS int64) error {
	if err := r.checkClaim(ctx); err != nil {
		return err
	}
	earlier, err := r.readLastCutManifest(ctx, cutTimeMS)
	if err != nil {
		return err
	}
	names, err := r.objects.ListObjects(ctx, chunkDirectory)
	if err != nil {
		return err
	}
	defects, err := r.readChunks(ctx, listLastStateChunks(earlier.BackupManifest))
	for _, id := range listChunks(earlier.BackupManifest) {
		if _, isStored := slices.BinarySearch(names, formatChunkName(id)); !isStored {
			defects[string(id)] = fs.ErrNotExist
		}
	}
	if err != nil || len(defects) == 0 {
		return err
	}
	// The retention may have deleted a chunk that the next manifest no longer lists.
	later, err := r.readLastCutManifest(ctx, cutTimeMS)
	if err != nil {
		return err
	}
	for _, id := range listChunks(later.BackupManifest) {
		if name, defect := formatChunkName(id), defects[string(id)]; errors.Is(defect, errDamaged) {
			r.damagedChunks.Store(name, true)
			err = fmt.Errorf("the location has a damaged %s, which the last state needs", name)
		} else if defect != nil {
			err = fmt.Errorf("the location lacks %s, which the last state needs", name)
		}
	}
	return err
}

func (r *Repository) readLastCutManifest(ctx context.Context, minCutTimeMS int64) (last Manifest, err error) {
	manifests, err := r.ReadManifests(ctx)
	if err != nil {
		return last, err
	}
	for _, manifest := range manifests {
		if manifest.CutTimeMs >= last.GetCutTimeMs() {
			last = manifest
		}
	}
	if last.GetCutTimeMs() < minCutTimeMS {
		return last, fmt.Errorf("the location's last state has cut_time_ms=%d, expected at least %d", last.GetCutTimeMs(), minCutTimeMS)
	}
	return last, nil
}
