// Package replay runs a day of traffic against a cluster through its public
// API, open loop, and measures and audits what comes back.
package replay

import (
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/lab/workload"
	"github.com/cervane/cervane/internal/operator/dayfile"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Day is the input of a run. Its sequences are read once, as they become due.
// Backlog may be nil.
type Day struct {
	// Accounts are funded, and then Backlog is posted, before at_ms = 0.
	Accounts iter.Seq[dayfile.Account]
	Backlog  iter.Seq[dayfile.Event]
	// Participants become members, with or without an account, so that no post of the day needs the registry.
	Participants []string
	// Events is in at_ms order.
	Events iter.Seq[dayfile.Event]
	Faults []fault.Fault

	// Pool, if set, has cycles to submit directly. With Concurrency = 0 they follow
	// the pool's schedule; otherwise that many are in flight from SubmitFrom until Length.
	Pool        *workload.CyclePool
	Concurrency int
	SubmitFrom  time.Duration

	// DeferAudit runs the audit after the traffic instead of during it, which frees most of the runner's
	// CPU and half of the gateway's. It is off because the cluster then serves no ledger's events while it
	// is measured. Turn it on if the runner competes for cores; see journal/decisions/deferred-audit.md.
	DeferAudit bool
	// DropsRefusedWrites counts a row that is refused as OVERLOADED as rejected, instead of sending it again. The
	// latency is then that of the admitted work.
	DropsRefusedWrites bool
	// HasAuditWindows is audit.Config.HasWindows.
	HasAuditWindows bool

	// IsFundingScarce adds the latency from the event that made a cycle fundable to the report.
	// HasChanges does the same for a funded day, on which only an amendment or a payment can leave an account short.
	IsFundingScarce, HasChanges bool

	// Length is the period in which traffic arrives at its full rate.
	Length time.Duration

	// agents lists the participants that have no mandate and run an agent.
	agents           []string
	repeatedRowCount int
	skippedRows      []dayfile.SkippedRow
	unusedColumns    []string
	// generator is set for a day of generated postings.
	generator *workload.Generator
	// postings is nil for a generated day, whose IDs carry their at_ms.
	postings *postingTable
}

// NewFormat returns the file format for a cluster's ledgers.
func NewFormat(settings config.Settings) (format dayfile.Format) {
	for _, ledger := range settings.GetLedgers() {
		format.AddLedger(ledger.Currency, ledger.Decimals)
	}
	return format
}

// NewGeneratedDay returns the day of generator, without any file.
func NewGeneratedDay(generator *workload.Generator) *Day {
	return &Day{
		generator:       generator,
		Participants:    generator.GetNames(),
		Accounts:        generator.GenerateAccounts(),
		Backlog:         generator.GenerateBacklog(),
		Events:          generator.GenerateEvents(),
		Length:          generator.GetParameters().Duration,
		IsFundingScarce: generator.GetParameters().Liquidity < 1,
		HasChanges:      generator.GetParameters().ChangesPerSecond > 0,
	}
}

// NewSubmissionDay returns a day on which a client submits the cycles of pool.
// The cluster must have no finder, which would settle them first.
func NewSubmissionDay(pool *workload.CyclePool, concurrency int, length time.Duration) *Day {
	return &Day{
		Accounts: pool.GenerateAccounts(), Backlog: pool.GenerateBacklog(), Events: slices.Values([]dayfile.Event{}),
		Participants: pool.GetNames(), Pool: pool, Concurrency: concurrency, Length: length,
	}
}

// LoadDay reads and checks every input file in directory.
func LoadDay(directory string, settings config.Settings, options dayfile.ReadOptions) (*Day, error) {
	reader := NewFormat(settings).NewReader(options)
	obligationsPath := filepath.Join(directory, dayfile.ObligationsFile)
	book, err := reader.LoadObligations(obligationsPath)
	if err != nil {
		return nil, err
	}
	accounts, err := reader.LoadAccounts(filepath.Join(directory, dayfile.AccountsFile))
	if errors.Is(err, fs.ErrNotExist) {
		accounts, err = dayfile.FundGrossDebts(book.Obligations)
		if err != nil {
			err = fmt.Errorf("%s: %w", obligationsPath, err)
		}
	}
	if err != nil {
		return nil, err
	}
	changes, err := reader.LoadChanges(filepath.Join(directory, dayfile.ChangesFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	faults, err := loadFaults(filepath.Join(directory, dayfile.FaultsFile), settings)
	if err != nil {
		return nil, err
	}
	postings := newPostingTable(book.Obligations)
	day := &Day{
		Participants:     reader.ListNames(),
		Accounts:         slices.Values(appendTransferPayees(accounts, changes)),
		Events:           postings.iterateEvents,
		Faults:           faults,
		repeatedRowCount: book.RepeatedRowCount,
		skippedRows:      reader.SkippedRows,
		unusedColumns:    reader.UnusedColumns,
		postings:         postings,
	}
	day.AddChanges(changes)
	if count := len(book.Obligations); count > 0 {
		day.Length = time.Duration(book.Obligations[count-1].AtMS) * time.Millisecond
	}
	return day, nil
}

func loadFaults(path string, settings config.Settings) ([]fault.Fault, error) {
	content, err := dayfile.ReadText(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	faults, err := fault.ParseSchedule(content, settings)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return faults, nil
}

// appendTransferPayees adds an empty account for each payee of a transfer,
// because a ledger does not pay into an account that is not open.
func appendTransferPayees(accounts []dayfile.Account, changes []dayfile.Event) []dayfile.Account {
	payees := map[dayfile.Account]bool{}
	for _, change := range changes {
		if change.Action == dayfile.ActionTransfer {
			payees[dayfile.Account{Participant: change.Counterparty, Ledger: change.Ledger}] = true
		}
	}
	for _, account := range accounts {
		delete(payees, dayfile.Account{Participant: account.Participant, Ledger: account.Ledger})
	}
	for payee := range payees {
		accounts = append(accounts, payee)
	}
	return accounts
}

// AddChanges merges changes, which are in at_ms order, into the day. Each comes
// after the day's events of the same at_ms, to which it may refer. A participant
// that vanishes gets an agent.
func (d *Day) AddChanges(changes []dayfile.Event) {
	for _, change := range changes {
		if change.Action == dayfile.ActionVanish {
			d.agents = append(d.agents, change.Participant)
		}
	}
	slices.Sort(d.agents)
	d.agents = slices.Compact(d.agents)

	events := d.Events
	d.Events = func(yield func(dayfile.Event) bool) {
		remaining := changes
		yieldChangesBefore := func(atMS int64) bool {
			for ; len(remaining) > 0 && remaining[0].AtMS < atMS; remaining = remaining[1:] {
				if !yield(remaining[0]) {
					return false
				}
			}
			return true
		}
		for event := range events {
			if !yieldChangesBefore(event.AtMS) || !yield(event) {
				return
			}
		}
		yieldChangesBefore(math.MaxInt64)
	}
}

// postsBefore reports whether the day posts the obligation of change no later than change.
func (d *Day) postsBefore(change dayfile.Event) bool {
	if d.postings == nil {
		return true
	}
	atMS := d.postings.findAtMS(d.postings.hashIdentity(change.Ledger, change.Participant, change.ID))
	return atMS >= 0 && atMS <= change.AtMS
}

// getCycleScheduledMS returns the at_ms of a submitted cycle, or of the last obligation of a found one.
// startMS is the Unix time of at_ms = 0.
func (d *Day) getCycleScheduledMS(cycle *pb.Cycle, startMS int64) (scheduledMS int64) {
	switch {
	case d.Pool != nil:
		return workload.ParseScheduledMS(cycle.SubmissionId)
	case slices.ContainsFunc(cycle.Legs, func(leg *pb.Leg) bool { return len(leg.Allocations) == 0 || leg.GetPurpose() != nil }):
		// A found cycle that was refused names only pairs, and a move or a trade no obligation. A derived outcome has no submitted_at_ms.
		return max(cycle.SubmittedAtMs-startMS, 0)
	case d.postings != nil:
		return d.postings.findLastAtMS(cycle.Legs)
	}
	for _, leg := range cycle.Legs {
		for _, allocation := range leg.Allocations {
			scheduledMS = max(scheduledMS, workload.ParseScheduledMS(allocation.ObligationId))
		}
	}
	return scheduledMS
}

// hasLastingFault reports whether a group may never return.
func (d *Day) hasLastingFault() bool {
	return slices.ContainsFunc(d.Faults, func(injected fault.Fault) bool {
		return injected.DurationMS == nil || injected.Action.DeletesData()
	})
}

// getFaultPeriod returns the offset until which faults may keep a write from its ledger.
func (d *Day) getFaultPeriod() time.Duration {
	var lastEndMS int64
	for _, injected := range d.Faults {
		if injected.DurationMS == nil {
			lastEndMS = max(lastEndMS, d.Length.Milliseconds(), injected.AtMS)
		} else {
			lastEndMS = max(lastEndMS, injected.AtMS+*injected.DurationMS)
		}
	}
	return time.Duration(lastEndMS) * time.Millisecond
}
