package ledger_test

import (
	"crypto/sha256"
	"runtime"
	"testing"
	"time"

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
