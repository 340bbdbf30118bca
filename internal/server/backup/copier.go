package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/replication/archivestore"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// maxManifestPeriod bounds the size of a manifest, which each copy writes again, and the excess over the retention.
	maxManifestPeriod = time.Hour
	// maxPinDuration is how long the archives keep their segments for a location that fails. A longer failure
	// leaves a period to which the cluster cannot be restored, instead of a full disk.
	maxPinDuration = time.Hour
	// The chunks are listed once in as many copies as the list has pages of listPageSize names.
	listPageSize = 1000
)

// ErrNoCut reports a copy that is stored, but does not end with a consistent cut.
var ErrNoCut = errors.New("the copy ends without a consistent cut")

// CopierConfig connects a Copier to a cluster and to its backup.
type CopierConfig struct {
	Repository *Repository
	// GetSettings returns those of the cluster file.
	GetSettings   func() config.Settings
	GetConnection func(archive config.NodeID) grpc.ClientConnInterface
	// Retention is the period within which the cluster can be restored. A longer one of the location takes precedence.
	Retention time.Duration
	// IsRetentionRecorded is true if the claim has stored Retention in the location. A backup without a retention has then
	// taken the place of the claimed one.
	IsRetentionRecorded bool
}

// Copier extends a backup. It is not safe for concurrent use.
type Copier struct {
	config CopierConfig
	// storedChunks holds the name of each chunk in the repository. It is nil until the repository has been read.
	storedChunks map[string]bool
	// copyCountSinceListing counts the copies since the last periodic listing.
	copyCountSinceListing int
	// isListingDue makes the next copy list the chunks.
	isListingDue bool
	// isUnclaimed is the Descriptor.IsUnclaimed of the last copy.
	isUnclaimed bool
	// retention applied at the start of the last copy. It is 0 if it is unknown.
	retention time.Duration
	// latest is the last manifest. Its files are complete, unless its BackupManifest is nil.
	latest Manifest
	// isLatestOpen is true if this Copier has written latest, and so may replace it.
	isLatestOpen bool
	// isPruningDue is set by each new manifest.
	isPruningDue bool
	cutTimeMS    int64
	// copiedCatalogs are those of the last copy that this Copier has stored.
	copiedCatalogs []*pb.StoredArchiveCatalog
	// pinned keeps the segments that follow the last copy.
	pinned   []*remoteCheckpoint
	pinnedAt time.Time
}

// NewCopier performs no I/O.
func NewCopier(config CopierConfig) *Copier { return &Copier{config: config} }

// Close lets the archives remove the segments that have not been copied.
func (c *Copier) Close() {
	closeCheckpoints(c.pinned)
	c.pinned = nil
}

func closeCheckpoints(checkpoints []*remoteCheckpoint) {
	for _, checkpoint := range checkpoints {
		if checkpoint != nil {
			checkpoint.cancel()
		}
	}
}

// GetCutTimeMS returns the time of the backup's last consistent cut, or 0.
func (c *Copier) GetCutTimeMS() int64 { return c.cutTimeMS }

// CopyArchives seals every archive and stores what the backup lacks. Without an error, the backup then has a
// consistent cut with every write that was confirmed before the call. ctx must stay live until the next call.
func (c *Copier) CopyArchives(ctx context.Context) error {
	if time.Since(c.pinnedAt) > maxPinDuration {
		c.Close()
	}
	if err := c.refreshRepository(ctx); err != nil {
		return err
	}
	sealed, err := c.sealArchives(ctx)
	if err != nil {
		return err
	}
	// An archive that is cut off has nothing to add, and may have a successor that writes to the location.
	catalogs := sealed.listCatalogs()
	if sealed.cutErr != nil && slices.EqualFunc(catalogs, c.copiedCatalogs, func(a, b *pb.StoredArchiveCatalog) bool { return proto.Equal(a, b) }) {
		closeCheckpoints(sealed.checkpoints)
		return sealed.cutErr
	}
	if err := c.storeManifest(ctx, sealed); err != nil {
		closeCheckpoints(sealed.checkpoints)
		if status.Code(err) == codes.DataLoss {
			// The next manifest starts after the damaged file.
			c.Close()
			c.latest.BackupManifest, c.isLatestOpen = nil, false
		}
		return err
	}
	c.Close()
	c.pinned, c.pinnedAt, c.copiedCatalogs = sealed.checkpoints, time.Now(), catalogs
	// Only a backup with a present cut loses older ones. No group renews its lease with an archive that has been replaced.
	if sealed.cutErr != nil || !c.isPruningDue {
		return sealed.cutErr
	}
	return c.pruneRepository(ctx)
}

