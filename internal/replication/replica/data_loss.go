package replica

import (
	"cmp"
	"context"

	"google.golang.org/grpc/metadata"

	"github.com/cervane/cervane/internal/replication/replica/core"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// queryWitnesses answers core.Output.NeedsWitnessReport.
func (n *Node) queryWitnesses() {
	// Without a report, a restored replica waits for its permit or for a majority that serves.
	if n.isUnpermitted && n.store.History.IsRestorePending() {
		return
	}
	n.waitForArchiveAfterReboot()
	report, silent := n.config.QueryWitnesses(n.ctx)
	if n.config.Permit == PermitRestore {
		// The groups of a backup capture their snapshots at different times.
		report.CommittedTimeMs, report.CommittedTerm, report.CommittedIndex = 0, 0, 0
		report.SavedCommit, report.Terms, report.IsArchiveSilent, silent = nil, nil, false, nil
	}
	n.markerMutex.Lock()
	defer n.markerMutex.Unlock()
	marker := n.readMarker()
	stored := core.GetCommitBound(marker)
	merged, saved := stored.Merge(core.GetCommitBound(report)), core.SelectLaterCommit(marker.SavedCommit, report.SavedCommit)
	if merged != stored || saved != marker.SavedCommit {
		marker.CommittedTimeMs, marker.CommittedTerm, marker.CommittedIndex, marker.SavedCommit = merged.TimeMS, merged.Term, merged.Index, saved
		n.replaceMarker(marker)
	}
	n.driveCore(func(now core.Instant) {
		n.silentWitnesses = silent
		n.core.ReceiveWitnessReport(now, report)
	})
}

// discardSupersededBounds follows the quarantine of a disk with another history than the group serves. No log reaches
// the commits of that disk, so their bounds would fence the member and each peer that restarts. The marker of a
// core.ErrLostCommit stays, and so does the voting record of the last run that has served. Every worker has ended.
func (n *Node) discardSupersededBounds() {
	if marker := n.readMarker(); marker.CommittedTimeMs != core.LostCommitBound.TimeMS {
		n.replaceMarker(&pb.WitnessReport{UncheckedGaps: marker.UncheckedGaps, AcceptedTimeMs: marker.AcceptedTimeMs})
	}
	if n.records == nil {
		return
	}
	record := n.records.stored
	record.Committed = n.records.initialCommit
	if err := n.records.writeReplicaRecord(record); err != nil {
		n.config.Logger.Warn("cannot remove a quarantined commit from the voting record", "path", n.config.RecordPath, "error", err)
	}
}

// AcceptDataLoss implements the group service.
func (s *service) AcceptDataLoss(ctx context.Context, _ *pb.GroupEmpty) (*pb.GroupEmpty, error) {
	n := s.node
	return &pb.GroupEmpty{}, s.serveCall(ctx, allowAdmin, func(context.Context, Caller) error {
		headers, _ := metadata.FromIncomingContext(ctx)
		var incarnations []uint64
		var acceptedTerm, agreedTerm uint64
		err := cmp.Or(decodeHeader(headers, incarnationsHeader, &incarnations), decodeHeader(headers, acceptedTermHeader, &acceptedTerm),
			decodeHeader(headers, agreedTermHeader, &agreedTerm))
		if err != nil {
			return err
		}
		n.markerMutex.Lock()
		defer n.markerMutex.Unlock()
		var marker *pb.WitnessReport
		var obstacleErr, refusalErr error
		n.driveCore(func(now core.Instant) {
			if _, isReplaceable := n.core.GetReplaceableLog(); isReplaceable || len(headers.Get(absentArchiveHeader)) == 0 {
				obstacleErr = n.getRebuildObstacle()
			}
			if obstacleErr != nil {
				return
			}
			n.core.ObserveAcceptedTerm(acceptedTerm)
			n.core.SetAgreedTerm(agreedTerm)
			n.core.SetUnfinishedUpgrade(len(headers.Get(unfinishedUpgradeHeader)) > 0)
			var isAccepted bool
			if isAccepted, refusalErr = n.core.AcceptComparedLoss(now, incarnations); isAccepted {
				marker = n.core.GetAcceptanceBound().BuildReport()
				marker.AcceptedTimeMs = n.core.GetAcceptedTimeMS()
			}
		})
		if obstacleErr != nil {
			return convertRebuildObstacle(obstacleErr)
		}
		if refusalErr != nil {
			return convertComparisonError(refusalErr)
		}
		if marker != nil {
			n.replaceMarker(marker)
		}
		return nil
	})
}
