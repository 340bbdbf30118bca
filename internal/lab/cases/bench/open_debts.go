package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// openTermDayCount is the number of value dates of the open invoices.
	openTermDayCount = 40
	// maxOrdinaryPostCount debts that are due are posted before the invoices, and as many after them.
	maxOrdinaryPostCount = 2_000_000
	maxRepeatedPostCount = 200_000
	// invoiceReadCount requests of each kind are timed.
	invoiceReadCount = 200
)

// executeOpenDebts fills a ledger with invoices that do not fall due during the case.
func executeOpenDebts(ctx context.Context, s *session) error {
	return s.withInvoiceCluster(ctx, 5*medianInvoiceAmount, func(c *invoiceCluster) error {
		today, err := c.startNextDate(ctx)
		if err != nil {
			return err
		}
		r := &openDebtsRun{invoiceCluster: c, today: today}
		for _, step := range []func(context.Context) error{
			r.measureOrdinaryPosts, r.postInvoices, r.measureRestart, r.measureOrdinaryPosts, r.checkRepeatedPosts, r.measureReads,
			r.measureLaterRestart,
		} {
			if err := step(ctx); err != nil {
				return err
			}
		}
		return nil
	})
}

// openDebtsRun is the state of one execution of the open-debts case.
type openDebtsRun struct {
	*invoiceCluster
	today                       uint32
	invoiceCount, ordinaryCount int
}

func (r *openDebtsRun) createOpenInvoice(index int) *pb.PostObligationRequest {
	return r.createInvoice(index, r.today+1, openTermDayCount)
}

// measureOrdinaryPosts includes the settlement of the debts.
func (r *openDebtsRun) measureOrdinaryPosts(ctx context.Context) error {
	count, subject := 2*max(min(r.load.InvoiceCount, maxOrdinaryPostCount)/2, 1), fmt.Sprintf("with %d invoices: ", r.invoiceCount)
	cost, err := r.measureLedgerCPU(ctx, count, func() error {
		_, err := r.sendWrites(ctx, r.ordinaryCount, count, func(index int) *pb.Write { return wrapPost(r.createPairDebt(index)) })
		if err == nil {
			_, err = r.waitUntilNetted(ctx, r.invoiceCount)
		}
		return err
	})
	if err != nil {
		return err
	}
	r.ordinaryCount += count
	r.AddFigure(subject+"ledger's CPU for a settled ordinary post", cost, "us")
	return nil
}

func (r *openDebtsRun) postInvoices(ctx context.Context) error {
	// This close takes the ordinary posts out of the one that is timed.
	if _, err := r.closeDay(ctx, r.today-1); err != nil {
		return err
	}
	before, err := r.readFootprint(ctx)
	if err != nil {
		return err
	}
	count, startTime := r.load.InvoiceCount, time.Now()
	cost, err := r.measureLedgerCPU(ctx, count, func() error {
		return getError(r.sendWrites(ctx, 0, count, func(index int) *pb.Write { return wrapPost(r.createOpenInvoice(index)) }))
	})
	if err != nil {
		return err
	}
	r.invoiceCount = count
	r.AddFigure("invoices posted", float64(count)/time.Since(startTime).Seconds(), "/s")
	r.AddFigure("ledger's CPU for an invoice", cost, "us")
	after, err := r.readFootprint(ctx)
	r.AddFigure("ledger's live heap", after.heapBytes/bytesPerMiB, "MiB")
	r.AddFigure("ledger's live heap for an invoice", (after.heapBytes-before.heapBytes)/float64(count), "bytes")
	r.AddFigure("finder's live heap for an invoice", (after.finderHeapBytes-before.finderHeapBytes)/float64(count), "bytes")
	r.AddFigure("disk for an invoice, with its event", (after.diskBytes-before.diskBytes)/float64(count), "bytes")
	return err
}

