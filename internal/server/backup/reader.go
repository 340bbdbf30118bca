package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"github.com/cervane/cervane/internal/base/atomicfile"
	"github.com/cervane/cervane/internal/base/chunks"
	"github.com/cervane/cervane/internal/replication/archivestore"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// ErrExpired reports a chunk that the retention has deleted since the Reader has read the manifests.
var ErrExpired = errors.New("the backup's retention has deleted it meanwhile")

// Reader finds states in a backup. The results read from it while its context is live.
type Reader struct {
	// Manifests is sorted by age, oldest first.
	Manifests []Manifest

	ctx        context.Context
	repository *Repository
	// cacheDirectory holds the chunks of segments, which every group reads, in plain text.
	cacheDirectory string
	downloads      singleflight.Group
	// expiredChunks has the ID of each chunk of Manifests that no manifest lists any more.
	expiredChunks sync.Map
}

// NewReader checks the key and reads the manifests. The caller removes cacheDirectory, which must be private.
func (r *Repository) NewReader(ctx context.Context, cacheDirectory string) (*Reader, error) {
	if _, err := r.CheckDescriptor(ctx); err != nil {
		return nil, err
	}
	manifests, err := r.ReadManifests(ctx)
	if err == nil && len(manifests) > 0 {
		err = r.checkClusterID(manifests[len(manifests)-1])
	}
	return &Reader{Manifests: manifests, ctx: ctx, repository: r, cacheDirectory: cacheDirectory}, err
}

// checkClusterID compares the descriptor, which nothing authenticates, with the cluster file in manifest.
func (r *Repository) checkClusterID(manifest Manifest) error {
	cluster, err := parseCluster(manifest.Deployment)
	if err == nil && cluster.ID != r.descriptor.ClusterID {
		err = fmt.Errorf("the backup's %s has cluster_id=%s, but %s has %s",
			DescriptorName, r.descriptor.ClusterID, manifest.name, cluster.ID)
	}
	return err
}

// State is a consistent state of a whole cluster.
type State struct {
	Time time.Time
	// Cluster is the cluster file at about that time. It may hold a change that the groups have not stored.
	Cluster *config.Cluster
	// DataDirectory, which holds the directories of a host's nodes, and BindHost are empty if they are unknown.
	DataDirectory, BindHost string
	// Groups has a copy of each group of Cluster, except those that were added after Time.
	Groups []GroupCopy
}

// FindState returns the last consistent cut up to limit, or the last of all if limit is zero.
func (r *Reader) FindState(limit time.Time) (best *State, err error) {
	manifests := slices.Clone(r.Manifests)
	slices.SortStableFunc(manifests, func(a, b Manifest) int { return cmp.Compare(a.CutTimeMs, b.CutTimeMs) })
	for index, manifest := range slices.Backward(manifests) {
		if manifest.CutTimeMs == 0 || best != nil && manifest.CutTimeMs <= best.Time.UnixMilli() {
			break
		}
		state, err := r.searchManifest(manifest.BackupManifest, manifests[max(index-1, 0)].BackupManifest, limit)
		if err != nil {
			return nil, err
		}
		if state != nil && (best == nil || state.Time.After(best.Time)) {
			best = state
		}
	}
	switch {
	case best != nil:
		return best, nil
	case limit.IsZero():
		return nil, errors.New("the backup has no consistent cut yet")
	default:
		return nil, fmt.Errorf("the backup has no consistent cut up to time=%s", limit.UTC().Format(time.RFC3339Nano))
	}
}

func newCutQuery(source archivestore.Source, archive *pb.BackupArchive, groups []string) archivestore.CutQuery {
	return archivestore.CutQuery{
		Source: source, Origins: listOrigins(archive), Groups: groups,
		FirstSequence: archive.Segments[0].Sequence, LastSequence: getLastSegment(archive.Segments).Sequence,
	}
}

// listAddedGroups returns the archivestore.CutQuery.AddedGroups of a manifest with one archive, whose predecessor is previous.
func listAddedGroups(query archivestore.CutQuery, archive *pb.BackupArchive, previous *pb.BackupManifest) (added []string, err error) {
	cluster, err := parseCluster(previous.Deployment)
	if err != nil {
		return nil, err
	}
	previousGroups := slices.Concat(listGroupsByArchive(cluster.Settings)...)
	for _, group := range query.Groups {
		if slices.Contains(previousGroups, group) {
			continue
		}
		if isFromStart, err := query.IsArchivedFromStart(archive.Catalog, group); err != nil {
			return nil, err
		} else if isFromStart {
			added = append(added, group)
		}
	}
	return added, nil
}

