package replay

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/cervane/cervane/internal/operator/audit"
	"github.com/cervane/cervane/internal/operator/dayfile"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// output writes a run's files as its results arrive. It is safe for concurrent use.
type output struct {
	directory string
	// format has an entry for every possible ledger, which is valid after requireFormat.
	format        dayfile.Format
	formatLoaders [audit.MaxLedgerCount]func() bool

	cycleMutex sync.Mutex
	cycles     *dayfile.File[dayfile.CycleRow]
	legs       *dayfile.File[dayfile.LegRow]
	// legParts lets the ledgers format their rows in parallel.
	legParts [audit.MaxLedgerCount]legPart
}

type legPart struct {
	mutex sync.Mutex
	rows  *dayfile.FilePart[dayfile.LegRow]
}

// createOutput also removes an earlier run's results, which a failed run would otherwise leave in place.
// readDecimalPlaces is called once for each ledger that format lacks, and fails the run unless it returns true.
func createOutput(
	directory string, format dayfile.Format, readDecimalPlaces func(ledger uint32) (int, bool),
) (created *output, err error) {
	if err := os.MkdirAll(directory, 0o777); err != nil {
		return nil, err
	}
	for _, name := range []string{dayfile.ReportFile, dayfile.BalancesFile} {
		if err := os.Remove(filepath.Join(directory, name)); err != nil && !errors.Is(err, os.ErrNotExist) {
			return nil, err
		}
	}
	initialPlaces := format.DecimalPlaces
	format.DecimalPlaces = slices.Concat(initialPlaces, make([]int, audit.MaxLedgerCount-len(initialPlaces)))
	created = &output{directory: directory, format: format}
	for index := len(initialPlaces); index < audit.MaxLedgerCount; index++ {
		created.formatLoaders[index] = sync.OnceValue(func() (isKnown bool) {
			format.DecimalPlaces[index], isKnown = readDecimalPlaces(uint32(index + 1))
			return isKnown
		})
	}
	created.cycles, err = format.CreateCycleFile(directory)
	if err != nil {
		return nil, err
	}
	created.legs, err = format.CreateLegFile(directory)
	if err != nil {
		return nil, errors.Join(err, created.cycles.Close())
	}
	for index := range created.legParts {
		created.legParts[index].rows = created.legs.NewPart()
	}
	return created, nil
}

// requireFormat reports whether the amounts of ledger can be written. It may have been added during the run.
func (o *output) requireFormat(ledger uint32) bool {
	load := o.formatLoaders[ledger-1]
	return load == nil || load()
}

func (o *output) writeCycle(cycle *pb.Cycle, receivedAtMS int64) {
	row := dayfile.CycleRow{
		// A submission that its shard never began has no hashlock.
		CycleID: cmp.Or(cycle.CycleId, cycle.SubmissionId),
		Outcome: formatStatus(cycle.Status), Reason: formatReason(cycle.Reason),
		Ledger: 1, Amount: cycle.Amount, HopCount: max(int(cycle.HopCount), len(cycle.Legs)),
		SubmittedAtMS: cycle.SubmittedAtMs,
		FinishedAtMS:  max(cmp.Or(receivedAtMS, cycle.FinishedAtMs), cycle.SubmittedAtMs),
	}
	if len(cycle.Legs) > 0 {
		row.Ledger = cycle.Legs[0].Ledger
	}
	if !o.requireFormat(row.Ledger) {
		return
	}
	o.cycleMutex.Lock()
	defer o.cycleMutex.Unlock()
	o.cycles.Write(row)
	// A superseded attempt can have rows in legs.csv, which need a cycle to refer to.
	row.Outcome, row.Reason = formatStatus(pb.CycleStatus_CYCLE_STATUS_REFUSED), supersededReason
	for _, row.CycleID = range cycle.SupersededCycleIds {
		o.cycles.Write(row)
	}
}

// supersededReason marks an attempt that was cancelled so that another one could follow.
const supersededReason = "SUPERSEDED"

func (o *output) writeLeg(leg audit.LegRow) {
	if !o.requireFormat(leg.Ledger) {
		return
	}
	row := dayfile.LegRow{
		CycleID: leg.GetCycleID(), LegIndex: int(leg.LegIndex), Ledger: leg.Ledger, Payer: leg.Payer, Payee: leg.Payee,
		ObligationID: leg.ObligationID, Amount: leg.Amount, State: strings.TrimPrefix(leg.State.String(), "LEG_STATE_"),
		TimeoutMS: leg.TimeoutMS, FinalTimeoutMS: leg.FinalTimeoutMS, ReleasedAtMS: leg.ReleasedAtMS,
	}
	part := &o.legParts[leg.Ledger-1]
	part.mutex.Lock()
	defer part.mutex.Unlock()
	part.rows.Write(row)
}

func (o *output) closeStreams() error {
	o.cycleMutex.Lock()
	defer o.cycleMutex.Unlock()
	var err error
	for index := range o.legParts {
		part := &o.legParts[index]
		part.mutex.Lock()
		err = errors.Join(err, part.rows.Flush())
		part.mutex.Unlock()
	}
	return errors.Join(err, o.cycles.Close(), o.legs.Close())
}

// writeResults writes balances.csv, and then report.json, whose presence marks a complete run.
func (o *output) writeResults(accounts []*pb.Account, report *Report) error {
	balances, err := o.format.CreateBalanceFile(o.directory)
	if err != nil {
		return err
	}
	slices.SortFunc(accounts, func(a, b *pb.Account) int {
		return cmp.Or(strings.Compare(a.Participant, b.Participant), cmp.Compare(a.Ledger, b.Ledger))
	})
	for _, account := range accounts {
		if !o.requireFormat(account.Ledger) {
			return errors.Join(fmt.Errorf("the decimal places of ledger=%d are unknown", account.Ledger),
				balances.Close())
		}
		if account.Participant != swap.Issuer {
			row := dayfile.Account{Participant: account.Participant, Ledger: account.Ledger, Balance: account.Balance}
			balances.Write(dayfile.BalanceRow{Account: row, Reserved: account.Reserved})
		}
	}
	if err := balances.Close(); err != nil {
		return err
	}
	return dayfile.WriteJSON(filepath.Join(o.directory, dayfile.ReportFile), report)
}