// measureRestart follows the last post at once, so the replica also replays its log.
func (r *openDebtsRun) measureRestart(ctx context.Context) error {
	for _, node := range []config.Node{r.replica, r.finder} {
		elapsed, err := timeRestart(ctx, r.local, []config.Node{node})
		if err != nil {
			return err
		}
		r.AddFigure(fmt.Sprintf("restart of %s, killed after the last post", node.ID), elapsed.Seconds(), "s")
	}
	elapsed, err := r.closeDay(ctx, r.today)
	r.AddFigure("close of the day of the posts", elapsed.Seconds(), "s")
	return err
}

func (r *openDebtsRun) measureLaterRestart(ctx context.Context) error {
	elapsed, err := timeRestart(ctx, r.local, []config.Node{r.replica})
	r.AddFigure(fmt.Sprintf("restart of %s, killed after the reads", r.replica.ID), elapsed.Seconds(), "s")
	return err
}

func (r *openDebtsRun) checkRepeatedPosts(ctx context.Context) error {
	count, startTime := min(r.invoiceCount, maxRepeatedPostCount), time.Now()
	duplicateCount, err := r.sendWrites(ctx, 0, count, func(index int) *pb.Write {
		return wrapPost(r.createOpenInvoice(index * (r.invoiceCount / count)))
	})
	if err != nil {
		return err
	}
	r.AddFigure("invoices repeated", float64(count)/time.Since(startTime).Seconds(), "/s")
	status, err := r.readLedgerStatus(ctx)
	r.AddCheck(duplicateCount == count && status.GetDeferredObligationCount() == uint64(r.invoiceCount),
		"each repeated invoice is a duplicate, and every invoice is open once",
		"duplicate_count=%d of %d, and deferred_obligation_count=%d", duplicateCount, count, status.GetDeferredObligationCount())
	return err
}

func (r *openDebtsRun) measureReads(ctx context.Context) error {
	random := rand.New(rand.NewPCG(r.seed, 0))
	for _, request := range []struct {
		name string
		// send returns false if the answer lacks invoice.
		send func(invoice *pb.PostObligationRequest) (bool, error)
	}{
		{"look-up", func(invoice *pb.PostObligationRequest) (bool, error) {
			found, err := r.api.GetObligation(ctx, &pb.GetObligationRequest{Ledger: invoiceLedger, Debtor: invoice.Debtor, Id: invoice.Id})
			return found.GetAmount() == invoice.Amount && found.GetReference() == invoice.Reference, err
		}},
		{"creditor's first page", func(invoice *pb.PostObligationRequest) (bool, error) {
			page, err := r.api.ListObligations(ctx, &pb.ListObligationsRequest{
				Ledger: invoiceLedger, Participant: invoice.Creditor, State: pb.ObligationState_OBLIGATION_STATE_OPEN,
			})
			return len(page.GetObligations()) > 0, err
		}},
		{"position", func(invoice *pb.PostObligationRequest) (bool, error) {
			page, err := r.api.ListPositions(ctx, &pb.ListPositionsRequest{Ledger: invoiceLedger, Participant: invoice.Debtor})
			return len(page.GetPositions()) > 0 && page.Positions[0].Payable.GetNotDue() >= invoice.Amount, err
		}},
		{"hold", func(invoice *pb.PostObligationRequest) (bool, error) {
			result, err := r.api.HoldObligation(ctx, &pb.HoldObligationRequest{
				Ledger: invoiceLedger, Debtor: invoice.Debtor, Id: invoice.Id, Party: invoice.Creditor,
				RequestId: strconv.FormatUint(random.Uint64(), 10),
			})
			return result.GetObligation().GetHeldByCreditor(), err
		}},
	} {
		var latencies []time.Duration
		wrongCount := 0
		for range min(invoiceReadCount, max(r.invoiceCount/10, 1)) {
			startTime := time.Now()
			isRight, err := request.send(r.createOpenInvoice(random.IntN(r.invoiceCount)))
			if err != nil {
				return fmt.Errorf("%s: %w", request.name, err)
			}
			if latencies = append(latencies, time.Since(startTime)); !isRight {
				wrongCount++
			}
		}
		r.addLatencyFigures(request.name, latencies)
		r.AddCheck(wrongCount == 0, "each "+request.name+" has its invoice", "wrong_count=%d", wrongCount)
	}
	return nil
}
