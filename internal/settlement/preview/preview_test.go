package preview

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/settlement/clearing"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// buildResult returns the answer of a ledger with random funds and debts. Account 0 is a provider, and the others have opted in.
func buildResult(t testing.TB, ledger uint32, accountCount, debtCount int, maxFunds int64) *pb.LedgerQueryResult {
	summary, random := &pb.ClosePreview{Ledger: ledger}, rand.New(rand.NewPCG(uint64(ledger), 0))
	book, accounts := NewBook(summary, accountCount), make([]*pb.PreviewAccount, accountCount)
	for number := range accounts {
		book.Funds[number] = random.Int64N(maxFunds + 1)
		accounts[number] = &pb.PreviewAccount{
			Shortfall: &pb.Shortfall{Participant: fmt.Sprint("member-", number)}, MaxLegAmount: math.MaxInt64, MovesAutomatically: number > 0,
		}
	}
	book.Funds[0] = maxFunds * int64(accountCount) / 20
	accounts[0].UnusedProviderLimit = new(book.Funds[0])
	for index := range debtCount {
		// The debts have no cycle, so only funds pay them.
		debtor := 1 + random.IntN(accountCount-2)
		creditor := debtor + 1 + random.IntN(accountCount-debtor-1)
		book.AddDebt(clearing.Debt{Debtor: int32(debtor), Creditor: int32(creditor), Sequence: uint64(index + 1), Amount: 1 + random.Int64N(1000)})
	}
	require.NoError(t, book.PayDebts(t.Context().Err))
	return &pb.LedgerQueryResult{ClosePreview: summary, PreviewRemainder: book.BuildRemainder(accounts)}
}

func TestTooLargeRemainderIsOmitted(t *testing.T) {
	t.Parallel()
	for debtCount, expectsOmission := range map[int]bool{maxRemainderDebts: false, maxRemainderDebts + 1: true} {
		result := buildResult(t, 1, 100, debtCount, 0)
		if result.ClosePreview.OmitsMoves != expectsOmission || (result.PreviewRemainder == nil) != expectsOmission {
			t.Errorf("debt_count=%d gives omits_moves=%t, expected %t", debtCount, result.ClosePreview.OmitsMoves, expectsOmission)
		}
	}
}

// BenchmarkMoves has 40,000 members on 14 ledgers, whose own funds leave about 400,000 debts unpaid.
func BenchmarkMoves(b *testing.B) {
	for b.Loop() {
		b.StopTimer()
		var results []*pb.LedgerQueryResult
		debtCount := 0
		for ledger := range uint32(14) {
			results = append(results, buildResult(b, ledger+1, 40_000, 100_000, 2500))
			debtCount += len(results[ledger].PreviewRemainder.Amounts)
		}
		b.StartTimer()
		require.NoError(b, RunMoves(b.Context(), results, 10))
		b.ReportMetric(float64(debtCount), "debts")
	}
}
