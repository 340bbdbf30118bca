package days

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/operator/audit"
	"github.com/cervane/cervane/internal/settlement/archive"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

var (
	errEndOfDay     = errors.New("the day's last batch has been read")
	errBeforePeriod = errors.New("the day starts before the audited period")
)

// EventSource is client.Client.FollowLedger.
type EventSource func(context.Context, *pb.StreamLedgerEventsRequest, func(*pb.LedgerEventBatch) error) error

// payment is what an event and the payer's statement entry have in common, without the amount.
type payment struct{ payer, payee, obligationID, cycleID, requestID string }

// paymentSum is equal for equal sets of payments.
type paymentSum struct{ count, hash uint64 }

func (s *paymentSum) addPayment(seed maphash.Seed, paid payment, amount int64) {
	s.count++
	s.hash += maphash.Comparable(seed, paid) * uint64(amount)
}

// AuditDays runs VerifyDays on closedDays, which are consecutive. It also checks that the statements hold exactly the
// payments of the ledgers' events, and the right unpaid amount of each debt that those events post, for each day whose
// events are retained and start at sinceMS or later. The last of several days is compared whatever sinceMS is.
// It calls source concurrently.
func AuditDays(
	ctx context.Context, source archive.Source, events EventSource, closedDays []*pb.BusinessDay, sinceMS int64,
) (audit.DayReport, error) {
	v := newDayVerifier(archive.Reader{Source: source, ReadCount: archive.RemoteReadCount})
	var previous *pb.BusinessDay
	for index, day := range closedDays {
		if previous != nil && index == len(closedDays)-1 {
			sinceMS = 0
		}
		err := v.verifyDay(ctx, day.Date)
		if err == nil && (previous != nil || day.PreviousDate == "") {
			err = v.compareDay(ctx, events, day, previous, sinceMS)
		}
		if err != nil {
			return v.report, fmt.Errorf("date=%s: %w", day.Date, err)
		}
		previous = day
	}
	return v.report, nil
}

// compareDay requires that day is the latest one that v has verified.
func (v *dayVerifier) compareDay(
	ctx context.Context, events EventSource, day, previous *pb.BusinessDay, sinceMS int64,
) error {
	var comparisons errgroup.Group
	isSkipped := make([]bool, len(day.Ledgers))
	for index, ledger := range day.Ledgers {
		collector := &eventCollector{seed: v.seed, day: day, ledger: ledger, sinceMS: sinceMS}
		collector.unpaid = unpaidTracker{seed: v.seed, debts: map[uint64]trackedDebt{}}
		request := &pb.StreamLedgerEventsRequest{Ledger: ledger.Ledger}
		if index < len(previous.GetLedgers()) {
			request.AfterCursor = previous.Ledgers[index].NextAfterCursor
		}
		comparisons.Go(func() error {
			archived := v.previous[ledger.Ledger].payments
			switch err := events(ctx, request, collector.collectBatch); {
			case errors.Is(err, errBeforePeriod) ||
				client.GetError(err).GetCode() == pb.ErrorCode_ERROR_CODE_CURSOR_EXPIRED:
				isSkipped[index] = true
			case !errors.Is(err, errEndOfDay):
				return fmt.Errorf("read the events of ledger=%d: %w", ledger.Ledger, err)
			case archived != collector.payments:
				return fmt.Errorf("ledger=%d: the statements' %d payments differ from the events' %d",
					ledger.Ledger, archived.count, collector.payments.count)
			case v.previous[ledger.Ledger].index.HasExactUnpaid:
				return collector.unpaid.compareUnpaid(ctx, v.reader.Source, v.previous[ledger.Ledger].index)
			}
			return nil
		})
	}
	err := comparisons.Wait()
	if err == nil && !slices.Contains(isSkipped, true) {
		v.report.ComparedDayCount++
	}
	return err
}

// eventCollector sums the payments of one ledger's day, by the rules that days.proto gives to clients.
type eventCollector struct {
	seed     maphash.Seed
	day      *pb.BusinessDay
	ledger   *pb.BusinessDayLedger
	sinceMS  int64
	payments paymentSum
	unpaid   unpaidTracker
}

func (c *eventCollector) collectBatch(batch *pb.LedgerEventBatch) error {
	if len(batch.Events) > 0 && batch.TimeMs < c.sinceMS {
		return errBeforePeriod
	}
	isInDay := batch.Cursor > c.ledger.PreviousCutOffCursor && batch.Cursor <= c.ledger.CutOffCursor
	lastCursor := max(c.ledger.LastCursor, c.ledger.CutOffCursor)
	for _, event := range batch.Events {
		if transfer := event.GetTransfer(); transfer != nil && isInDay {
			paid := payment{transfer.Payer, transfer.Payee, transfer.ObligationId, "", transfer.RequestId}
			c.payments.addPayment(c.seed, paid, transfer.Amount)
		} else if leg := event.GetLeg(); leg.GetStatus().GetState() == pb.LegClaimed {
			c.collectClaim(leg)
		}
		if change := event.GetObligation(); change != nil && batch.Cursor <= lastCursor {
			c.unpaid.collectChange(change, batch.Cursor, batch.Cursor > c.ledger.CutOffCursor)
		} else if leg := event.GetLeg(); leg != nil && batch.Cursor <= lastCursor {
			c.unpaid.collectLeg(leg, swap.FormatDate(leg.Terms.BusinessDate) > c.day.Date)
		}
	}
	if batch.Cursor >= lastCursor {
		return errEndOfDay
	}
	return nil
}

func (c *eventCollector) collectClaim(event *pb.LegEvent) {
	// Date 0, which precedes the first close, is formatted as "".
	date := swap.FormatDate(event.Terms.BusinessDate)
	if date > c.day.Date || c.day.PreviousDate != "" && date <= c.day.PreviousDate {
		return
	}
	paid := payment{payer: event.Leg.Payer, payee: event.Leg.Payee, cycleID: swap.FormatCycleID(event.Terms.Hashlock)}
	for _, allocation := range event.Leg.Allocations {
		paid.obligationID = allocation.ObligationId
		c.payments.addPayment(c.seed, paid, allocation.Amount)
	}
}
