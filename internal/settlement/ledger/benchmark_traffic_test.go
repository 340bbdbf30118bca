package ledger_test

import (
	"crypto/sha256"
	"flag"
	"iter"
	"runtime"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/cervane/cervane/internal/base/heap"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/workload"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage"
	"github.com/cervane/cervane/internal/settlement/ledger"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	marketParticipantCount = 400_000
	// marketCandidateCount debts are open before the measured entries, whose legs choose among them and their own.
	marketCandidateCount = 2_000_000
	// marketRoundEntryCount entries are generated before each of them is applied, so that generation is not measured.
	marketRoundEntryCount = 25
)

var marketOpenCount = flag.Int("market.open", 15_000_000, "number of open debts at the start of BenchmarkMarket")

// BenchmarkMarket applies rounds of ledger 1's share of 690,000 tiered postings/s, with its history on disk. For
// each posting with its two legs, it reports the elapsed time in the apply loop and the processor time of the process.
func BenchmarkMarket(b *testing.B) {
	b.Run("serial", func(b *testing.B) { measureMarket(b, 0) })
	b.Run("workers", func(b *testing.B) { measureMarket(b, 3) })
}

func measureMarket(b *testing.B, workerCount int) {
	heap.RequestHugePages()
	store, err := storage.Open(storage.Options{Directory: b.TempDir()})
	require.NoError(b, err)
	store.History.AllowColumnarSegments(true)
	state := ledger.New(ledger.Config{ID: 1, LedgerCount: 14, GetWorkerCount: func(int) int { return workerCount }})
	applyEntry := func(entry *machine.Entry) {
		store.History.BeginEntry(entry.Index, entry.TimeMS, 0)
		state.Apply(entry, store.History)
		require.NoError(b, store.History.EndEntry())
	}
	traffic := newMarket(b, marketParticipantCount, 690_000)
	applyEntry(traffic.buildEntry(traffic.listDeposits(marketParticipantCount)))
	for traffic.postCount < marketCandidateCount {
		applyEntry(traffic.buildEntry(traffic.drawPosts()))
	}
	for posts := range traffic.listBacklog(*marketOpenCount - traffic.postCount) {
		applyEntry(traffic.buildEntry(posts))
		// These entries take no time, so the market's later postings keep their rate.
		traffic.skippedEntryCount++
	}
	var elapsed, processorTime time.Duration
	backlogCount, entries := traffic.postCount, make([]*machine.Entry, marketRoundEntryCount)
	for b.Loop() {
		for index := range entries {
			entries[index] = traffic.buildEntry(traffic.drawRequests()...)
		}
		runtime.GC()
		start, startProcessorTime := time.Now(), getProcessTime()
		for _, entry := range entries {
			applyEntry(entry)
		}
		elapsed, processorTime = elapsed+time.Since(start), processorTime+getProcessTime()-startProcessorTime
	}
	status, postCount := state.GetStatus(), float64(traffic.postCount-backlogCount)
	grantedCount := status.ClaimedLegCount + status.LockedLegCount
	if float64(grantedCount) < 0.98*float64(traffic.legCount) {
		b.Fatalf("granted_leg_count=%d, expected nearly %d", grantedCount, traffic.legCount)
	}
	b.ReportMetric(float64(elapsed)/postCount, "apply-ns/posting")
	b.ReportMetric(float64(processorTime)/postCount, "cpu-ns/posting")
	b.ReportMetric(float64(traffic.legCount)/postCount, "legs/posting")
	require.NoError(b, store.Close())
}

