package audit

import (
	"fmt"
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// ObserveAcceptedLosses fails the audit for each decision within its period that one of the replicas of group reports.
// No history shows whether the interval before such a decision had confirmed writes. Only the first part of an audit reports it.
func (a *Auditor) ObserveAcceptedLosses(group string, replicas []*pb.ReplicaInfo) {
	if a.GetConfig().Partition.Index != 0 {
		return
	}
	observedEndsMS := map[int64]bool{}
	for _, replica := range replicas {
		for _, loss := range replica.AcceptedLosses {
			if loss.EndMs >= a.GetConfig().SinceMS && !observedEndsMS[loss.EndMs] {
				observedEndsMS[loss.EndMs] = true
				a.findings.addFinding(checkAcceptedLoss, "%s; reconcile that interval with the members, and audit with a later --since",
					DescribeAcceptedLoss(group, loss.StartMs, loss.EndMs))
			}
		}
	}
}

// DescribeAcceptedLoss returns a pb.AcceptedLoss of group as a sentence without its full stop.
func DescribeAcceptedLoss(group string, startMS, endMS int64) string {
	formatTime := func(timeMS int64) string { return time.UnixMilli(timeMS).UTC().Format("2006-01-02T15:04:05.000Z") }
	interval := "before"
	if startMS != 0 {
		interval = "between " + formatTime(startMS) + " and"
	}
	return fmt.Sprintf("%s: an operator has accepted the loss of any write confirmed %s %s", group, interval, formatTime(endMS))
}
