package history

import (
	"slices"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// restoreList holds each restore of a backup and each accepted loss that led to this history, oldest
// first. Positions share it, so it is replaced and never modified.
type restoreList []*pb.StoredRestore

func (l restoreList) isPending() bool { return len(l) > 0 && l[len(l)-1].StartedAtMs == 0 }

// allowsHorizon is false until the retention period has passed since the latest
// restore. Otherwise a backup older than the retention would expire at once.
func (l restoreList) allowsHorizon(horizonMS int64) bool {
	return len(l) == 0 || !l.isPending() && horizonMS >= l[len(l)-1].StartedAtMs
}

// Rebase moves the checkpoint of a backup to firstIndex, and marks the cursors
// that it skips as undone.
func (c *Checkpoint) Rebase(firstIndex uint64) {
	restore := &pb.StoredRestore{BackupIndex: c.position.index, FirstIndex: firstIndex}
	c.position.index, c.position.restores = firstIndex, append(slices.Clone(c.position.restores), restore)
}

// SkipLostCursors marks the cursors between keptCursor and firstCursor as undone by an accepted loss. It is called
// after the BeginEntry of a cursor above firstCursor, and not while a restore is pending.
func (h *History) SkipLostCursors(keptCursor, firstCursor uint64) {
	// The loss does not defer the horizon any further than the last restore does.
	skipped := &pb.StoredRestore{BackupIndex: keptCursor, FirstIndex: firstCursor, StartedAtMs: 1, IsAcceptedLoss: true}
	if count := len(h.entry.restores); count > 0 {
		skipped.StartedAtMs = h.entry.restores[count-1].StartedAtMs
	}
	h.entry.restores = append(slices.Clone(h.entry.restores), skipped)
}

// IsRestorePending reports whether no entry with a time has been applied since Rebase.
func (h *History) IsRestorePending() bool {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.applied.restores.isPending()
}

// CompleteRestore reports whether the current entry is the first since Rebase,
// and then records its time. It is called after BeginEntry.
func (h *History) CompleteRestore() bool {
	if !h.entry.restores.isPending() {
		return false
	}
	restores := slices.Clone(h.entry.restores)
	latest := restores[len(restores)-1]
	restores[len(restores)-1] = &pb.StoredRestore{
		BackupIndex: latest.BackupIndex, FirstIndex: latest.FirstIndex, StartedAtMs: max(h.entry.timeMS, 1),
	}
	h.entry.restores = restores
	return true
}

// checkCursorSurvived refuses a cursor whose holder may have read records that a restore or an accepted loss has undone.
func (h *History) checkCursorSurvived(cursor uint64) error {
	h.mutex.RLock()
	restores := h.applied.restores
	h.mutex.RUnlock()
	for _, restore := range restores {
		if restore.BackupIndex < cursor && cursor < restore.FirstIndex {
			cause := "a restore"
			if restore.IsAcceptedLoss {
				cause = "an accepted loss of data"
			}
			rejection := pb.NewError(pb.ErrorCode_ERROR_CODE_CURSOR_EXPIRED,
				"cursor=%d is from before %s, which undid every event after cursor=%d", cursor, cause, restore.BackupIndex)
			rejection.BackupCursor = restore.BackupIndex
			return rejection
		}
	}
	return nil
}
