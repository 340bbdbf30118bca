package outcome

import (
	"context"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxMarkerPagesPerCall keeps upgradeMarkers from delaying the other work of CollectRefusals.
const maxMarkerPagesPerCall = 16

// markerUpgrade is the progress of upgradeMarkers on one ledger.
type markerUpgrade struct {
	pageToken  string
	isComplete bool
}

// upgradeMarkers has ledger store its markers from before version 4 as used IDs, so that they outlive
// history. It advances past a page only after it has read that page without such a marker.
func (t *Tracker) upgradeMarkers(ctx context.Context, ledger uint32) {
	progress := &t.markerUpgrades[ledger]
	sendCommand := func(markers *pb.LegacyMarkers) {
		command := &pb.LedgerCommand{Kind: &pb.LedgerCommand_UpgradeMarkers{UpgradeMarkers: markers}}
		t.environment.ExecuteOnLedger(ctx, ledger, []*pb.LedgerCommand{command}, probeTimeout)
	}
	for pageCount := 0; pageCount < maxMarkerPagesPerCall && !progress.isComplete; pageCount++ {
		query := &pb.LedgerQuery{Kind: &pb.LedgerQuery_LegacyMarkers{LegacyMarkers: progress.pageToken}}
		switch result := t.environment.QueryLedger(ctx, ledger, query, probeTimeout); {
		case result.GetLegacyMarkers() == nil:
			return
		case len(result.LegacyMarkers.SubmissionIds) > 0:
			sendCommand(result.LegacyMarkers)
			return
		case len(result.NextPageToken) > 0:
			progress.pageToken = string(result.NextPageToken)
		default:
			progress.isComplete = true
			// A search of one page costs less than a commit.
			if progress.pageToken != "" {
				sendCommand(&pb.LegacyMarkers{IsComplete: true})
			}
		}
	}
}