// refreshRepository reads the repository again unless it still has the latest manifest. Another copy of the backup can
// take the place of the known one, as when a file system is mounted after the archive has started.
func (c *Copier) refreshRepository(ctx context.Context) error {
	descriptor, isNew, err := c.config.Repository.openLocation(ctx)
	c.retention = c.selectRetention(descriptor)
	if err == nil && descriptor.isRecovered {
		descriptor.RetentionNS, descriptor.IsUnclaimed = c.retention.Nanoseconds(), c.isUnclaimed
		err = c.config.Repository.writeDescriptor(ctx, descriptor)
	}
	if err != nil {
		return err
	}
	c.isUnclaimed = descriptor.IsUnclaimed
	names, err := c.config.Repository.objects.ListObjects(ctx, manifestDirectory)
	c.copyCountSinceListing++
	switch {
	case err != nil:
		return err
	case isNew || c.storedChunks == nil || !slices.Contains(names, c.latest.name):
		return c.readRepository(ctx, names)
	case c.isListingDue || c.copyCountSinceListing*listPageSize >= len(c.storedChunks):
		// Something else may have deleted a chunk.
		c.copyCountSinceListing = 0
		return c.listStoredChunks(ctx)
	}
	return nil
}

// sealedArchives holds an open checkpoint of each archive that answers. Without cutErr, every archive does.
type sealedArchives struct {
	checkpoints []*remoteCheckpoint
	// groups lists the groups of each archive.
	groups [][]string
	timeMS int64
	// cutErr is nil if the checkpoints form a consistent cut.
	cutErr error
}

func (s *sealedArchives) listCatalogs() (catalogs []*pb.StoredArchiveCatalog) {
	for _, checkpoint := range s.checkpoints {
		catalogs = append(catalogs, checkpoint.Catalog)
	}
	return catalogs
}

// listGroupsByArchive returns the names of each archive's groups.
func listGroupsByArchive(settings config.Settings) [][]string {
	groups := make([][]string, settings.ArchiveCount)
	for _, id := range settings.ListGroups() {
		if archive, hasArchive := settings.GetArchiveID(id); hasArchive {
			groups[archive.Member-1] = append(groups[archive.Member-1], id.GetGroupName())
		}
	}
	return groups
}

func parseCluster(deployment *pb.BackupDeployment) (*config.Cluster, error) {
	return config.ParseCluster("the backup's "+config.ClusterFileName, deployment.GetClusterFile())
}

func (c *Copier) sealArchives(ctx context.Context) (_ *sealedArchives, err error) {
	expectedGroups := listGroupsByArchive(c.config.GetSettings())
	sealed := &sealedArchives{checkpoints: make([]*remoteCheckpoint, len(expectedGroups))}
	defer func() {
		if err != nil {
			closeCheckpoints(sealed.checkpoints)
		}
	}()
	needsBarrier := len(expectedGroups) > 1
	err = runForEachArchive(len(expectedGroups), func(index int, id config.NodeID) (err error) {
		sealed.checkpoints[index], err = openCheckpoint(ctx, id, c.config.GetConnection(id), needsBarrier)
		return err
	})
	sealed.checkpoints = slices.DeleteFunc(sealed.checkpoints, func(checkpoint *remoteCheckpoint) bool { return checkpoint == nil })
	if len(sealed.checkpoints) == 0 {
		return nil, err
	}
	for _, checkpoint := range sealed.checkpoints {
		sealed.timeMS = max(sealed.timeMS, checkpoint.Catalog.GetTimeMs())
	}
	if err != nil {
		// The groups of the other archives are still copied, whatever the result of their barriers.
		sealed.groups, sealed.cutErr = expectedGroups, fmt.Errorf("%w: %w", ErrNoCut, err)
		_ = sealed.endBarriers()
		return sealed, nil
	}
	cluster, err := parseCluster(sealed.checkpoints[0].Deployment)
	if err != nil {
		return nil, err
	}
	if sealed.groups = listGroupsByArchive(cluster.Settings); len(sealed.groups) != len(expectedGroups) {
		return nil, fmt.Errorf("the cluster file of %s has archive_count=%d, expected %d",
			config.BackupArchiveID, len(sealed.groups), len(expectedGroups))
	}
	if needsBarrier {
		sealed.cutErr = sealed.endBarriers()
	}
	var blockingGroups []string
	for index, checkpoint := range sealed.checkpoints {
		blockingGroups = append(blockingGroups, archivestore.ListBlockingGroups(checkpoint.Catalog, sealed.groups[index])...)
	}
	if len(blockingGroups) > 0 {
		sealed.cutErr = fmt.Errorf("%w: not attached to the log archive: %s", ErrNoCut, strings.Join(blockingGroups, ", "))
	}
	return sealed, nil
}

