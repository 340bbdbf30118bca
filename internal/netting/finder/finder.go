// Package finder keeps the debt graph of all ledgers and decides which cycles
// to settle. It performs no I/O and reads no clock: its driver supplies ledger
// state, events, refusals and the time, and submits what Plan returns. A Finder
// is not safe for concurrent use.
//
// Its view is a hint (S9): the ledgers' figures, less the legs that it has
// planned and not yet seen on a ledger. It has one amount for each debtor,
// creditor and ledger, called a debt, and nothing for an obligation.
//
// Invariant: every fundable cycle contains a debt that waits for the netting
// window or in a release, or a pair or an account that is queued for a search, unless a job or a
// dust pass is due or running. Once there are none of those, no fundable cycle is left.
package finder

import (
	"time"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/netting/pairgraph"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// LedgerConfig describes one ledger.
type LedgerConfig struct {
	Currency    string
	CommitDelay time.Duration
}

// Config holds a finder's parameters.
type Config struct {
	// Ledgers holds ledger N at index N-1, and has at most 64 elements.
	Ledgers []LedgerConfig
	// Incarnation makes submission IDs unique. No two finders may share one.
	Incarnation string
	SetOff      bool
	// NettingWindow is how long a debt waits, from its arrival at its ledger,
	// before it is netted against debts of other amounts. getWindowMS says when it applies.
	NettingWindow time.Duration
	// MaxInFlight bounds the cycles that are submitted and not finished.
	MaxInFlight int
	// Unless DrainTime is 0, so does BaseInFlight plus the number of cycles that finish in DrainTime at the measured rate.
	BaseInFlight int
	DrainTime    time.Duration
	// CycleTimeout is the time after which a submitted cycle can no longer
	// reserve anything, so that the finder may forget it without an outcome.
	CycleTimeout time.Duration
	// LockTimeout is the time that a payer without a mandate has to lock.
	LockTimeout time.Duration
	// WorkerCount is the number of goroutines that may search. Below 2, the
	// finder starts no goroutine and is deterministic.
	WorkerCount int
}

type ledgerState struct {
	// sameCurrency holds the ledgers that may share a cycle with this one.
	sameCurrency                      graph.LedgerSet
	cursor, openObligationCount       uint64
	isLoaded, isPaused, isUnreachable bool
	heardAtMS                         int64
	// refusedUntilMS is nonzero while the ledger is avoided because a coordinator could not reach it.
	refusedUntilMS int64
	// probeNumber is the number of the last cycle that has probed the ledger.
	probeNumber uint64
}

func (s *ledgerState) isReachable() bool { return !s.isUnreachable && s.refusedUntilMS == 0 }

// Finder is the cycle finder.
type Finder struct {
	congestion congestionState
	config     Config
	// idPrefix and names are safe for concurrent use.
	idPrefix string
	names    nameTable

	ledgers []ledgerState
	// usableLedgers holds the ledgers that accept new cycles, and loadedLedgers those whose state is known.
	usableLedgers, loadedLedgers graph.LedgerSet
	// sparedLedgers holds the busiest ledger while postings are many.
	sparedLedgers graph.LedgerSet
	isActive      bool
	nowMS         int64

	graph        *pairgraph.Graph
	commits      commitState
	debts        debtTable
	lookaheads   lookaheadTable
	accounts     accountTable
	participants participantTable
	backOffs     backOffTable
	lockWindows  lockWindowTable
	cycles       cycleTable

	pending     []pendingChanges
	hold        holdState
	probes      ledgerProbes
	takeover    takeoverState
	window      windowState
	releases    releaseState
	linkTasks   [linkTaskCount]linkTask
	schedule    schedule
	batch       batchState
	sweeps      sweepState
	dustPass    dustPassState
	dustRenewal dustRenewal
	workers     []*worker
	// minWorkerScanCount is the work that pays for waking one more goroutine.
	minWorkerScanCount int

	rejections rejectionTable
	held       heldTable
	fullView   fullView

	prefetcher compact.Prefetcher
}

// New returns a standby finder that has loaded no ledger.
func New(config Config) *Finder {
	f := &Finder{
		config:             config,
		minWorkerScanCount: stepScanCount / 5,
		idPrefix:           swap.FinderPrefix + config.Incarnation + "/",
		ledgers:            make([]ledgerState, len(config.Ledgers)),
		graph:              pairgraph.New(config.SetOff),
		debts:              debtTable{amounts: make([]compact.PartitionedMap[int64], len(config.Ledgers))},
		lookaheads:         lookaheadTable{records: map[debt]lookahead{}},
		accounts:           newAccountTable(len(config.Ledgers)),
		pending:            make([]pendingChanges, len(config.Ledgers)),
		participants:       newParticipantTable(),
		backOffs:           backOffTable{records: map[int32]*backOff{}},
		lockWindows:        newLockWindowTable(),
		rejections:         newRejectionTable(),
		held:               heldTable{reserved: map[reservedKey]obligationHolds{}},
		dustPass:           dustPassState{accounts: map[graph.Account]struct{}{}, usedLengths: map[debt]uint64{}},
		sweeps:             sweepState{costRatio: firstCostRatio, hubDegree: pairgraph.HubDegree},
		window:             windowState{queues: make([]compact.Queue[int32], len(config.Ledgers))},
	}
	for range max(config.WorkerCount, 1) {
		f.workers = append(f.workers, &worker{finder: f, searcher: pairgraph.NewSearcher(f.graph)})
	}
	for index, ledger := range config.Ledgers {
		f.pending[index].ledger = graph.Ledger(index)
		for otherIndex, other := range config.Ledgers {
			if other.Currency == ledger.Currency {
				f.ledgers[index].sameCurrency |= graph.Ledger(otherIndex).AsSet()
			}
		}
	}
	return f
}

// SetActive starts or stops planning. A standby only maintains its view.
func (f *Finder) SetActive(isActive bool) {
	f.isActive, f.sweeps.isEnabled = isActive, isActive && f.sweeps.isEnabled
}

// SetLedgerReachable excludes a ledger from new cycles while its event stream is not heard.
func (f *Finder) SetLedgerReachable(ledgerID uint32, isReachable bool) {
	f.ledgers[ledgerID-1].isUnreachable = !isReachable
	f.updateUsable(getLedger(ledgerID))
}

// GetStatus describes the view and the work that is left.
func (f *Finder) GetStatus() *pb.FinderStatus {
	pendingCount := f.window.postings.GetCount() + f.releases.queue.GetLength() + f.schedule.getLength() + len(f.batch.cycles) +
		len(f.sweeps.changes) + len(f.sweeps.items) + len(f.cycles.lockedNumbers)
	if f.isActive {
		pendingCount += f.dustPass.getPendingCount()
	}
	status := &pb.FinderStatus{
		Active:              f.isActive,
		ParticipantCount:    uint64(f.graph.GetParticipantCount()),
		InFlightCycleCount:  uint64(f.cycles.inFlightCount),
		PendingSearchCount:  uint64(pendingCount),
		SubmittedCycleCount: f.cycles.getNextNumber() - f.probes.withheldCount,
		SettledCycleCount:   f.cycles.settledCount,
		RefusedCycleCount:   f.cycles.refusedCount,
		StaleCycleCount:     f.cycles.staleCount,
	}
	status.Idle = f.isActive && status.InFlightCycleCount == 0 && status.PendingSearchCount == 0 && !f.batch.hasJob()
	for index, ledger := range f.ledgers {
		isReachable := ledger.isReachable()
		status.Idle = status.Idle && ledger.isLoaded && isReachable
		status.OpenObligationCount += ledger.openObligationCount
		status.Ledgers = append(status.Ledgers, &pb.FinderLedgerStatus{
			Ledger: uint32(index + 1), Cursor: ledger.cursor, Loaded: ledger.isLoaded,
			Reachable: isReachable, Paused: ledger.isPaused,
		})
	}
	f.describeBackOffs(status)
	return status
}

// updateUsable recomputes whether ledger accepts new cycles.
func (f *Finder) updateUsable(ledger graph.Ledger) {
	state := &f.ledgers[ledger]
	isUsable := state.isLoaded && !state.isPaused && state.isReachable()
	if isUsable == f.usableLedgers.Contains(ledger) {
		return
	}
	f.usableLedgers ^= ledger.AsSet()
	// The time of a probe depends on the usable ledgers.
	f.backOffs.nextChangeMS = f.nowMS
	if isUsable {
		f.repeatIncompleteSearches()
		f.dustPass.isStale = true
	}
	f.noteIncompleteSweep()
}

// getCycleLedgers returns the ledgers that a new cycle through ledger may use.
func (f *Finder) getCycleLedgers(ledger graph.Ledger) graph.LedgerSet {
	return f.ledgers[ledger].sameCurrency & f.usableLedgers
}

func getLedger(ledgerID uint32) graph.Ledger {
	return graph.Ledger(ledgerID - 1)
}

func getLedgerID(ledger graph.Ledger) uint32 {
	return uint32(ledger) + 1
}
