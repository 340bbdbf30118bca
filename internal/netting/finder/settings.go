package finder

import (
	"os"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/cervane/cervane/internal/server/config"
)

// maxSubmitDelay covers the way from Plan to the log of a shard that fails over.
const maxSubmitDelay = 5 * time.Second

// maxWorkerCount is where the serial part of a batch starts to dominate.
const maxWorkerCount = 8

// collectorPercent replaces Go's default of 100, which would double the memory.
// The graph holds almost no pointers, so a collection costs little.
const collectorPercent = 20

// TuneCollector configures the garbage collector of a process whose heap is mostly a Finder. GOGC takes precedence.
func TuneCollector() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(collectorPercent)
	}
}

// NewConfig returns the parameters of a finder in a cluster with settings.
func NewConfig(settings config.Settings, incarnation string) Config {
	result := Config{
		Incarnation:   incarnation,
		WorkerCount:   min(runtime.GOMAXPROCS(0), maxWorkerCount),
		SetOff:        settings.SetOff,
		NettingWindow: settings.NettingWindow,
		// The rest of the coordinators' limit stays free for cycles that operators submit.
		MaxInFlight: max(settings.MaxInFlightCycles*3/4, 1) * settings.ShardCount,
		// No lease outlasts the first timeout, on a clock that may be skewed against the coordinator's.
		FlightTimeout: settings.FirstTimeout + 2*settings.MaxClockSkew + maxSubmitDelay,
	}
	for _, ledger := range settings.GetLedgers() {
		result.Ledgers = append(result.Ledgers, LedgerConfig{Currency: ledger.Currency, CommitDelay: ledger.CommitDelay})
	}
	return result
}
