package sim

import (
	"context"
	"encoding/hex"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cervane/cervane/internal/base/extsort"
	"github.com/cervane/cervane/internal/operator/audit/days"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/archive"
	"github.com/cervane/cervane/internal/settlement/closing"
	ledgerstate "github.com/cervane/cervane/internal/settlement/ledger"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/longtest"
)

const (
	firstClosedDate = 20_000
	// closeTimeout covers the wait for a lost shard and an expired lease, for each of a run's days.
	closeTimeout     = 10 * time.Minute
	closeCallTimeout = 3 * time.Second
	// lostAnswerPercent of the commands take effect but fail, as for a gateway that crashes.
	lostAnswerPercent = 5
)

// closingEnvironment implements closing.Environment.
type closingEnvironment struct{ *gateway }

var errNoAnswer = pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "no answer")

func (e closingEnvironment) ListLedgers() (ledgers []*pb.LedgerDescription) {
	for index := range e.world.ledgers {
		ledgers = append(ledgers, &pb.LedgerDescription{Ledger: uint32(index + 1), Currency: "USD"})
	}
	return ledgers
}

func (closingEnvironment) CreateSortFile() (extsort.File, error) { return extsort.CreateFile("") }

func (e closingEnvironment) GetShardCount() int { return len(e.world.shards) }

func (e closingEnvironment) QueryLedger(
	_ context.Context, ledger uint32, query *pb.LedgerQuery,
) (*pb.LedgerQueryResult, *pb.Error) {
	response := e.awaitResponse(closeCallTimeout, func(done func([]byte)) {
		e.world.ledgers[ledger-1].queryLinearizable(e.caller, pb.Encode(query), done)
	})
	if response == nil {
		return nil, errNoAnswer
	}
	result := decodeMessage[pb.LedgerQueryResult](e.world, response)
	return result, result.Error
}

func (e closingEnvironment) QueryShard(
	ctx context.Context, shard int, query *pb.CoordinatorQuery,
) (*pb.CoordinatorQueryResult, *pb.Error) {
	if result := e.gateway.QueryShard(ctx, shard, query, closeCallTimeout); result != nil {
		return result, result.Error
	}
	return nil, errNoAnswer
}

func (e closingEnvironment) executeCommand(target *group, request pb.Marshaler) []byte {
	response := e.awaitResponse(closeCallTimeout, func(done func([]byte)) {
		target.submitCommand(e.caller, pb.Encode(request), true, done)
	})
	if e.world.drawPercent(lostAnswerPercent) {
		return nil
	}
	return response
}

func (e closingEnvironment) ExecuteOnLedger(
	_ context.Context, ledger uint32, command *pb.LedgerCommand,
) (*pb.LedgerResult, *pb.Error) {
	response := e.executeCommand(e.world.ledgers[ledger-1], &pb.LedgerRequest{Commands: []*pb.LedgerCommand{command}})
	if response == nil {
		return nil, errNoAnswer
	}
	result := decodeMessage[pb.LedgerResponse](e.world, response).Results[0]
	return result, result.Error
}

func (e closingEnvironment) ExecuteOnShard(_ context.Context, shard int, request *pb.CoordinatorRequest) *pb.Error {
	if e.executeCommand(e.world.shards[shard-1], request) == nil {
		return errNoAnswer
	}
	return nil
}

// booking is one side of a payment.
type booking struct {
	ledger                                        uint32
	participant, counterparty, obligation, source string
	change                                        int64
}

// observedPayment is a payment as the public events report it.
type observedPayment struct {
	// payer is the payer's side.
	payer  booking
	cursor uint64
	// terms is nil outside a cycle.
	terms *pb.SwapTerms
}

// closingRun closes days during a run, and compares their statements with the events.
type closingRun struct {
	*world
	payments []observedPayment
	dates    []string
	closers  []*closing.Closer
	// allowsPartial begins a close although a ledger is down.
	allowsPartial bool
}

