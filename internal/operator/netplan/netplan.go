// Package netplan implements "cervane net": it plans the obligations of files,
// with no cluster, and writes the planned legs and a report.
package netplan

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"
	"time"

	"github.com/cervane/cervane/internal/netting/offline"
	"github.com/cervane/cervane/internal/operator/dayfile"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/settlement/swap"
)

// Options names the files of one run.
type Options struct {
	ObligationsFile string
	// AccountsFile is empty if each debtor holds its gross debts on each ledger.
	AccountsFile    string
	OutputDirectory string
	Settings        config.Settings
	ReadOptions     dayfile.ReadOptions
}

// batchPaymentCount makes the cost of handing over a batch negligible.
const batchPaymentCount = 4096

// cycleBatch is a copy of consecutive cycles.
type cycleBatch struct {
	cycles   []offline.SettledCycle
	payments []offline.Payment
}

type run struct {
	options       Options
	format        dayfile.Format
	book          *offline.Book
	tally         *tally
	unusedColumns []string
	skippedRows   []dayfile.SkippedRow
	// Cycles reach the goroutine that tallies and writes them in batches.
	batch   *cycleBatch
	batches chan *cycleBatch
}

// Run plans all obligations as one backlog, whatever their at_ms. It writes
// nothing if an input file is invalid.
func Run(ctx context.Context, options Options) (*Report, error) {
	r := &run{options: options, tally: newTally(options.Settings.GetLedgers())}
	bookConfig := offline.Config{SetOff: options.Settings.SetOff, WorkerCount: config.GetSearchWorkerCount()}
	for _, ledger := range options.Settings.GetLedgers() {
		bookConfig.Currencies = append(bookConfig.Currencies, ledger.Currency)
		r.format.AddLedger(ledger.Currency, ledger.Decimals)
	}
	r.book = offline.NewBook(bookConfig)
	if err := r.loadFiles(); err != nil {
		return nil, err
	}
	// The rows are garbage now. Collecting them lets planning reuse their memory.
	runtime.GC()
	startTime := time.Now()
	boundsDone := r.tally.startBounds(r.book, options.AccountsFile != "")
	if err := r.writeLegs(ctx); err != nil {
		return nil, err
	}
	select {
	case <-boundsDone:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	r.tally.selectHopLimitedBounds(r.book)
	report := r.tally.buildReport(r.book.ListParticipants())
	report.UnusedColumns, report.SkippedRows = r.unusedColumns, r.skippedRows
	report.PlanningSeconds = time.Since(startTime).Round(time.Millisecond).Seconds()
	return report, dayfile.WriteJSON(filepath.Join(options.OutputDirectory, dayfile.ReportFile), report)
}

func (r *run) loadFiles() error {
	r.options.ReadOptions.IsOffline = true
	reader := r.format.NewReader(r.options.ReadOptions)
	book, err := reader.LoadObligations(r.options.ObligationsFile)
	if err != nil {
		return err
	}
	var accounts []dayfile.Account
	if r.options.AccountsFile == "" {
		accounts, err = dayfile.FundGrossDebts(book.Obligations)
	} else {
		accounts, err = reader.LoadAccounts(r.options.AccountsFile)
	}
	if err != nil {
		return err
	}
	for _, row := range accounts {
		r.book.SetBalance(row.Ledger, row.Participant, row.Balance)
	}
	for _, row := range book.Obligations {
		debtor, creditor := r.book.AddObligation(row.Ledger, row.ID, row.Debtor, row.Creditor, row.Amount)
		r.tally.addObligation(row.Ledger, debtor, creditor, row.Amount)
	}
	r.tally.repeatedRowCount = book.RepeatedRowCount
	r.unusedColumns, r.skippedRows = reader.UnusedColumns, reader.SkippedRows
	return nil
}

func (r *run) writeLegs(ctx context.Context) error {
	if err := os.MkdirAll(r.options.OutputDirectory, 0o755); err != nil {
		return err
	}
	// An interrupted run must not leave its legs beside the report of an earlier run.
	reportPath := filepath.Join(r.options.OutputDirectory, dayfile.ReportFile)
	if err := os.Remove(reportPath); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	legs, err := r.format.CreateLegFile(r.options.OutputDirectory)
	if err != nil {
		return err
	}
	r.batch, r.batches = newCycleBatch(), make(chan *cycleBatch, 8)
	names := r.book.ListParticipants()
	var writer sync.WaitGroup
	writer.Go(func() {
		for batch := range r.batches {
			for index := range batch.cycles {
				r.tally.addCycle(&batch.cycles[index])
				writeCycle(legs, strconv.Itoa(r.tally.cycleCount), &batch.cycles[index], names)
			}
		}
	})
	err = r.book.Plan(ctx, r.copyCycle)
	r.batches <- r.batch
	close(r.batches)
	writer.Wait()
	return errors.Join(err, legs.Close())
}

func newCycleBatch() *cycleBatch {
	return &cycleBatch{payments: make([]offline.Payment, 0, batchPaymentCount+swap.MaxHops)}
}

func (r *run) copyCycle(cycle *offline.SettledCycle) {
	batch, firstIndex := r.batch, len(r.batch.payments)
	batch.payments = append(batch.payments, cycle.Payments...)
	batch.cycles = append(
		batch.cycles,
		offline.SettledCycle{Amount: cycle.Amount, Payments: batch.payments[firstIndex:]},
	)
	if len(batch.payments) >= batchPaymentCount {
		r.batches <- batch
		r.batch = newCycleBatch()
	}
}

func writeCycle(legs *dayfile.File[dayfile.LegRow], cycleID string, cycle *offline.SettledCycle, names []string) {
	for _, payment := range cycle.Payments {
		legs.Write(dayfile.LegRow{
			CycleID: cycleID, LegIndex: payment.LegIndex, Ledger: payment.Ledger,
			Payer: names[payment.Payer], Payee: names[payment.Payee],
			ObligationID: string(payment.ObligationID), Amount: payment.Amount, State: "PLANNED",
		})
	}
}
