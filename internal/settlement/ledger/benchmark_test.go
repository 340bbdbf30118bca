package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// One of 14 ledgers, at 400,000 participants, 3 million open obligations and 80,000 legs/s in entries of 10 ms.
const (
	benchmarkAccountCount    = 400_000
	benchmarkObligationCount = 214_000
	benchmarkBatchSize       = 57
)

// discardingHistory leaves the cost of storage out of a benchmark.
type discardingHistory struct{}

func (discardingHistory) Get([]byte) []byte                                { return nil }
func (discardingHistory) Put(_, _ []byte)                                  {}
func (discardingHistory) Append(machine.Stream, []byte)                    {}
func (discardingHistory) GetID(machine.IDKey) (_ machine.IDRecord, _ bool) { return }
func (discardingHistory) PrefetchIDs([]machine.IDKey)                      {}
func (discardingHistory) GetRecord(machine.Stream, uint64) []byte          { return nil }
func (discardingHistory) PutID(machine.IDKey, machine.IDRecord)            {}

func drawPost(random *rand.Rand, id string) *pb.PostCommand {
	debtor := random.IntN(benchmarkAccountCount - 1)
	creditor := debtor + 1 + random.IntN(benchmarkAccountCount-1-debtor)
	return &pb.PostCommand{Debtor: fmt.Sprint("p", debtor), Id: id, Creditor: fmt.Sprint("p", creditor), Amount: 1000}
}

func newLargeLedger(random *rand.Rand) *ledger.Ledger {
	var messages []any
	for index := range benchmarkAccountCount {
		name := fmt.Sprint("p", index)
		messages = append(messages, &pb.TransferCommand{RequestId: name, Payer: swap.Issuer, Payee: name, Amount: 1e12})
	}
	for index := range benchmarkObligationCount {
		messages = append(messages, drawPost(random, fmt.Sprint("open-", index)))
	}
	large := ledger.New(ledger.Config{ID: 1, LedgerCount: ledgerCount})
	large.Apply(&machine.Entry{Index: 1, TimeMS: startMS, Requests: []machine.Request{buildRequest(messages)}}, discardingHistory{})
	return large
}

// BenchmarkLeg measures one obligation's post, reservation with lock, and claim.
func BenchmarkLeg(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	large := newLargeLedger(random)
	var entries []*machine.Entry
	for first := 0; first < b.N; first += benchmarkBatchSize {
		var posts, reserves, claims []any
		for index := first; index < min(first+benchmarkBatchSize, b.N); index++ {
			post := drawPost(random, fmt.Sprint("obligation-", index))
			terms := buildTerms(post.Id, post.Amount, 2, 1, 3, 2)
			posts = append(posts, post)
			reserves = append(reserves, withLock(buildReserve(terms, 1, post.Debtor, post.Creditor, post.Id)))
			claims = append(claims, &pb.ClaimCommand{Secret: getSecret(post.Id), SubmissionId: post.Id, FollowUp: true})
		}
		for _, messages := range [][]any{posts, reserves, claims} {
			entries = append(entries, &machine.Entry{
				Index: uint64(len(entries) + 2), TimeMS: startMS, Requests: []machine.Request{buildRequest(messages)},
			})
		}
	}
	b.ReportAllocs()
	b.ResetTimer()
	for _, entry := range entries {
		large.Apply(entry, discardingHistory{})
	}
	if discharged := large.GetStatus().DischargedObligationCount; discharged != uint64(b.N) {
		b.Fatalf("discharged_obligation_count=%d, expected %d", discharged, b.N)
	}
}

// BenchmarkSnapshot measures how long a snapshot stops the ledger.
func BenchmarkSnapshot(b *testing.B) {
	large := newLargeLedger(rand.New(rand.NewPCG(1, 2)))
	for b.Loop() {
		large.Snapshot()
	}
}
