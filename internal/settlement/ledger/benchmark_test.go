package ledger_test

import (
	"bytes"
	"math"
	"math/rand/v2"
	"runtime"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/cervane/cervane/internal/base/heap"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/memory"
	"github.com/cervane/cervane/internal/settlement/ledger"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// The busiest of 14 ledgers after five minutes of 120,000 postings/s, in entries of 20 ms.
const (
	benchmarkAccountCount    = 400_000
	benchmarkObligationCount = 3_000_000
	benchmarkEntryMS         = 20
	postsPerEntry            = 740
	legsPerEntry             = 1280
	// A claim follows its reservation after this many entries.
	claimDelayEntryCount = 25
)

// discardingHistory leaves the cost of storage out of a benchmark.
type discardingHistory struct{}

func (discardingHistory) Get([]byte) []byte                                { return nil }
func (discardingHistory) Put(_, _ []byte)                                  {}
func (discardingHistory) Append(machine.Stream, []byte)                    {}
func (discardingHistory) GetID(machine.IDKey) (_ machine.IDRecord, _ bool) { return }
func (discardingHistory) PrefetchIDs([]machine.IDKey)                      {}
func (discardingHistory) GetRows() machine.RowStore                        { return nil }
func (discardingHistory) ScreenIDs(_ []machine.IDKey, mayBeUsed []bool)    { clear(mayBeUsed) }
func (discardingHistory) GetRecord(machine.Stream, uint64) []byte          { return nil }
func (discardingHistory) PutID(machine.IDKey, machine.IDRecord)            {}

// largeLedger runs uneven traffic on a ledger with benchmarkObligationCount open obligations.
type largeLedger struct {
	*ledger.Ledger
	random                *rand.Rand
	entryCount, postCount int
	cycleCount            int
	// debts holds what legs have not taken yet of each post.
	debts         []benchmarkDebt
	pendingClaims [][]any
	// evictionBuffer is larger than the processor's caches.
	evictionBuffer []byte
}

type benchmarkDebt struct {
	debtor, creditor int32
	amount           int64
}

func formatFirm(number int32) string { return "firm-" + strconv.Itoa(int(number)) }

func newFundedLedger() *largeLedger {
	heap.RequestHugePages()
	l := &largeLedger{
		Ledger: ledger.New(ledger.Config{ID: 1, LedgerCount: ledgerCount}),
		random: rand.New(rand.NewPCG(1, 2)), evictionBuffer: make([]byte, 48<<20),
	}
	var deposits []any
	for number := range int32(benchmarkAccountCount) {
		name := formatFirm(number)
		deposits = append(deposits, &pb.TransferCommand{RequestId: name, Payer: swap.Issuer, Payee: name, Amount: 1e12})
	}
	l.applyRequest(buildRequest(deposits))
	return l
}

func newLargeLedger() *largeLedger {
	l := newFundedLedger()
	for l.postCount < benchmarkObligationCount {
		l.applyRequest(l.drawPosts(10_000))
	}
	return l
}

func (l *largeLedger) getTimeMS() int64 { return startMS + int64(l.entryCount/3)*benchmarkEntryMS }

// applyRequest returns the processor time that the calling thread has spent in Apply.
func (l *largeLedger) applyRequest(request machine.Request) time.Duration {
	l.entryCount++
	entry := &machine.Entry{
		Version: machine.NewestVersion, Index: uint64(l.entryCount), TimeMS: l.getTimeMS(),
		Requests: []machine.Request{request},
	}
	return measureThreadTime(func() { l.Apply(entry, discardingHistory{}) })
}

func measureThreadTime(run func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var start, end unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &start)
	run()
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &end)
	return time.Duration(end.Nano() - start.Nano())
}

func (l *largeLedger) evictCaches() {
	for offset := 0; offset < len(l.evictionBuffer); offset += 64 {
		l.evictionBuffer[offset]++
	}
}

// drawFirm gives 1% of the firms a third of the debts.
func (l *largeLedger) drawFirm() int32 {
	return int32(math.Pow(l.random.Float64(), 4) * (benchmarkAccountCount - 1))
}

func (l *largeLedger) drawPosts(count int) machine.Request {
	posts := make([]any, count)
	for index := range posts {
		debt := benchmarkDebt{debtor: l.drawFirm(), creditor: l.drawFirm(), amount: 1000 + l.random.Int64N(1e6)}
		if debt.creditor == debt.debtor {
			debt.creditor++
		}
		l.debts, l.postCount = append(l.debts, debt), l.postCount+1
		posts[index] = &pb.PostCommand{
			Debtor: formatFirm(debt.debtor), Id: "obligation-" + strconv.Itoa(l.postCount),
			Creditor: formatFirm(debt.creditor), Amount: debt.amount,
		}
	}
	return buildRequest(posts)
}

// drawReserves returns pair legs on random debts, of which two in five take all that is left.
func (l *largeLedger) drawReserves() machine.Request {
	var reserves, claims []any
	for range legsPerEntry {
		position := l.random.IntN(len(l.debts))
		debt := l.debts[position]
		if l.random.IntN(5) < 2 || debt.amount == 1 {
			l.debts[position], l.debts = l.debts[len(l.debts)-1], l.debts[:len(l.debts)-1]
		} else {
			debt.amount /= 2
			l.debts[position].amount -= debt.amount
		}
		l.cycleCount++
		terms := buildTerms(swap.FinderPrefix+"incarnation/"+strconv.Itoa(l.cycleCount), debt.amount, 2, 1, 3)
		terms.LeaseUntilMs, terms.FirstTimeoutMs = l.getTimeMS()+leaseMS-startMS, l.getTimeMS()+firstTimeoutMS-startMS
		reserve := withLock(buildReserve(terms, 1, formatFirm(debt.debtor), formatFirm(debt.creditor), ""))
		reserve.Leg.Allocations = nil
		claim := buildClaim(terms.SubmissionId)
		claim.FollowUp = true
		reserves, claims = append(reserves, reserve), append(claims, claim)
	}
	l.pendingClaims = append(l.pendingClaims, claims)
	return buildRequest(reserves)
}

