package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// readRepository continues the backup that is in the location, which has manifestNames. A damaged manifest stops only
// the pruning, because its chunks are unknown.
func (c *Copier) readRepository(ctx context.Context, manifestNames []string) error {
	manifests, err := c.config.Repository.ReadManifests(ctx)
	if errors.Is(err, errDamaged) && len(manifestNames) > 0 {
		manifests = []Manifest{{name: slices.Max(manifestNames)}}
	} else if err != nil {
		return err
	}
	c.latest, c.isLatestOpen, c.cutTimeMS = Manifest{}, false, 0
	for _, manifest := range manifests {
		c.latest, c.cutTimeMS = manifest, max(c.cutTimeMS, manifest.GetCutTimeMs())
	}
	return c.listStoredChunks(ctx)
}

// listStoredChunks makes the next copy start anew if the latest manifest lacks a chunk.
func (c *Copier) listStoredChunks(ctx context.Context) error {
	names, err := c.config.Repository.objects.ListObjects(ctx, chunkDirectory)
	if err != nil {
		return err
	}
	c.storedChunks, c.isListingDue = make(map[string]bool, len(names)), false
	for _, name := range names {
		if _, isDamaged := c.config.Repository.damagedChunks.Load(name); !isDamaged {
			c.storedChunks[name] = true
		}
	}
	if c.latest.BackupManifest != nil && c.lacksChunks(c.latest.BackupManifest) {
		c.latest.BackupManifest, c.isLatestOpen = nil, false
	}
	return nil
}

// dropMissingChunks is listStoredChunks for the time after a seal. It adds no chunk, so that the pruning spares those
// that a successor of this archive has stored since, and is about to list.
func (c *Copier) dropMissingChunks(ctx context.Context) error {
	known := c.storedChunks
	err := c.listStoredChunks(ctx)
	maps.DeleteFunc(c.storedChunks, func(name string, _ bool) bool { return !known[name] })
	return err
}

func (c *Copier) lacksChunks(manifest *pb.BackupManifest) bool {
	return slices.ContainsFunc(listChunks(manifest), func(id []byte) bool { return !c.storedChunks[formatChunkName(id)] })
}

// selectRetention returns the longer of the configured and the location's retention. They differ until a claim's settings
// have reached the archive, and if the claim was for another backup, such as the one under a mount point.
// It returns 0 if that other backup's retention is unknown.
func (c *Copier) selectRetention(descriptor Descriptor) time.Duration {
	if c.config.IsRetentionRecorded && descriptor.lacksRetention() {
		return 0
	}
	return max(c.config.Retention, time.Duration(descriptor.RetentionNS))
}

// pruneRepository deletes the manifests that have ended before the retention period, and then every unlisted chunk.
// It keeps the manifest of the last cut before that period, which is the state at its start.
func (c *Copier) pruneRepository(ctx context.Context) error {
	if c.retention == 0 {
		return errUnknownRetention
	}
	manifests, err := c.config.Repository.ReadManifests(ctx)
	if err != nil {
		return err
	}
	// A claim may have extended the retention during the copy.
	descriptor, err := c.config.Repository.CheckDescriptor(ctx)
	if err != nil {
		return err
	}
	retention := c.selectRetention(descriptor)
	if retention == 0 {
		return errUnknownRetention
	}
	horizonMS, latestName := c.latest.LastTimeMs-retention.Milliseconds(), c.latest.name
	if err := c.dropMissingChunks(ctx); err != nil {
		return err
	}
	if c.latest.BackupManifest == nil {
		return fmt.Errorf("a chunk of %s has been deleted from the location", latestName)
	}
	var keptCutMS int64
	for _, manifest := range manifests {
		if manifest.CutTimeMs <= horizonMS {
			keptCutMS = max(keptCutMS, manifest.CutTimeMs)
		}
	}
	var expiredNames []string
	isListed := map[string]bool{}
	for _, manifest := range manifests {
		if manifest.LastTimeMs < keptCutMS && manifest.name != latestName {
			expiredNames = append(expiredNames, manifest.name)
			continue
		}
		for _, id := range listChunks(manifest.BackupManifest) {
			isListed[formatChunkName(id)] = true
		}
	}
	if err := c.deleteObjects(ctx, expiredNames); err != nil {
		return err
	}
	var unlistedNames []string
	for name := range c.storedChunks {
		if !isListed[name] {
			unlistedNames = append(unlistedNames, name)
			delete(c.storedChunks, name)
		}
	}
	if err := c.deleteObjects(ctx, unlistedNames); err != nil {
		return err
	}
	c.isPruningDue = false
	return nil
}

func (c *Copier) deleteObjects(ctx context.Context, names []string) error {
	deletions, ctx := errgroup.WithContext(ctx)
	deletions.SetLimit(transferCount)
	for _, name := range names {
		deletions.Go(func() error { return c.config.Repository.objects.DeleteObject(ctx, name) })
	}
	return deletions.Wait()
}