func runForEachArchive(archiveCount int, run func(index int, id config.NodeID) error) error {
	if archiveCount == 0 {
		return errors.New(`the cluster has no log archive; add one with "cervane cluster add archive"`)
	}
	var group errgroup.Group
	for index := range archiveCount {
		group.Go(func() error {
			id := config.NodeID{Role: config.RoleArchive, Member: uint32(index + 1)}
			if err := run(index, id); err != nil {
				return fmt.Errorf("%s: %w", id, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// endBarriers follows the seal of every archive, so all intact barriers overlap.
func (s *sealedArchives) endBarriers() error {
	err := runForEachArchive(len(s.checkpoints), func(index int, _ config.NodeID) error {
		isIntact, err := s.checkpoints[index].endBarrier()
		if err == nil && !isIntact && len(s.groups[index]) > 0 {
			return fmt.Errorf("a group has detached, or the archives took more than %s to seal", maxBarrierDuration)
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNoCut, err)
	}
	return nil
}

// storeManifest uploads the new files, and then the manifest that lists them.
func (c *Copier) storeManifest(ctx context.Context, sealed *sealedArchives) (err error) {
	next := &pb.BackupManifest{
		Deployment: sealed.checkpoints[0].Deployment, FirstTimeMs: sealed.timeMS, LastTimeMs: sealed.timeMS, RetentionNs: c.retention.Nanoseconds(),
	}
	isExtension := c.canExtendLatest(sealed)
	if isExtension {
		next.FirstTimeMs, next.CutTimeMs, next.Barriers = c.latest.FirstTimeMs, c.latest.CutTimeMs, slices.Clone(c.latest.Barriers)
	}
	if next.Archives, err = c.copyAllFiles(ctx, sealed.checkpoints, isExtension); err != nil {
		return err
	}
	if err := c.recordCut(next, sealed); err != nil {
		return err
	}
	encoded, err := proto.Marshal(next)
	if err != nil {
		return err
	}
	name := formatManifestName(c.latest.name)
	if err := c.config.Repository.putEncrypted(ctx, name, encoded); err != nil {
		return err
	}
	if err := c.confirmManifest(ctx, Manifest{BackupManifest: next, name: name}); err != nil {
		return err
	}
	replaced := c.latest
	c.latest, c.isLatestOpen, c.cutTimeMS = Manifest{BackupManifest: next, name: name}, true, max(c.cutTimeMS, next.CutTimeMs)
	if !isExtension {
		c.isPruningDue = true
		return nil
	}
	return c.config.Repository.objects.DeleteObject(ctx, replaced.name)
}

// confirmManifest deletes written, and fails, if the location lacks one of its chunks. A location that still has the
// preceding manifest has not been exchanged during the copy, which spares the list of all chunks.
func (c *Copier) confirmManifest(ctx context.Context, written Manifest) error {
	objects := c.config.Repository.objects
	names, err := objects.ListObjects(ctx, manifestDirectory)
	if err != nil || slices.Contains(names, c.latest.name) {
		return err
	}
	if err := c.dropMissingChunks(ctx); err != nil || !c.lacksChunks(written.BackupManifest) {
		return err
	}
	c.storedChunks = nil
	return errors.Join(errors.New("the backup's location has changed during the copy"), objects.DeleteObject(ctx, written.name))
}

func (c *Copier) canExtendLatest(sealed *sealedArchives) bool {
	if !c.isLatestOpen || !proto.Equal(c.latest.Deployment, sealed.checkpoints[0].Deployment) ||
		sealed.timeMS-c.latest.FirstTimeMs >= min(maxManifestPeriod, cmp.Or(c.retention, c.config.Retention)).Milliseconds() {
		return false
	}
	return slices.EqualFunc(c.latest.Archives, sealed.checkpoints, isContinuedBy)
}

// recordCut adds the last cut among the new segments to next.
func (c *Copier) recordCut(next *pb.BackupManifest, sealed *sealedArchives) error {
	if sealed.cutErr == nil {
		next.CutTimeMs = sealed.timeMS
	}
	switch archive := next.Archives[0]; {
	case len(next.Archives) > 1 && sealed.cutErr == nil:
		barrier := &pb.BackupBarrier{TimeMs: sealed.timeMS}
		for _, archive := range next.Archives {
			barrier.Sequences = append(barrier.Sequences, getLastSegment(archive.Segments).Sequence)
		}
		next.Barriers = append(next.Barriers, barrier)
	case len(sealed.groups) == 1 && sealed.cutErr != nil:
		query := newCutQuery(sealed.checkpoints[0], archive, sealed.groups[0])
		if c.latest.BackupManifest != nil && isContinuedBy(c.latest.Archives[0], sealed.checkpoints[0]) {
			query.FirstSequence = max(query.FirstSequence, getLastSegment(c.latest.Archives[0].Segments).Sequence+1)
		}
		cut, err := archivestore.FindLastCut(query)
		if cut != nil {
			next.CutTimeMs = cut.Time.UnixMilli()
		}
		return err
	}
	return nil
}
