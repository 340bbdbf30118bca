package bench

import (
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// invoiceLedger holds every invoice.
	invoiceLedger = 1
	// medianInvoiceAmount is in minor units, and invoiceAmountSigma is the deviation of an amount's logarithm.
	medianInvoiceAmount = 100_000
	invoiceAmountSigma  = 1.5
	// minSupplierCount is that of the smallest member.
	minSupplierCount = 10
)

func listInvoiceCases(base Load) []Benchmark {
	createCase := func(name string, memberCount, invoiceCount, dayCount int, overrides ...string) Benchmark {
		load := base
		load.ParticipantCount, load.InvoiceCount, load.DayCount = memberCount, invoiceCount, dayCount
		overrides = append(overrides, "ledger_count=1", "replica_count=1", "finder_count=1",
			"min_commit_delay=0s", "max_commit_delay=0s", "max_clock_skew=0s")
		return Benchmark{Name: name, Load: load, Overrides: overrides, NeedsOwnClusters: true}
	}
	open := createCase("open-debts", 1_000_000, 100_000_000, 0)
	open.Summary = "100 million invoices that are not due, on one ledger: their cost, reads, a close and a restart"
	open.Target, open.execute = "15 bytes of memory each, a restart in 10 s, and no dearer ordinary posting", executeOpenDebts
	due := createCase("value-date", 1_000_000, 10_000_000, 0)
	due.Summary = "10 million invoices fall due at once, beside unrelated pairs of debts"
	due.Target, due.execute = "netted in 50 s, and each unrelated pair within 2 s", executeValueDate
	month := createCase("month", 20_000, 200_000, 30, "history_retention=72h", "id_retention=120h")
	month.Summary = "30 accelerated business days of invoices on terms of up to 10 days, with closes, expiry and backups"
	month.Target, month.execute = "memory, disk and the cost of a posting level off", executeMonth
	return []Benchmark{open, due, month}
}

// invoiceSource computes each invoice from its index. The largest 1% of the members have 10% of the invoices, and a
// member has fixed suppliers, whose number grows with its size.
type invoiceSource struct {
	seed        uint64
	memberCount int
}

func formatMember(number int) string { return fmt.Sprintf("IT%011d", number) }

func (s invoiceSource) drawMember(random *rand.Rand) int {
	uniform := random.Float64()
	return int(uniform * uniform * float64(s.memberCount))
}

// createInvoice returns an invoice whose value date is one of dateCount from firstDate on.
func (s invoiceSource) createInvoice(index int, firstDate uint32, dateCount int) *pb.PostObligationRequest {
	random := rand.New(rand.NewPCG(s.seed, uint64(index)*0x9e3779b97f4a7c15))
	debtor := s.drawMember(random)
	supplier := random.IntN(int(minSupplierCount * math.Sqrt(float64(s.memberCount)/float64(debtor+1))))
	creditor := s.drawMember(rand.New(rand.NewPCG(^s.seed, uint64(debtor<<20|supplier)*0x9e3779b97f4a7c15)))
	if creditor == debtor {
		creditor = (debtor + 1) % s.memberCount
	}
	return &pb.PostObligationRequest{
		Ledger: invoiceLedger, Debtor: formatMember(debtor), Creditor: formatMember(creditor), Id: fmt.Sprintf("INV-2027-%09d", index),
		Amount:    1 + int64(medianInvoiceAmount*math.Exp(invoiceAmountSigma*random.NormFloat64())),
		Reference: fmt.Sprintf("PO %012d", random.Int64N(1e12)), ValueDate: swap.FormatDate(firstDate + random.Uint32N(uint32(dateCount))),
	}
}

// createPairDebt returns a debt that is due at once. Those with the indexes 2n and 2n+1 cancel each other.
func (s invoiceSource) createPairDebt(index int) *pb.PostObligationRequest {
	random := rand.New(rand.NewPCG(s.seed+1, uint64(index/2)*0x9e3779b97f4a7c15))
	first := random.IntN(s.memberCount)
	parties := [2]int{first, (first + 1) % s.memberCount}
	return &pb.PostObligationRequest{
		Ledger: invoiceLedger, Debtor: formatMember(parties[index%2]), Creditor: formatMember(parties[1-index%2]),
		Id: fmt.Sprintf("PAIR-2027-%09d", index), Amount: 1 + random.Int64N(medianInvoiceAmount),
	}
}
