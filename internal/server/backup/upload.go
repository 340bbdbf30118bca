package backup

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/replication/archivestore"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func getLastSegment(segments []*pb.BackupSegment) *pb.BackupSegment { return segments[len(segments)-1] }

// findSegment returns nil unless the consecutive segments include sequence.
func findSegment(segments []*pb.BackupSegment, sequence uint64) *pb.BackupSegment {
	if len(segments) == 0 || sequence < segments[0].Sequence || sequence > getLastSegment(segments).Sequence {
		return nil
	}
	return segments[sequence-segments[0].Sequence]
}

// isContinuedBy is false if the archive has been emptied or rolled back, or has removed a segment that is not copied.
func isContinuedBy(copied *pb.BackupArchive, checkpoint *remoteCheckpoint) bool {
	last := getLastSegment(copied.Segments)
	stored := findSegment(checkpoint.Segments, last.Sequence)
	return bytes.Equal(stored.GetId(), last.Id) && stored.GetSize() == last.Size
}

// uploader stores the chunks of several files concurrently.
type uploader struct {
	ctx        context.Context
	repository *Repository
	uploads    *errgroup.Group
	// mutex guards storedChunks.
	mutex        sync.Mutex
	storedChunks map[string]bool
}

// copyAllFiles returns the result of copyFiles for each archive, once every chunk is stored.
func (c *Copier) copyAllFiles(ctx context.Context, checkpoints []*remoteCheckpoint, keepsAll bool) (archives []*pb.BackupArchive, err error) {
	u := &uploader{repository: c.config.Repository, storedChunks: c.storedChunks}
	u.uploads, u.ctx = errgroup.WithContext(ctx)
	u.uploads.SetLimit(transferCount)
	for _, checkpoint := range checkpoints {
		var previous *pb.BackupArchive
		for _, copied := range c.latest.GetArchives() {
			if isContinuedBy(copied, checkpoint) {
				previous = copied
			}
		}
		archive, err := u.copyFiles(checkpoint, previous, keepsAll)
		if err != nil {
			return nil, cmp.Or(u.uploads.Wait(), fmt.Errorf("copy the files of %s: %w", checkpoint.archiveID, err))
		}
		archives = append(archives, archive)
	}
	return archives, u.uploads.Wait()
}

// copyFiles uploads the files of checkpoint that previous, which it continues or is nil, lacks. The result keeps the
// origins of previous that reach the time between the two, or with keepsAll every one.
func (u *uploader) copyFiles(
	checkpoint *remoteCheckpoint, previous *pb.BackupArchive, keepsAll bool,
) (*pb.BackupArchive, error) {
	archive := &pb.BackupArchive{Catalog: checkpoint.Catalog}
	var copiedSegments []*pb.BackupSegment
	if previous != nil {
		copiedSegments = previous.Segments
		archive.Origins = slices.DeleteFunc(slices.Clone(previous.Origins), func(stored *pb.BackupOrigin) bool {
			return !keepsAll && !slices.ContainsFunc(archivestore.ListOrigins(previous.Catalog), matchOrigin(stored.Origin))
		})
	}
	for _, origin := range archivestore.ListOrigins(checkpoint.Catalog) {
		if slices.ContainsFunc(listOrigins(archive), matchOrigin(origin)) {
			continue
		}
		stored := &pb.BackupOrigin{Origin: origin}
		if origin.Index > 0 {
			var err error
			if stored.Chunks, err = u.uploadFile(checkpoint.openSnapshot(origin), origin.Size); err != nil {
				return nil, fmt.Errorf("snapshot of group=%s: %w", origin.Group, err)
			}
		}
		archive.Origins = append(archive.Origins, stored)
	}

	lastSequence := getLastSegment(checkpoint.Segments).Sequence
	firstSequence := lastSequence
	for _, stored := range archive.Origins {
		firstSequence = min(firstSequence, stored.Origin.FirstSegment)
	}
	for sequence := firstSequence; sequence <= lastSequence; sequence++ {
		segment := findSegment(copiedSegments, sequence)
		if segment == nil {
			segment = findSegment(checkpoint.Segments, sequence)
			var err error
			if segment.Chunks, err = u.uploadFile(checkpoint.openSegment(sequence), segment.Size); err != nil {
				return nil, fmt.Errorf("segment %d: %w", sequence, err)
			}
		}
		archive.Segments = append(archive.Segments, segment)
	}
	return archive, nil
}

func matchOrigin(expected *pb.StoredChainOrigin) func(*pb.StoredChainOrigin) bool {
	return func(origin *pb.StoredChainOrigin) bool { return proto.Equal(origin, expected) }
}

func listOrigins(archive *pb.BackupArchive) (origins []*pb.StoredChainOrigin) {
	for _, stored := range archive.Origins {
		origins = append(origins, stored.Origin)
	}
	return origins
}

// uploadFile starts to store the chunks of file that the repository lacks, and returns the IDs of all.
func (u *uploader) uploadFile(file io.Reader, expectedSize int64) (ids [][]byte, err error) {
	var size int64
	err = splitChunks(file, func(chunk []byte) error {
		id := u.repository.key.computeMAC(chunk)
		ids, size = append(ids, id), size+int64(len(chunk))
		u.uploads.Go(func() error { return u.uploadChunk(formatChunkName(id), chunk) })
		return u.ctx.Err()
	})
	if err == nil && size != expectedSize {
		err = fmt.Errorf("file has size=%d, expected %d", size, expectedSize)
	}
	return ids, err
}

func (u *uploader) uploadChunk(name string, chunk []byte) error {
	u.mutex.Lock()
	isStored := u.storedChunks[name]
	u.mutex.Unlock()
	if isStored {
		return nil
	}
	if err := u.repository.putEncrypted(u.ctx, name, chunk); err != nil {
		return err
	}
	u.repository.damagedChunks.Delete(name)
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.storedChunks[name] = true
	return nil
}
