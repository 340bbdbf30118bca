package cluster

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// revocationEntries is what the ledgers' revocations say about member calls.
type revocationEntries struct {
	// callKeys are those of the finished revocations.
	callKeys map[string]bool
	// removalSequences has the last removal of each name since the backup.
	removalSequences map[string]uint64
}

func (e revocationEntries) listRemovedNames() []string {
	return slices.Sorted(maps.Keys(e.removalSequences))
}

// readSurvivingLedgers calls read for each ledger that report has read.
func (a *Access) readSurvivingLedgers(
	ctx context.Context, report *lossReport, read func(context.Context, *replica.Client) error,
) error {
	for id := uint32(1); int(id) <= a.Config.Settings.LedgerCount; id++ {
		if report.UnreadLedgers[id] != "" {
			continue
		}
		if err := a.readWhileAnswering(ctx, config.RoleLedger, id, read); err != nil {
			return fmt.Errorf("read the revocations and member notes of ledger=%d: %w", id, err)
		}
	}
	return nil
}

// readRevocationEntries omits the removals up to backupSequence.
func (a *Access) readRevocationEntries(
	ctx context.Context, report *lossReport, backupSequence uint64,
) (revocationEntries, error) {
	entries := revocationEntries{callKeys: map[string]bool{}, removalSequences: map[string]uint64{}}
	addEntry := func(entry *pb.RevokedToken) {
		if key, isCall := strings.CutPrefix(entry.TokenId, "call/"); isCall {
			entries.callKeys[key] = true
		}
		if name := entry.RemovedMember; name != "" && entry.RemovalSequence > max(backupSequence, entries.removalSequences[name]) {
			entries.removalSequences[name] = entry.RemovalSequence
		}
	}
	return entries, a.readSurvivingLedgers(ctx, report, func(ctx context.Context, group *replica.Client) error {
		return visitRevocations(ctx, group, addEntry)
	})
}

// deleteUndoneRemovals deletes from entries each name that a ledger has noted as a member since its last removal.
func (a *Access) deleteUndoneRemovals(ctx context.Context, report *lossReport, entries revocationEntries) error {
	return a.readSurvivingLedgers(ctx, report, func(ctx context.Context, group *replica.Client) error {
		for names := range slices.Chunk(entries.listRemovedNames(), reapplyBatchSize) {
			kind := &pb.LedgerQuery_MemberNotes{MemberNotes: &pb.MemberNotes{ClusterId: a.Config.ID, Names: names}}
			result, err := queryLedger(ctx, group, &pb.LedgerQuery{Kind: kind})
			if rejection, _ := errors.AsType[*pb.Error](err); rejection.GetCode() == pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT {
				// A release without notes cannot show that a removal has lasted.
				clear(entries.removalSequences)
				return nil
			} else if err != nil {
				return err
			}
			for _, note := range result.MemberNotes {
				if name := note.Names[0]; note.RemovalSequence >= entries.removalSequences[name] {
					delete(entries.removalSequences, name)
				}
			}
		}
		return nil
	})
}