// listBacklog yields batches of count debts in all. They repeat those of the small pairs, which seldom close a cycle.
func (m *market) listBacklog(count int) iter.Seq[[]any] {
	const batchSize, maxPairSize = 20_000, 4
	pairSizes := map[[2]string]int{}
	for _, debt := range m.debts {
		pairSizes[[2]string{debt.Participant, debt.Counterparty}]++
	}
	return func(yield func([]any) bool) {
		var posts []any
		for position := 0; count > 0; position = (position + 1) % len(m.debts) {
			debt := &m.debts[position]
			if pairSizes[[2]string{debt.Participant, debt.Counterparty}] > maxPairSize {
				continue
			}
			posts = append(posts, &pb.PostCommand{
				Debtor: debt.Participant, Creditor: debt.Counterparty, Amount: debt.Amount,
				Id: "b" + strconv.Itoa(count),
			})
			count--
			if len(posts) == batchSize || count == 0 {
				if !yield(posts) {
					return
				}
				posts = nil
			}
		}
	}
}

func getProcessTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &now)
	return time.Duration(now.Nano())
}

// These figures are those of `cervane bench settlement` at 100,000 cycles/s.
const (
	submittedChainCount      = 100_000
	submittedEntryMS         = 50
	submittedCyclesPerEntry  = 5_000
	submittedClaimEntryCount = 8
)

// submittedTraffic generates the entries of ledger 1 for a pool of submitted cycles.
type submittedTraffic struct {
	pool *workload.CyclePool
	// chains has nil for a chain without a leg on the ledger.
	chains                           []*wire.Submission
	pendingClaims                    [][]byte
	entryCount, cycleCount, legCount int
}

func newSubmittedTraffic(b *testing.B) *submittedTraffic {
	parameters := workload.NewShapeParameters(workload.ShapeChains)
	parameters.Seed = 1
	generator, err := workload.New(parameters)
	require.NoError(b, err)
	s := &submittedTraffic{pool: generator.NewCyclePool(submittedChainCount, 1000*submittedChainCount)}
	s.chains = make([]*wire.Submission, submittedChainCount)
	for index := range s.chains {
		chain := &wire.Submission{}
		chain.SetMessage(s.pool.CreateSubmission(index, 0), nil)
		for _, hop := range chain.GetLegs() {
			if hop.Ledger == 1 {
				s.chains[index] = chain
			}
		}
	}
	return s
}

func (s *submittedTraffic) getTimeMS() int64 { return startMS + int64(s.entryCount)*submittedEntryMS }

func (s *submittedTraffic) buildEntry(requests ...machine.Request) *machine.Entry {
	s.entryCount++
	return &machine.Entry{
		Version: machine.NewestVersion, Index: uint64(s.entryCount), TimeMS: s.getTimeMS(), Requests: requests,
		// One replica of three responds.
		NeedsResponses: s.entryCount%3 == 0,
	}
}

func (s *submittedTraffic) buildOpeningEntry() *machine.Entry {
	var writes []any
	for account := range s.pool.GenerateAccounts() {
		if account.Ledger == 1 {
			writes = append(writes, &pb.TransferCommand{
				RequestId: account.Participant, Payer: swap.Issuer, Payee: account.Participant, Amount: account.Balance,
			})
		}
	}
	for event := range s.pool.GenerateBacklog() {
		if event.Ledger == 1 {
			writes = append(writes, &pb.PostCommand{
				Debtor: event.Participant, Id: event.ID, Creditor: event.Counterparty, Amount: event.Amount,
			})
		}
	}
	return s.buildEntry(buildRequest(writes))
}

