package recovery

import (
	"context"
	"fmt"
	"time"

	"github.com/cervane/cervane/internal/server/backup"
)

// Verification describes a state that a restore would produce.
type Verification struct {
	ClusterID  string    `json:"cluster_id"`
	CapturedAt time.Time `json:"captured_at"`
	// ObjectCount counts the objects of all periods, each of which has been authenticated.
	ObjectCount int             `json:"object_count"`
	Groups      []VerifiedGroup `json:"groups"`
}

// VerifiedGroup describes the replayed state of one group.
type VerifiedGroup struct {
	Group string `json:"group"`
	// EntryCount counts the entries that have been applied to the snapshot.
	EntryCount int    `json:"entry_count"`
	Cursor     uint64 `json:"cursor"`
	// Digest is the value that the group's replicas had at that cursor.
	Digest string `json:"digest"`
}

// Verify authenticates every object of the backup, replays state as Restore does, and requires the days that
// state has moved.
func (b *Backup) Verify(ctx context.Context, state *backup.State) (verification Verification, err error) {
	verification = Verification{ClusterID: b.ClusterID, CapturedAt: state.Time.UTC()}
	if err := checkStateTime(state.Time, time.Now()); err != nil {
		return verification, err
	}
	if _, err := b.chooseFirstIndex(ctx, 0, time.Now()); err != nil {
		return verification, err
	}
	// The replay comes first, because the retention may delete the state during a long download.
	replayed, err := b.replayState(ctx, state)
	if err != nil {
		return verification, err
	}
	var movedDays []MovedDay
	for _, group := range replayed.groups {
		movedDays = append(movedDays, group.movedDays...)
		verification.Groups = append(verification.Groups, VerifiedGroup{
			Group: group.id.GetGroupName(), EntryCount: group.entryCount, Cursor: group.position.GetCursor(),
			Digest: fmt.Sprintf("%016x", group.position.Digest),
		})
	}
	if err := replayed.Close(); err != nil {
		return verification, err
	}
	if verification.ObjectCount, err = b.VerifyChunks(); err != nil || b.repository == nil || b.SkipsMovedDays {
		return verification, err
	}
	recordCount, err := verifyMovedDays(ctx, b.repository, movedDays)
	verification.ObjectCount += recordCount
	return verification, err
}