func (r *closingRun) startClosers() {
	for index, g := range r.ledgers {
		observe := g.reference.observe
		g.reference.observe = func(entry *machine.Entry, responses [][]byte, records [machine.StreamCount][]byte) {
			observe(entry, responses, records)
			r.observeBatch(uint32(index+1), entry.Index, records[machine.StreamEvents])
		}
	}
	for _, g := range r.gateways {
		closer := closing.NewCloser(closingEnvironment{g}, g.name)
		r.closers = append(r.closers, closer)
		g.startTask(func() {
			for {
				g.awaitCompletion(r.drawDuration(50*time.Millisecond, 500*time.Millisecond), func(func()) {})
				// A failed step is repeated.
				_, _ = closer.AdvanceCloses(context.Background())
			}
		})
	}
}

func (r *closingRun) requestConsecutiveDates() {
	r.gateways[0].startTask(func() {
		for r.now < loadDuration {
			r.gateways[0].awaitCompletion(r.drawDuration(time.Second, 6*time.Second), func(func()) {})
			r.beginClose()
		}
	})
}

// beginClose runs in a task of the first gateway. It skips a date, as a holiday does.
func (r *closingRun) beginClose() {
	g, date, payDue := r.gateways[0], uint32(firstClosedDate+2*len(r.dates)), r.drawPercent(40)
	r.dates = append(r.dates, swap.FormatDate(date))
	for {
		calendar, err := closing.ReadPartialCalendar(context.Background(), closingEnvironment{g}, date)
		if err == nil && !r.allowsPartial {
			err = calendar.CheckComplete()
		}
		if err == nil {
			_, err = calendar.BeginClose(context.Background(), closingEnvironment{g}, &pb.LedgerDay{Date: date, PayDue: payDue})
		}
		if err == nil {
			return
		}
		if !err.Retryable {
			r.failRun("close", "date=%d: %v", date, err)
		}
		g.awaitCompletion(200*time.Millisecond, func(func()) {})
	}
}

func (r *closingRun) observeBatch(ledger uint32, cursor uint64, record []byte) {
	renderer := r.ledgers[ledger-1].reference.stateMachine.(*ledgerstate.Ledger).GetRenderer()
	rendered, err := renderer.AppendBatch(nil, cursor, record)
	r.requireNoError(err)
	for _, event := range decodeMessage[pb.LedgerEventBatch](r.world, rendered).Events {
		if t := event.GetTransfer(); t != nil {
			payer := booking{ledger, t.Payer, t.Payee, t.ObligationId, t.RequestId, -t.Amount}
			r.payments = append(r.payments, observedPayment{payer: payer, cursor: cursor})
		}
		if claim := event.GetLeg(); claim.GetStatus().GetState() == pb.LegClaimed {
			for _, paid := range claim.Leg.Allocations {
				cycleID := hex.EncodeToString(claim.Terms.Hashlock)
				payer := booking{ledger, claim.Leg.Payer, claim.Leg.Payee, paid.ObligationId, cycleID, -paid.Amount}
				r.payments = append(r.payments, observedPayment{payer: payer, cursor: cursor, terms: claim.Terms})
			}
		}
	}
}

func (r *closingRun) waitUntilClosed() {
	r.runUntilDone(closeTimeout, func() string {
		if last := r.dates[len(r.dates)-1]; swap.FormatDate(r.closers[1].GetClosedDate()) != last {
			return fmt.Sprintf("date=%s is not closed: %v", last, r.readDays(1, &pb.DayQuery{}).State)
		}
		return ""
	})
}

func (r *closingRun) readDays(ledger uint32, query *pb.DayQuery) *pb.DayResult {
	return r.ledgers[ledger-1].reference.queryLedger(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Day{Day: query}}).Day
}

func (r *closingRun) findDay(ledger uint32, dateText string) *pb.LedgerDay {
	date, _ := swap.ParseDate("date", dateText)
	return r.readDays(ledger, &pb.DayQuery{}).State.FindDay(date)
}

