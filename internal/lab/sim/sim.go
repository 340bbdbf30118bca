// Package sim runs a whole cluster from a seed, on one goroutine and in simulated
// time: the production replica core, storage, ledger, watcher, coordinator, finder
// and outcome logic, with a simulated network, disks, clocks and faults.
//
// Package audit checks the five promises, and rules.go and reference.go check the
// safety rules directly. A seed replays exactly. Cluster lets a test drive the same
// simulation, for cases that need exact timing. See README.md.
package sim

import (
	"fmt"
	"io"
	"log/slog"
	"runtime/debug"
	"slices"
	"time"

	"github.com/cervane/cervane/internal/operator/audit"
	"github.com/cervane/cervane/internal/settlement/coordinator"
	"github.com/cervane/cervane/internal/settlement/ledger"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// Clients start work during loadDuration, and faults strike during faultDuration.
	loadDuration  = 14 * time.Second
	faultDuration = 18 * time.Second
	// recoveryTimeout is the time after the last fault by which every member must serve again.
	recoveryTimeout = 15 * time.Second
)

// Violation is the failure of a run.
type Violation struct {
	// Rule is a safety rule such as "S4", or the name of another check.
	Rule    string
	Time    time.Duration
	Message string
}

func (v *Violation) Error() string { return fmt.Sprintf("%s at %s: %s", v.Rule, v.Time, v.Message) }

// Result describes a run, complete or not.
type Result struct {
	// Digest covers every committed entry and the number of events.
	Digest uint64
	// Statistics counts what the run exercised.
	Statistics map[string]int
}

// Run simulates the cluster of seed. Its error is a *Violation. If trace is not
// nil, it receives a log of faults, elections, decisions and legs.
func Run(seed uint64, trace io.Writer) (Result, error) {
	return runScript(seed, trace, (*world).runRandomFaults)
}

// RunWithArchive is Run for a cluster with a log archive, which fails too, and from which destroyed groups are rebuilt.
func RunWithArchive(seed uint64, trace io.Writer) (Result, error) {
	return runScript(seed, trace, func(w *world) {
		w.hasArchive = true
		w.runRandomFaults()
	})
}

func runScript(seed uint64, trace io.Writer, script func(w *world)) (result Result, err error) {
	w := newWorld(seed)
	if trace != nil {
		w.logger = slog.New(slog.NewTextHandler(trace, &slog.HandlerOptions{ReplaceAttr: func(
			_ []string, attribute slog.Attr,
		) slog.Attr {
			if attribute.Key == slog.TimeKey {
				return slog.Duration(slog.TimeKey, w.now)
			}
			return attribute
		}}))
	}
	defer func() {
		for _, g := range slices.Concat(w.gateways, w.finderEnvironments) {
			g.stopTasks()
		}
		w.statistics["simulated seconds"] = int(w.now / time.Second)
		result = Result{Digest: w.digest + w.eventCount, Statistics: w.statistics}
		switch recovered := recover().(type) {
		case nil:
		case *Violation:
			err = recovered
		default:
			err = &Violation{Rule: "panic", Time: w.now, Message: fmt.Sprintf("%v\n%s", recovered, debug.Stack())}
		}
	}()
	script(w)
	return result, nil
}

func (w *world) runRandomFaults() {
	w.drawConfiguration()
	if w.hasArchive {
		w.addArchive()
		w.scheduleArchiveFaults()
	}
	w.startCluster()
	w.workload = startWorkload(w)
	w.scheduleFaults()
	w.runFor(faultDuration)
	w.isDraining = true
	w.runFor(w.healedAt - w.now)
	w.runUntilDone(recoveryTimeout, w.findUnreadyMember)
	if w.hasArchive {
		w.runUntilDone(reattachmentTimeout, w.findDetachedGroup)
	}
	finalTimeout := w.settings.FirstTimeout + time.Duration(swap.MaxHops)*w.settings.MaxStagger
	w.runUntilDone(finalTimeout+time.Duration(swap.ReleaseBoundMS)*time.Millisecond, w.findOpenWork)
	if w.reachesHorizon {
		w.rereadAtHorizon(w.settings.HistoryRetention, "outcomes past the horizon")
		w.rereadAtHorizon(w.settings.IDRetention, "outcomes past the ID horizon")
	}
	w.finishAudit()
}

// runUntilDone runs until getWaitReason returns "".
func (w *world) runUntilDone(timeout time.Duration, getWaitReason func() string) {
	for deadline := w.now + timeout; ; w.runFor(500 * time.Millisecond) {
		waitReason := getWaitReason()
		if waitReason == "" {
			return
		}
		if w.now >= deadline {
			w.failRun("liveness", "%s", waitReason)
		}
	}
}

func (w *world) listLiveGroups() []*group {
	if w.areCoordinatorsLost {
		return w.ledgers
	}
	return w.groups
}

func (w *world) findUnreadyMember() string {
	for _, g := range w.listLiveGroups() {
		for _, m := range g.members {
			if m.incarnationState == nil || !m.isCaughtUp {
				return m.name + " has not caught up"
			}
			if err := m.core.CheckProgress(m.readClocks()); err != nil {
				return fmt.Sprintf("%s is not ready: %v", m.name, err)
			}
		}
	}
	return ""
}

func (w *world) findOpenWork() string {
	if w.workload != nil && w.workload.pendingCount > 0 {
		return fmt.Sprintf("%d writes have no answer", w.workload.pendingCount)
	}
	if unresolved := w.auditor.ListUnresolvedSubmissions(w.getWallTime().Milliseconds() + 1); len(unresolved) > 0 {
		return fmt.Sprintf("submissions %v have no outcome", unresolved)
	}
	for _, g := range w.listLiveGroups() {
		switch state := g.reference.stateMachine.(type) {
		case *ledger.Ledger:
			status := state.GetStatus()
			if status.GetQueuedLegCount()+status.GetReservedLegCount()+status.GetLockedLegCount() > 0 {
				return fmt.Sprintf("%s has open legs: %v", g.name, status)
			}
		case *coordinator.Machine:
			if status := state.GetStatus(); status.GetInFlightCount()+status.GetCancellingCount() > 0 {
				return fmt.Sprintf("%s has open cycles: %v", g.name, status)
			}
		}
	}
	return ""
}

func (w *world) finishAudit() *audit.Report {
	for _, g := range w.groups {
		for _, m := range g.members {
			if m.incarnationState != nil {
				g.reference.compareStreams(m)
			}
		}
	}
	report := w.buildReport()
	if err := report.GetError(); err != nil {
		w.failRun("audit", "%v", err)
	}
	for status, count := range report.Outcomes {
		w.statistics["outcome: "+status] += int(count)
	}
	w.statistics["overdue escrows"] += len(report.Overdue)
	return report
}

// buildReport gives the ledgers' final state to the auditor, and returns its report.
func (w *world) buildReport() *audit.Report {
	for _, g := range w.ledgers {
		state := g.reference.queryLedger(&pb.LedgerQuery{
			Kind: &pb.LedgerQuery_OpenState{OpenState: &pb.OpenStateQuery{}},
		})
		w.auditor.ObserveFinalState(state.GetStatus(), state.GetAccounts())
	}
	return w.auditor.Finish(w.getWallTime().Milliseconds())
}
