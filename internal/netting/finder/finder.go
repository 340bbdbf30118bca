// Package finder keeps the debt graph of all ledgers and decides which cycles
// to settle. It performs no I/O and reads no clock: its driver supplies ledger
// state, events, outcomes and the time, and submits what Plan returns. A Finder
// is not safe for concurrent use.
//
// Its view is a hint (S9): the ledgers' figures, less the legs that it has
// planned and not yet seen on a ledger.
//
// Invariant: every fundable cycle contains an edge or an account that is queued
// for a search. Once the queues are empty, no fundable cycle is left.
package finder

import (
	"time"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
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
	// before it is netted against debts of other amounts.
	NettingWindow time.Duration
	// MaxInFlight bounds the cycles that are submitted and not finished.
	MaxInFlight int
	// FlightTimeout is the time after which a submitted cycle can no longer
	// reserve anything, so that the finder may forget it without an outcome.
	FlightTimeout time.Duration
	// WorkerCount is the number of goroutines that one batch of searches may
	// use. It changes no result. Below 2, the finder starts no goroutine.
	WorkerCount int
}

type ledgerState struct {
	// sameCurrency holds the ledgers that may share a cycle with this one.
	sameCurrency                  graph.LedgerSet
	cursor                        uint64
	isLoaded, isPaused, isUnheard bool
	heardAtMS                     int64
	// refusedUntilMS is nonzero while the ledger is avoided because a coordinator could not reach it.
	refusedUntilMS int64
}

// Finder is the cycle finder.
type Finder struct {
	config  Config
	ledgers []ledgerState
	// usableLedgers holds the ledgers that accept new cycles.
	usableLedgers graph.LedgerSet
	isActive      bool
	// usesExactFunds is true offline, where no participant sees a cycle before it settles.
	usesExactFunds bool
	nowMS          int64

	network      *graph.Network
	pool         *graph.Pool
	participants participantTable
	backOffs     backOffTable
	accounts     accountTable
	debts        debtTable
	flights      flightTable
	schedule     schedule
	batch        batchState

	// Scratch memory.
	prefetcher compact.Prefetcher
	edges      []int32
	queries    []graph.Query
}

// New returns a standby finder that has loaded no ledger.
func New(config Config) *Finder {
	network := graph.NewNetwork(len(config.Ledgers), config.SetOff)
	f := &Finder{
		config:       config,
		ledgers:      make([]ledgerState, len(config.Ledgers)),
		network:      network,
		pool:         graph.NewPool(network, config.WorkerCount),
		participants: newParticipantTable(),
		backOffs:     backOffTable{records: map[int32]*backOff{}},
		accounts:     newAccountTable(),
		flights:      flightTable{idPrefix: swap.FinderPrefix + config.Incarnation + "/"},
		schedule:     newSchedule(len(config.Ledgers)),
	}
	for index, ledger := range config.Ledgers {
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
	f.isActive = isActive
}

// SetLedgerReachable excludes a ledger from new cycles while its event stream is not heard.
func (f *Finder) SetLedgerReachable(ledgerID uint32, isReachable bool) {
	f.ledgers[ledgerID-1].isUnheard = !isReachable
	f.updateUsable(getLedger(ledgerID))
}

// Plan advances the time to nowMS and returns new cycles to submit. It does a
// few milliseconds of work; call it again at once while HasWork is true, and
// otherwise after each input and every 10 ms or so. nowMS may have any origin
// and must not decrease.
func (f *Finder) Plan(nowMS int64) []*pb.CycleSubmission {
	return f.buildSubmissions(f.planFlights(nowMS))
}

// GetStatus describes the view and the work that is left.
func (f *Finder) GetStatus() *pb.FinderStatus {
	status := &pb.FinderStatus{
		Active:              f.isActive,
		ParticipantCount:    uint64(len(f.participants.names)),
		OpenObligationCount: uint64(f.debts.openCount),
		InFlightCycleCount:  uint64(f.flights.count),
		PendingSearchCount:  uint64(f.schedule.getLength() + len(f.batch.cycles)),
		SubmittedCycleCount: f.flights.getNextNumber(),
		SettledCycleCount:   f.flights.settledCount,
		RefusedCycleCount:   f.flights.refusedCount,
		StaleCycleCount:     f.flights.staleCount,
	}
	status.Idle = f.isActive && status.InFlightCycleCount == 0 && status.PendingSearchCount == 0 && f.batch.job == nil
	for index, ledger := range f.ledgers {
		status.Idle = status.Idle && ledger.isLoaded
		status.Ledgers = append(status.Ledgers, &pb.FinderLedgerStatus{
			Ledger: uint32(index + 1), Cursor: ledger.cursor, Loaded: ledger.isLoaded,
			Reachable: !ledger.isUnheard && ledger.refusedUntilMS == 0, Paused: ledger.isPaused,
		})
	}
	f.describeBackOffs(status)
	return status
}

// updateUsable recomputes whether ledger accepts new cycles. Every cycle that
// a returning ledger makes fundable contains one of its edges.
func (f *Finder) updateUsable(ledger graph.Ledger) {
	state := &f.ledgers[ledger]
	isUsable := state.isLoaded && !state.isPaused && !state.isUnheard && state.refusedUntilMS == 0
	if isUsable == f.usableLedgers.Contains(ledger) {
		return
	}
	f.usableLedgers ^= ledger.AsSet()
	if !isUsable {
		return
	}
	for index := range f.network.GetEdgeSlotCount() {
		if edge := f.network.GetEdge(index); edge.Ledger == ledger && edge.Capacity > 0 {
			f.schedule.arrivals.push(index, edge.Capacity)
			if edge.Layer == graph.LayerMature && !f.schedule.pending.contains(index) {
				f.schedule.deferred.push(index, edge.Capacity)
			}
		}
	}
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