// appendCycle adds the commands of the next cycle.
func (s *submittedTraffic) appendCycle(reserves, claims []byte) (_, _ []byte) {
	s.cycleCount++
	chain := s.chains[s.cycleCount%len(s.chains)]
	if chain == nil {
		return reserves, claims
	}
	var identified pb.CycleSubmission
	s.pool.FillSubmission(&identified, s.cycleCount, s.getTimeMS()-startMS)
	secret, timeoutMS := wire.Hash(getSecret(identified.SubmissionId)), s.getTimeMS()+firstTimeoutMS-startMS
	terms := wire.Terms{
		Hashlock: sha256.Sum256(secret[:]), SubmissionID: identified.SubmissionId, Amount: chain.Amount,
		FirstTimeoutMS: timeoutMS, LeaseUntilMS: timeoutMS, StaggerMS: staggerMS, HopCount: chain.HopCount,
		RefundGuard: true,
	}
	for index, hop := range chain.GetLegs() {
		terms.Ledgers[index] = hop.Ledger
	}
	for index, hop := range chain.GetLegs() {
		if hop.Ledger == 1 {
			s.legCount++
			reserves = wire.AppendCommand(reserves, &wire.Command{
				Kind: wire.CommandReserve, Terms: terms, LegIndex: uint8(index), Payer: hop.Payer,
				Payee: chain.GetPayee(index), Allocations: hop.Allocations, Lock: true,
			})
		}
	}
	return reserves, wire.AppendCommand(claims, &wire.Command{
		Kind: wire.CommandClaim, Terms: terms, Secret: secret, FollowUp: terms.Ledgers[terms.HopCount-1] != 1,
	})
}

func (s *submittedTraffic) drawEntry() *machine.Entry {
	var reserves, claims []byte
	for range submittedCyclesPerEntry {
		reserves, claims = s.appendCycle(reserves, claims)
	}
	requests := []machine.Request{{Caller: machine.RoleCoordinator, Payload: reserves}}
	s.pendingClaims = append(s.pendingClaims, claims)
	if len(s.pendingClaims) > submittedClaimEntryCount {
		requests = append(requests, machine.Request{Caller: machine.RoleCoordinator, Payload: s.pendingClaims[0]})
		s.pendingClaims = s.pendingClaims[1:]
	}
	// Each other ledger relays once a second.
	if source := uint32(s.entryCount%(1000/submittedEntryMS) + 2); source <= 14 {
		relay := &pb.RelayCommand{SourceLedger: source, ToMs: s.getTimeMS(), AcknowledgedMs: s.getTimeMS()}
		requests = append(requests, buildRequest([]any{relay}))
	}
	return s.buildEntry(requests...)
}

// BenchmarkSubmitted applies a ledger's share of submitted cycles, with its history on disk. It reports the
// processor time of the apply loop for each leg, from its reservation to its archiving.
func BenchmarkSubmitted(b *testing.B) {
	b.Run("cold", func(b *testing.B) { measureSubmitted(b, make([]byte, 48<<20)) })
	b.Run("warm", func(b *testing.B) { measureSubmitted(b, nil) })
}

func measureSubmitted(b *testing.B, evictionBuffer []byte) {
	heap.RequestHugePages()
	store, err := storage.Open(storage.Options{Directory: b.TempDir(), FastHistory: true})
	require.NoError(b, err)
	state := &largeLedger{Ledger: ledger.New(ledger.Config{ID: 1, LedgerCount: 14}), evictionBuffer: evictionBuffer}
	applyEntry := func(entry *machine.Entry) time.Duration {
		state.evictCaches()
		return measureThreadTime(func() {
			store.History.BeginEntry(entry.Index, entry.TimeMS, 0)
			state.Apply(entry, store.History)
			require.NoError(b, store.History.EndEntry())
		})
	}
	traffic := newSubmittedTraffic(b)
	applyEntry(traffic.buildOpeningEntry())
	runtime.GC()
	for range 100 {
		applyEntry(traffic.drawEntry())
	}
	var spent time.Duration
	legCountBefore := traffic.legCount
	for b.Loop() {
		spent += applyEntry(traffic.drawEntry())
	}
	if status := state.GetStatus(); status.ClaimedLegCount+status.LockedLegCount != uint64(traffic.legCount) {
		b.Fatalf("status={%v}, expected %d claimed or locked legs", status, traffic.legCount)
	}
	b.ReportMetric(float64(spent)/float64(traffic.legCount-legCountBefore), "ns/leg")
	b.ReportMetric(float64(traffic.legCount-legCountBefore)/float64(b.N), "legs/entry")
	require.NoError(b, store.Close())
}
