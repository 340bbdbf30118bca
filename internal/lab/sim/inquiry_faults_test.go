package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/operator/audit"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/longtest"
)

// inquiryOutageEnd leaves the reachable ledgers over 20 s after the random faults and the last first timeout.
const inquiryOutageEnd = 50 * time.Second

func TestInquiriesUnderFaults(t *testing.T) {
	longtest.SkipIfShort(t)
	// After a parallel reveal, a third ledger relays its claim before any inquiry.
	t.Run("serial reveal", func(t *testing.T) {
		runScriptSeeds(t, func(w *world) {
			w.isRevealSerial = true
			runInquiriesUnderFaults(w)
		}, "secrets found by an inquiry", "refunds proven by an inquiry", "forwarded polls", "escrows of unknown fate")
	})
	t.Run("parallel reveal", func(t *testing.T) {
		runScriptSeeds(t, runInquiriesUnderFaults, "refunds proven by an inquiry", "forwarded polls")
	})
}

// runInquiriesUnderFaults adds an outage of every shard, with that of a ledger or of a link, at one leg's transition.
func runInquiriesUnderFaults(w *world) {
	w.scheduleEvent(w.drawDuration(time.Second, loadDuration/2), func() {
		trigger, runAgents := drawElement(w, []pb.LegState{pb.LegLocked, pb.LegClaimed, pb.LegClaimed}), w.onLegEvent
		w.onLegEvent = func(ledger uint32, event *pb.LegEvent) {
			runAgents(ledger, event)
			others := (wire.NewLedgerSet(event.Terms.Ledgers...) &^ wire.NewLedgerSet(ledger)).ListLedgers()
			if event.Status.State == trigger && event.Terms.RefundGuard && w.now < loadDuration &&
				len(others) >= min(2, len(w.ledgers)-1) {
				w.onLegEvent = runAgents
				w.startInquiryOutage(ledger, drawElement(w, others))
			}
		}
	})
	w.runRandomFaults()
}

// startInquiryOutage keeps the ledger isolated from hearing anything until the shards, and source or its link, fail.
func (w *world) startInquiryOutage(source, isolated uint32) {
	inside := listProcesses(w.ledgers[isolated-1].members)
	endIsolation := w.addLinkFault(&linkFault{sources: w.listOthers(inside), destinations: inside, lossPercent: 100})
	w.healedAt = max(w.healedAt, inquiryOutageEnd)
	w.scheduleEvent(w.drawDuration(0, 2*time.Second), func() {
		endIsolation()
		w.hasLongShardOutage = true
		ends, deadLedger := []func(){w.killMembers(w.listCoordinators(), false)}, uint32(0)
		cutPeer, outage := source, audit.Outage{
			Ledger: source, StartMS: w.getWallTime().Milliseconds(),
			EndMS: (w.getWallTime() + inquiryOutageEnd - w.now).Milliseconds(),
		}
		if len(w.ledgers) == 2 || w.drawPercent(75) {
			deadLedger, cutPeer = source, w.workload.drawLedger()
			ends = append(ends, w.killMembers(w.ledgers[source-1].members, false))
			w.auditor.ObserveOutage(outage)
		}
		// A third running ledger connects the two.
		isCut := cutPeer != isolated && (deadLedger == 0 || len(w.ledgers) > 3)
		if isCut {
			ends = append(ends, w.addLinkFault(&linkFault{
				sources: inside, destinations: listProcesses(w.ledgers[cutPeer-1].members), lossPercent: 100,
			}))
		}
		w.scheduleEvent(inquiryOutageEnd-w.now, func() {
			if w.statistics["fault: long outage"] == 0 {
				w.checkHeldEscrows(deadLedger)
			} else if isCut && cutPeer != deadLedger && (deadLedger != 0 || len(w.ledgers) == 3) {
				// That outage may be of the only connecting ledger.
				outage.Ledger = isolated
				w.auditor.ObserveOutage(outage)
			}
			for _, end := range ends {
				end()
			}
		})
	})
}

// checkHeldEscrows requires that each escrow outside deadLedger is one that no protocol could release.
func (w *world) checkHeldEscrows(deadLedger uint32) {
	for _, a := range w.rules.attempts {
		terms := a.record.GetTerms()
		var reachableStates []pb.LegState
		for index, state := range a.legStates {
			if terms.Ledgers[index] != deadLedger {
				reachableStates = append(reachableStates, state)
			}
		}
		if !slices.Contains(reachableStates, pb.LegLocked) {
			continue
		}
		if len(reachableStates) == len(a.legStates) || len(slices.Compact(reachableStates)) > 1 {
			w.failRun("release", "submission_id=%s on ledgers=%v has leg states %v while only ledger=%d is down",
				terms.SubmissionId, terms.Ledgers, a.legStates, deadLedger)
		}
		w.statistics["escrows of unknown fate"]++
	}
}
