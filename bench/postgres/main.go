//go:build linux

// Command postgres measures the best alternative to Cervane that we know: escrow
// rows in PostgreSQL, locked and claimed in batches. README.md has the method.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"syscall"
	"time"

	"github.com/cervane/cervane/internal/lab/workload"
)

// maxCyclesPerSecond sizes the obligations, so that a run cannot pay them in full.
const maxCyclesPerSecond = 1_000_000

type options struct {
	workload        workload.Parameters
	poolSize        int
	concurrency     int
	connectionCount int
	warmup          time.Duration
	binaryDirectory string
	parentDirectory string
	settings        []string
}

func parseOptions(arguments []string) (options, error) {
	parsed := options{workload: workload.NewDefaultParameters()}
	flags := flag.NewFlagSet("postgres", flag.ExitOnError)
	flags.Uint64Var(&parsed.workload.Seed, "seed", 1, "seed of the workload")
	flags.IntVar(&parsed.workload.ParticipantCount, "participants", parsed.workload.ParticipantCount,
		"number of participants")
	flags.IntVar(&parsed.workload.LedgerCount, "ledgers", parsed.workload.LedgerCount,
		"number of ledgers, one database each")
	flags.Float64Var(&parsed.workload.Liquidity, "liquidity", parsed.workload.Liquidity,
		"opening balance as a multiple of an account's debts")
	flags.DurationVar(&parsed.workload.Duration, "duration", 30*time.Second, "measured period")
	flags.DurationVar(&parsed.warmup, "warmup", 3*time.Second, "period before the measured one")
	flags.IntVar(&parsed.poolSize, "pool-size", 100_000, "number of chains of obligations, each paid in instalments")
	flags.IntVar(&parsed.concurrency, "concurrency", 10_000, "cycles in flight")
	flags.IntVar(&parsed.connectionCount, "connections", 1, "connections to each ledger")
	flags.StringVar(&parsed.binaryDirectory, "binary-directory", "",
		"directory of initdb and postgres (default: Debian's)")
	flags.StringVar(&parsed.parentDirectory, "directory", os.TempDir(), "where to create the temporary data directory")
	flags.Func("set", "PostgreSQL setting as name=value (repeatable)", func(setting string) error {
		parsed.settings = append(parsed.settings, setting)
		return nil
	})
	if err := flags.Parse(arguments); err != nil {
		return parsed, err
	}
	switch {
	case flags.NArg() > 0:
		return parsed, fmt.Errorf("argument=%q, expected only flags", flags.Arg(0))
	case parsed.concurrency < 1 || parsed.concurrency > parsed.poolSize:
		return parsed, fmt.Errorf("concurrency=%d, expected 1 to pool-size=%d", parsed.concurrency, parsed.poolSize)
	case parsed.connectionCount < 1 || parsed.warmup < 0:
		return parsed, fmt.Errorf("connections=%d and warmup=%s, expected at least 1 and 0",
			parsed.connectionCount, parsed.warmup)
	}
	return parsed, parsed.workload.Validate()
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	parsed, err := parseOptions(os.Args[1:])
	var result *measurement
	if err == nil {
		result, err = runBenchmark(ctx, parsed)
	}
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "error:", err)
		os.Exit(1)
	}
	fmt.Printf("verified: conservation, every balance, every obligation, no escrow left\n")
	fmt.Printf("%d cores available; %s\n", runtime.NumCPU(), result)
}

// runBenchmark starts a server, loads it, settles cycles and verifies the result.
func runBenchmark(ctx context.Context, parsed options) (result *measurement, err error) {
	data, err := generateDataset(parsed)
	if err != nil {
		return nil, err
	}
	database, err := startServer(ctx, parsed)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, database.stop()) }()
	if err := loadLedgers(ctx, database, data); err != nil {
		return nil, err
	}
	result, err = settleCycles(ctx, database, data, parsed)
	if err != nil {
		return nil, err
	}
	return result, verifyLedgers(ctx, database, data)
}