func (r *closingRun) readArchive(ctx context.Context, date string, ledger uint32, blockNumber int) ([]byte, error) {
	location := r.findDay(ledger, date).Seal.Index
	if blockNumber != archive.IndexNumber {
		index, err := archive.Source(r.readArchive).ReadIndex(ctx, date, ledger)
		r.requireNoError(err)
		location = index.Blocks[blockNumber].Location
	}
	return r.readDays(ledger, &pb.DayQuery{Kind: &pb.DayQuery_Archive{Archive: location}}).Content, nil
}

// findDate returns the first closed date that payment does not follow.
func (r *closingRun) findDate(payment observedPayment) string {
	for _, date := range r.dates {
		day := r.findDay(payment.payer.ledger, date)
		isBeforeCutOff := payment.cursor <= day.CutOffCursor
		if payment.terms == nil && isBeforeCutOff || payment.terms != nil && payment.terms.BusinessDate <= day.Date {
			if !isBeforeCutOff {
				r.statistics["legs claimed after their cut-off"]++
			}
			return date
		}
	}
	r.failRun("close", "%+v is in no closed day", payment)
	return ""
}

func (r *closingRun) compareStatements() {
	report, err := days.VerifyDays(context.Background(), r.readArchive, r.dates)
	r.requireNoError(err)
	r.statistics["cycles in statements"] += int(report.CycleCount)
	counts := map[string]map[booking]int{}
	for _, date := range r.dates {
		counts[date] = map[booking]int{}
		r.statistics["payments of a close"] += int(r.findDay(1, date).Seal.Totals.PaidCount)
	}
	for _, payment := range r.payments {
		payer, date := payment.payer, r.findDate(payment)
		counts[date][payer]++
		payee := payer
		payee.participant, payee.counterparty, payee.change = payer.counterparty, payer.participant, -payer.change
		counts[date][payee]++
	}
	for part, err := range archive.Source(r.readArchive).IterateStatements(context.Background(), r.dates, "") {
		r.requireNoError(err)
		for _, e := range part.Entries {
			counts[part.Date][booking{
				part.Ledger, part.Participant, e.Counterparty, e.ObligationId, e.CycleId + e.RequestId, e.BalanceChange,
			}]--
		}
	}
	for index, date := range r.dates {
		// What has expired before the first close is in its opening balances.
		mayLackEntries := index == 0 && r.reachesHorizon
		maps.DeleteFunc(counts[date], func(_ booking, count int) bool {
			return count == 0 || count > 0 && mayLackEntries
		})
		if len(counts[date]) > 0 {
			r.failRun("close", "on date=%s, the events less the statements are %+v", date, counts[date])
		}
	}
}

func (r *closingRun) runClosesUnderFaults() {
	w := r.world
	w.scheduleEvent(0, func() {
		r.startClosers()
		r.requestConsecutiveDates()
	})
	w.runRandomFaults()
	r.waitUntilClosed()
	// One more close covers what has followed the others.
	w.gateways[0].startTask(r.beginClose)
	w.runFor(time.Second)
	r.waitUntilClosed()
	r.compareStatements()
}

func TestClosesUnderFaults(t *testing.T) {
	longtest.SkipIfShort(t)
	runScriptSeeds(t, func(w *world) { (&closingRun{world: w}).runClosesUnderFaults() },
		"cycles in statements", "payments of a close", "legs claimed after their cut-off", "snapshots installed")
}

func TestClosesWhileALedgerIsDown(t *testing.T) {
	longtest.SkipIfShort(t)
	runScriptSeeds(t, func(w *world) {
		// Half of the seeds suffice.
		if w.drawPercent(50) {
			return
		}
		w.scheduleEvent(w.drawDuration(0, loadDuration/2), func() {
			// Without the guard, a long outage may split a cycle.
			if w.settings.RefundGuard {
				w.startLongOutage()
			}
		})
		r := &closingRun{world: w, allowsPartial: true}
		r.runClosesUnderFaults()
		for _, date := range r.dates {
			if r.findDay(1, date).HasAbsentLedger {
				w.statistics["days that were cut off without a ledger"]++
			}
		}
	}, "days that were cut off without a ledger")
}

