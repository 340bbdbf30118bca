// Package netplan implements "cervane net": it runs the finder on files, with no
// cluster, and writes the planned legs and a report.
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

	"github.com/cervane/cervane/internal/netting/finder"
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
	cycles   []finder.SettledCycle
	payments []finder.Payment
	ids      []byte
}

type run struct {
	options       Options
	format        dayfile.Format
	offline       *finder.Offline
	tally         *tally
	unusedColumns []string
	// Cycles reach the goroutine that tallies and writes them in batches.
	batch   *cycleBatch
	batches chan *cycleBatch
}

// Run plans all obligations as one backlog, whatever their at_ms. It writes
// nothing if an input file is invalid.
func Run(ctx context.Context, options Options) (*Report, error) {
	r := &run{options: options, tally: newTally(options.Settings.GetLedgers())}
	for _, ledger := range options.Settings.GetLedgers() {
		r.format.AddLedger(ledger.Currency, ledger.Decimals)
	}
	r.offline = finder.NewOffline(options.Settings.BuildFinderConfig(""), r.copyCycle)
	if err := r.loadFiles(); err != nil {
		return nil, err
	}
	// The rows are garbage now. Collecting them lets planning reuse their memory.
	runtime.GC()
	startTime := time.Now()
	r.tally.computeBounds(r.offline, options.AccountsFile != "")
	if err := r.writeLegs(ctx); err != nil {
		return nil, err
	}
	report := r.tally.buildReport(r.offline.GetParticipants())
	report.UnusedColumns = r.unusedColumns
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
	r.offline.SetBalances(ConvertAccounts(accounts))
	r.offline.AddBacklog(ConvertObligations(book.Obligations))
	for _, row := range book.Obligations {
		r.tally.addObligation(row.Ledger, r.offline.FindParticipant(row.Debtor), r.offline.FindParticipant(row.Creditor), row.Amount)
	}
	r.tally.repeatedRowCount, r.unusedColumns = book.RepeatedRowCount, reader.UnusedColumns
	return nil
}

func (r *run) writeLegs(ctx context.Context) error {
	if err := os.MkdirAll(r.options.OutputDirectory, 0o755); err != nil {
		return err
	}
	// An interrupted run must not leave its legs beside the report of an earlier run.
	if err := os.Remove(filepath.Join(r.options.OutputDirectory, dayfile.ReportFile)); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	legs, err := r.format.CreateLegFile(r.options.OutputDirectory)
	if err != nil {
		return err
	}
	r.batch, r.batches = newCycleBatch(), make(chan *cycleBatch, 8)
	names := r.offline.GetParticipants()
	var writer sync.WaitGroup
	writer.Go(func() {
		for batch := range r.batches {
			for index := range batch.cycles {
				r.tally.addCycle(&batch.cycles[index])
				writeCycle(legs, strconv.Itoa(r.tally.cycleCount), &batch.cycles[index], names)
			}
		}
	})
	err = r.offline.Finish(ctx)
	r.batches <- r.batch
	close(r.batches)
	writer.Wait()
	return errors.Join(err, legs.Close())
}

func newCycleBatch() *cycleBatch {
	return &cycleBatch{payments: make([]finder.Payment, 0, batchPaymentCount+swap.MaxHops)}
}

func (r *run) copyCycle(cycle *finder.SettledCycle) {
	batch, firstIndex := r.batch, len(r.batch.payments)
	for _, payment := range cycle.Payments {
		batch.ids = append(batch.ids, payment.ObligationID...)
		payment.ObligationID = batch.ids[len(batch.ids)-len(payment.ObligationID):]
		batch.payments = append(batch.payments, payment)
	}
	batch.cycles = append(batch.cycles, finder.SettledCycle{Amount: cycle.Amount, Payments: batch.payments[firstIndex:]})
	if len(batch.payments) >= batchPaymentCount {
		r.batches <- batch
		r.batch = newCycleBatch()
	}
}

func writeCycle(legs *dayfile.File[dayfile.LegRow], cycleID string, cycle *finder.SettledCycle, names []string) {
	for _, payment := range cycle.Payments {
		legs.Write(dayfile.LegRow{
			CycleID: cycleID, LegIndex: payment.LegIndex, Ledger: payment.Ledger,
			Payer: names[payment.Payer], Payee: names[payment.Payee],
			ObligationID: string(payment.ObligationID), Amount: payment.Amount, State: "PLANNED",
		})
	}
}
