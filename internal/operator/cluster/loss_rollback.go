package cluster

import (
	"context"
	"errors"

	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/replication/replica/core"
)

var errAcceptedLoss = errors.New(`the group has lost data, which "cluster accept-loss" has accepted since the backup`)

// checkAcceptedLoss returns errAcceptedLoss if group may have lost records that followed the snapshot. Its history cannot
// show that if it still has all of the snapshot's.
func (p groupPosition) checkAcceptedLoss(ctx context.Context, group *replica.Client) error {
	var (
		term  uint64
		cause string
	)
	for _, member := range group.GetStatus(ctx) {
		term, cause = max(term, member.Term), max(cause, member.Error)
	}
	if term == 0 {
		return errors.New("no member has reported its term: " + cause)
	}
	if core.HasAcceptedLossSince(term, p.term, p.wallTimeMS) {
		return errAcceptedLoss
	}
	return nil
}