// partitionedEnvironment does not reach absentLedger, which may be 0.
type partitionedEnvironment struct {
	closingEnvironment
	absentLedger uint32
}

func (e partitionedEnvironment) QueryLedger(ctx context.Context, ledger uint32, query *pb.LedgerQuery) (*pb.LedgerQueryResult, *pb.Error) {
	if ledger == e.absentLedger {
		return nil, errNoAnswer
	}
	return e.closingEnvironment.QueryLedger(ctx, ledger, query)
}

// requestRivalDates makes each gateway request its own dates and pay_due for the next close, and never repeat a request.
func (r *closingRun) requestRivalDates() {
	for _, g := range r.gateways {
		g.startTask(func() {
			for r.now < loadDuration {
				g.awaitCompletion(r.drawDuration(100*time.Millisecond, time.Second), func(func()) {})
				environment := partitionedEnvironment{closingEnvironment{g}, uint32(r.random.IntN(pb.StandbyLedger + 1))}
				calendar, err := closing.ReadPartialCalendar(context.Background(), environment, 0)
				if err != nil {
					continue
				}
				date := uint32(firstClosedDate)
				for _, state := range calendar.States {
					date = max(date, state.GetLastDay().GetDate())
				}
				request := &pb.LedgerDay{Date: date + uint32(1+r.random.IntN(3)), PayDue: r.drawPercent(40)}
				// The statements show whichever dates have been decided.
				isNew, _ := calendar.BeginClose(context.Background(), environment, request)
				if isNew && slices.Contains(calendar.UnreachableLedgers, 1) {
					r.statistics["closes begun without ledger 1"]++
				}
			}
		})
	}
}

// requireEqualDays waits until every ledger has closed the days of all others, and sets r.dates.
func (r *closingRun) requireEqualDays() {
	var descriptions []string
	r.runUntilDone(closeTimeout, func() string {
		descriptions = make([]string, len(r.ledgers))
		for index := range r.ledgers {
			state := r.readDays(uint32(index+1), &pb.DayQuery{}).State
			for _, day := range state.Days {
				descriptions[index] += fmt.Sprintf("%d/%t/%s ", day.Date, day.PayDue, day.Phase)
			}
			if last := state.GetLastDay(); descriptions[index] != descriptions[0] || last != nil && last.Phase != pb.DayClosed {
				return fmt.Sprintf("the ledgers have days=%q, expected the same closed ones", descriptions)
			}
		}
		return ""
	})
	r.dates = nil
	for _, day := range r.readDays(1, &pb.DayQuery{}).State.Days {
		r.dates = append(r.dates, swap.FormatDate(day.Date))
	}
}

func TestRivalClosesGiveEveryLedgerTheSameDays(t *testing.T) {
	longtest.SkipIfShort(t)
	runScriptSeeds(t, func(w *world) {
		if w.drawPercent(60) {
			return
		}
		r := &closingRun{world: w}
		w.scheduleEvent(0, r.startClosers)
		w.scheduleEvent(0, r.requestRivalDates)
		w.runRandomFaults()
		w.runFor(10 * time.Second)
		r.requireEqualDays()
	}, "closes begun without ledger 1")
}

// runScriptSeeds runs script with half of the seeds, which together must reach each of requiredStatistics.
func runScriptSeeds(t *testing.T, script func(w *world), requiredStatistics ...string) {
	var mutex sync.Mutex
	var runs errgroup.Group
	runs.SetLimit(runtime.GOMAXPROCS(0))
	totals := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*seedCount/2; seed++ {
		runs.Go(func() error {
			result, err := runScript(seed, nil, script)
			if err != nil {
				t.Errorf("seed %d: %v", seed, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			for name, count := range result.Statistics {
				totals[name] += count
			}
			return nil
		})
	}
	_ = runs.Wait()
	for _, name := range requiredStatistics {
		t.Logf("%10d %s", totals[name], name)
		if totals[name] == 0 && *seedCount >= defaultSeedCount {
			t.Errorf("no run reached %q", name)
		}
	}
}