func (l *largeLedger) takeClaims() (request machine.Request) {
	if len(l.pendingClaims) > claimDelayEntryCount {
		request, l.pendingClaims = buildRequest(l.pendingClaims[0]), l.pendingClaims[1:]
	}
	return request
}

// applyTraffic applies one entry each of posts, reservations and claims on cold caches, and adds their times to spent.
func (l *largeLedger) applyTraffic(spent *[3]time.Duration) {
	requests := []machine.Request{l.drawPosts(postsPerEntry), l.drawReserves(), l.takeClaims()}
	l.evictCaches()
	for index, request := range requests {
		spent[index] += l.applyRequest(request)
	}
}

// BenchmarkApply reports the processor time of a post, and of a leg's reservation with lock and its claim.
func BenchmarkApply(b *testing.B) {
	large := newLargeLedger()
	for range 4 * claimDelayEntryCount {
		large.applyTraffic(new([3]time.Duration))
	}
	var spent [3]time.Duration
	claimedBefore := large.GetStatus().ClaimedLegCount
	for b.Loop() {
		large.applyTraffic(&spent)
	}
	if claimedCount := large.GetStatus().ClaimedLegCount - claimedBefore; claimedCount != uint64(b.N*legsPerEntry) {
		b.Fatalf("%d legs were claimed, expected %d", claimedCount, b.N*legsPerEntry)
	}
	b.ReportMetric(float64(spent[0])/float64(b.N*postsPerEntry), "ns/post")
	b.ReportMetric(float64(spent[1])/float64(b.N*legsPerEntry), "ns/reserve")
	b.ReportMetric(float64(spent[2])/float64(b.N*legsPerEntry), "ns/claim")
}

// BenchmarkGrowth reports the processor time of the slowest entry of posts while a ledger fills.
func BenchmarkGrowth(b *testing.B) {
	var slowest time.Duration
	for b.Loop() {
		for large := newFundedLedger(); large.postCount < benchmarkObligationCount; {
			slowest = max(slowest, large.applyRequest(large.drawPosts(postsPerEntry)))
		}
	}
	b.ReportMetric(slowest.Seconds()*1000, "max-ms")
}

// BenchmarkRestore measures the restore of a large ledger's snapshot.
func BenchmarkRestore(b *testing.B) {
	large := newLargeLedger()
	var snapshot bytes.Buffer
	if err := large.Snapshot()(&snapshot); err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		if err := large.Restore(bytes.NewReader(snapshot.Bytes())); err != nil {
			b.Fatal(err)
		}
	}
}

// BenchmarkCapture reports the processor time for which each read stops a large ledger, that of the
// rest of the read, and what the read adds to the next second of traffic while it is open.
func BenchmarkCapture(b *testing.B) {
	large := newLargeLedger()
	applySecond := func() time.Duration {
		var spent [3]time.Duration
		for range 1000 / benchmarkEntryMS {
			large.applyTraffic(&spent)
		}
		return spent[0] + spent[1] + spent[2]
	}
	applySecond()
	prepareQuery := func(query *pb.LedgerQuery) func() func() (int, error) {
		return func() func() (int, error) {
			continuation := large.Query(machine.Request{Payload: pb.Encode(query)})
			return func() (int, error) {
				response, err := continuation(memory.NewHistory().GetReader())
				return len(response), err
			}
		}
	}
	var snapshot bytes.Buffer
	for name, capture := range map[string]func() func() (int, error){
		"snapshot": func() func() (int, error) {
			write := large.Snapshot()
			return func() (int, error) {
				snapshot.Reset()
				err := write(&snapshot)
				return snapshot.Len(), err
			}
		},
		"positions": prepareQuery(buildPositionsQuery(&pb.PositionsQuery{
			Participant: formatFirm(0), ByCounterparty: true,
		})),
		"debt_graph": prepareQuery(buildDebtGraphQuery()),
		"open_state": prepareQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_OpenState{OpenState: &pb.OpenStateQuery{}}}),
		"list": prepareQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Obligations{Obligations: &pb.ObligationsQuery{
			Participant: formatFirm(benchmarkAccountCount / 2), State: pb.ObligationState_OBLIGATION_STATE_OPEN,
		}}}),
	} {
		b.Run(name, func(b *testing.B) { measureCapture(b, capture, applySecond) })
	}
}

func measureCapture(b *testing.B, capture func() func() (int, error), applySecond func() time.Duration) {
	var stopped, read, added time.Duration
	var size int
	for b.Loop() {
		var finish func() (int, error)
		var err error
		added -= applySecond()
		stopped += measureThreadTime(func() { finish = capture() })
		added += applySecond()
		read += measureThreadTime(func() { size, err = finish() })
		if err != nil {
			b.Fatal(err)
		}
	}
	for unit, total := range map[string]time.Duration{"stopped-ms": stopped, "read-ms": read, "added-ms": added} {
		b.ReportMetric(total.Seconds()*1000/float64(b.N), unit)
	}
	b.ReportMetric(float64(size)/1e6, "MB")
}
