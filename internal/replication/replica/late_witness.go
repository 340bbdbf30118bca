package replica

import (
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/replica/core"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// lateWitnessInterval separates the questions to a witness that was silent at a start.
	lateWitnessInterval = time.Second
	// maxUncheckedGapCount bounds the starts that a member keeps for a witness that stays silent.
	maxUncheckedGapCount = 16
)

// gapCheck is a start of the group, and the witnesses that have not answered about it.
type gapCheck struct {
	gap       *pb.RestartGap
	witnesses []Witness
}

// observeRestartGap hands the member's gap to runGapChecks once the Core knows it. The caller holds coreMutex.
func (n *Node) observeRestartGap(now core.Instant) {
	if len(n.silentWitnesses) == 0 {
		return
	}
	if gap := n.core.GetRestartGap(now); gap != nil {
		n.newGapChecks.push(&gapCheck{gap: gap, witnesses: n.silentWitnesses})
		n.silentWitnesses = nil
	}
}

// runGapChecks asks the witnesses that were silent at this start, and every witness about the stored gaps of earlier
// ones. The member stops if one knows a commit that the group has lost.
func (n *Node) runGapChecks(stored []*pb.RestartGap) {
	var checks []*gapCheck
	for _, gap := range stored {
		checks = append(checks, &gapCheck{gap: gap, witnesses: n.config.ListWitnesses()})
	}
	n.workers.Go(func() { n.repeatGapChecks(checks) })
	for added := n.newGapChecks.waitForItems(n.ctx); added != nil; added = n.newGapChecks.waitForItems(n.ctx) {
		n.updateUncheckedGaps(func(gaps []*pb.RestartGap) []*pb.RestartGap { return appendGap(gaps, added[0].gap) })
		n.workers.Go(func() { n.repeatGapChecks(added[:1]) })
	}
}

// appendGap replaces the open gaps that lie between the same entries as added.
func appendGap(gaps []*pb.RestartGap, added *pb.RestartGap) []*pb.RestartGap {
	gaps = slices.DeleteFunc(gaps, func(gap *pb.RestartGap) bool {
		isInside := added.EndMs != 0 && added.StartTerm < gap.EndTerm && gap.EndTerm < added.EndTerm
		return gap.EndMs == 0 && (isInside || gap.EndTerm == added.EndTerm)
	})
	return append(gaps[max(len(gaps)+1-maxUncheckedGapCount, 0):], added)
}

// storeOpenGap precedes each write of the log until it returns true, so that no crash leaves an entry of this start
// without its gap. It writes no marker under a permit, which that would override before the member has a log.
func (n *Node) storeOpenGap() (isSurveyOver bool) {
	n.markerMutex.Lock()
	defer n.markerMutex.Unlock()
	n.coreMutex.Lock()
	gap := n.core.GetOpenRestartGap(n.readClocks())
	needsCheck := len(n.silentWitnesses) > 0 && !n.core.HasAcceptedDataLoss()
	n.coreMutex.Unlock()
	if gap != nil && needsCheck {
		marker := n.readMarker()
		marker.UncheckedGaps = appendGap(marker.UncheckedGaps, gap)
		if n.config.Permit == PermitNone || n.hasMarker() {
			n.replaceMarker(marker)
		} else {
			n.writeGenesisGaps(marker.UncheckedGaps)
		}
	}
	return gap != nil
}

func (n *Node) repeatGapChecks(checks []*gapCheck) {
	for len(checks) > 0 && wait.SleepUnlessDone(n.ctx, lateWitnessInterval) {
		// A fenced member may not have set its clock.
		if n.isCaughtUp.Load() {
			checks = slices.DeleteFunc(checks, n.checkGap)
		}
	}
}

// completeOpenGap replaces check.gap, also in the marker, with the result of core.Core.CompleteRestartGap, which may be nil.
func (n *Node) completeOpenGap(check *gapCheck) (isReplaced bool) {
	var completed *pb.RestartGap
	isPending := true
	n.driveCore(func(core.Instant) { completed, isPending = n.core.CompleteRestartGap(check.gap) })
	if isPending {
		return false
	}
	n.updateUncheckedGaps(func(gaps []*pb.RestartGap) []*pb.RestartGap {
		if index := slices.IndexFunc(gaps, func(gap *pb.RestartGap) bool { return proto.Equal(gap, check.gap) }); index >= 0 {
			gaps[index] = completed
		}
		return slices.DeleteFunc(gaps, func(gap *pb.RestartGap) bool { return gap == nil })
	})
	check.gap = completed
	return true
}

// checkGap asks each witness of check once, and reports whether all have answered.
func (n *Node) checkGap(check *gapCheck) (isComplete bool) {
	if check.gap.EndMs == 0 && !n.completeOpenGap(check) {
		return false
	}
	if check.gap == nil {
		return true
	}
	query := &pb.WitnessQuery{RestartTimeMs: check.gap.EndMs, RestartAgeMs: n.GetTimeMS() - check.gap.MemberStartMs}
	var calls sync.WaitGroup
	for index, witness := range check.witnesses {
		calls.Go(func() {
			if report, err := witness(n.ctx, query); err == nil && !report.GetIsReplaying() {
				n.driveCore(func(core.Instant) { n.core.ReceiveLateWitnessReport(check.gap, report) })
				check.witnesses[index] = nil
			}
		})
	}
	calls.Wait()
	check.witnesses = slices.DeleteFunc(check.witnesses, func(witness Witness) bool { return witness == nil })
	if len(check.witnesses) > 0 || n.ctx.Err() != nil {
		return false
	}
	n.updateUncheckedGaps(func(gaps []*pb.RestartGap) []*pb.RestartGap {
		return slices.DeleteFunc(gaps, func(gap *pb.RestartGap) bool { return gap.EndMs == check.gap.EndMs })
	})
	return true
}

func (n *Node) updateUncheckedGaps(update func(gaps []*pb.RestartGap) []*pb.RestartGap) {
	n.markerMutex.Lock()
	defer n.markerMutex.Unlock()
	marker := n.readMarker()
	marker.UncheckedGaps = update(marker.UncheckedGaps)
	n.replaceMarker(marker)
}