// searchManifest returns nil if manifest has no cut up to limit. previous has the preceding cut, or is any other.
func (r *Reader) searchManifest(manifest, previous *pb.BackupManifest, limit time.Time) (*State, error) {
	cluster, err := parseCluster(manifest.Deployment)
	if err != nil {
		return nil, err
	}
	limitMS := manifest.CutTimeMs
	if !limit.IsZero() {
		limitMS = min(limitMS, limit.UnixMilli())
	}
	var barrier *pb.BackupBarrier
	for _, candidate := range manifest.Barriers {
		if candidate.TimeMs <= limitMS {
			barrier = candidate
		}
	}
	if len(manifest.Archives) > 1 && barrier == nil {
		return nil, nil
	}
	state := &State{Cluster: cluster, DataDirectory: manifest.Deployment.DataDirectory, BindHost: manifest.Deployment.BindHost}
	for index, groups := range listGroupsByArchive(cluster.Settings) {
		archive := manifest.Archives[index]
		query := newCutQuery(&archiveSource{Reader: r, archive: archive}, archive, groups)
		query.Limit = time.UnixMilli(limitMS)
		if barrier != nil {
			query.FirstSequence, query.LastSequence = barrier.Sequences[index], barrier.Sequences[index]
		} else if query.AddedGroups, err = listAddedGroups(query, archive, previous); err != nil {
			return nil, err
		}
		for query.LastSequence >= query.FirstSequence && findSegment(archive.Segments, query.LastSequence).StartTimeMs > limitMS {
			query.LastSequence--
		}
		cut, err := archivestore.FindLastCut(query)
		if cut == nil {
			return nil, err
		}
		if cut.Time.After(state.Time) {
			state.Time = cut.Time
		}
		for _, stored := range cut.Copies {
			state.Groups = append(state.Groups, newGroupCopy(stored))
		}
	}
	return state, nil
}

// FindLatestCopy returns the latest copy of group in Raft's order, which need not belong to a cut.
func (r *Reader) FindLatestCopy(group string) (latest GroupCopy, isFound bool) {
	for _, manifest := range r.Manifests {
		for _, archive := range manifest.Archives {
			source := &archiveSource{Reader: r, archive: archive}
			stored := archivestore.FindCopy(source, archive.Catalog, getLastSegment(archive.Segments).Sequence, group)
			if stored != nil && (!isFound || !latest.Last.IsAfter(stored.Tail.Position)) {
				latest, isFound = newGroupCopy(stored), true
			}
		}
	}
	return latest, isFound
}

// getChunk tells a chunk that has expired from one that is lost.
func (r *Reader) getChunk(ctx context.Context, id []byte) ([]byte, error) {
	content, err := r.repository.getChunk(ctx, id)
	if !errors.Is(err, fs.ErrNotExist) {
		return content, err
	}
	if _, isExpired := r.expiredChunks.Load(string(id)); !isExpired {
		current, readErr := r.repository.ReadManifests(ctx)
		if readErr != nil || len(current) == 0 {
			return nil, errors.Join(err, readErr)
		}
		isListed := collectChunks(current)
		for earlierID := range collectChunks(r.Manifests) {
			if !isListed[earlierID] {
				r.expiredChunks.Store(earlierID, nil)
			}
		}
		if isListed[string(id)] {
			return nil, err
		}
	}
	return nil, fmt.Errorf("get %s: %w", formatChunkName(id), ErrExpired)
}

// VerifyChunks downloads and authenticates every chunk that a manifest lists, unless it expires meanwhile.
func (r *Reader) VerifyChunks() (chunkCount int, err error) {
	var intactCount atomic.Int64
	downloads, ctx := errgroup.WithContext(r.ctx)
	downloads.SetLimit(transferCount)
	for id := range collectChunks(r.Manifests) {
		downloads.Go(func() error {
			_, err := r.getChunk(ctx, []byte(id))
			if errors.Is(err, ErrExpired) {
				return nil
			}
			intactCount.Add(1)
			return err
		})
	}
	err = downloads.Wait()
	return int(intactCount.Load()), err
}

func (r *Reader) getCachedChunk(id []byte) ([]byte, error) {
	path := filepath.Join(r.cacheDirectory, formatChunkName(id))
	content, err, _ := r.downloads.Do(path, func() (any, error) {
		content, err := os.ReadFile(path)
		if !errors.Is(err, fs.ErrNotExist) {
			return content, err
		}
		if content, err = r.getChunk(r.ctx, id); err != nil {
			return content, err
		}
		return content, atomicfile.Write(path, content)
	})
	return content.([]byte), err
}

// archiveSource implements archivestore.Source for one archive of a manifest.
type archiveSource struct {
	*Reader
	archive *pb.BackupArchive
}

func (s *archiveSource) OpenSegment(sequence uint64) (io.ReadCloser, error) {
	segment := findSegment(s.archive.Segments, sequence)
	if segment == nil {
		return nil, fmt.Errorf("the backup's manifest lacks segment %d", sequence)
	}
	return joinChunks(segment.Chunks, s.getCachedChunk), nil
}

func (s *archiveSource) OpenSnapshot(origin *pb.StoredChainOrigin) (io.ReadCloser, error) {
	index := slices.IndexFunc(listOrigins(s.archive), matchOrigin(origin))
	if index < 0 {
		return nil, fmt.Errorf("the backup's manifest lacks the snapshot of group=%s at index=%d", origin.Group, origin.Index)
	}
	return joinChunks(s.archive.Origins[index].Chunks, func(id []byte) ([]byte, error) { return s.getChunk(s.ctx, id) }), nil
}

func joinChunks(ids [][]byte, getChunk func(id []byte) ([]byte, error)) io.ReadCloser {
	return io.NopCloser(&chunks.Reader{Receive: func() ([]byte, error) {
		if len(ids) == 0 {
			return nil, io.EOF
		}
		content, err := getChunk(ids[0])
		if err == nil {
			ids = ids[1:]
		}
		return content, err
	}})
}
