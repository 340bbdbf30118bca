// Package backing checks a ledger against its vault, with the auditor's own adapter.
package backing

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/evm/chain"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const pageEventCount = 10_000

// Report is the result of an audit. Amounts are in minor units.
type Report struct {
	// Ledger is the ledger's own account of its vault.
	Ledger *pb.Backing
	Vault  chain.State
	// Violations is empty if the vault holds all that the ledger owes, and has had every event that the ledger has applied.
	Violations []string
}

func (r *Report) requireCondition(isTrue bool, format string, arguments ...any) {
	if violation := fmt.Sprintf(format, arguments...); !isTrue && !slices.Contains(r.Violations, violation) {
		r.Violations = append(r.Violations, violation)
	}
}

func (r *Report) addOverpayments(overpayments []*pb.Payout) {
	for _, payout := range overpayments {
		r.requireCondition(false, "address=%s has received %d, but the ledger has ordered %d", payout.Address, payout.PaidTotal, payout.OrderedTotal)
	}
}

// chainTotals sums the events of a vault.
type chainTotals struct {
	lastEvent       *pb.ChainEvent
	digest          []byte
	deposited, paid int64
	// lastPayments has the last event of each address.
	lastPayments  map[string]*pb.ChainEvent
	incarnationID uint64
}

// readEvents adds the events up to lastSequence.
func (t *chainTotals) readEvents(ctx context.Context, adapter chain.Adapter, lastSequence uint64) error {
	for t.lastEvent.GetSequence() < lastSequence {
		events, err := adapter.ReadEvents(ctx, t.lastEvent, int(min(lastSequence-t.lastEvent.GetSequence(), pageEventCount)))
		if err != nil {
			return err
		}
		if len(events) == 0 {
			return fmt.Errorf("the node no longer has the finalized event with sequence=%d", t.lastEvent.GetSequence()+1)
		}
		for _, event := range events {
			if t.deposited += event.Deposit; event.PaidTotal != 0 {
				t.paid += event.PaidTotal - t.lastPayments[event.Address].GetPaidTotal()
				t.lastPayments[event.Address] = event
			}
			t.incarnationID = cmp.Or(event.IncarnationId, t.incarnationID)
		}
		t.lastEvent, t.digest = events[len(events)-1], pb.ExtendChainDigest(t.digest, events)
	}
	return nil
}

// AuditLedger reads every event of the vault. It may run under traffic.
func AuditLedger(ctx context.Context, api *client.Client, ledger uint32, adapter chain.Adapter) (*Report, error) {
	request := &pb.GetBackingRequest{Ledger: ledger}
	stated, err := api.GetBacking(ctx, request)
	if err != nil {
		return nil, err
	}
	report, appliedSequence := &Report{Ledger: stated}, stated.LastEvent.GetSequence()
	if report.Vault, err = adapter.ReadState(ctx); err != nil {
		return nil, err
	}
	require := report.requireCondition
	require(stated.OutstandingTotal+stated.OrderedTotal == stated.DepositedTotal,
		"the members' funds=%d and the ordered payouts=%d do not sum to the deposits=%d",
		stated.OutstandingTotal, stated.OrderedTotal, stated.DepositedTotal)
	require(stated.IsIncarnationStarted, "the vault may still pay what the ledger does not know, until the attestors have started incarnation_id=%d",
		stated.IncarnationId)
	report.addOverpayments(stated.Overpayments)
	if appliedSequence > report.Vault.LastSequence {
		require(false, "the ledger has applied sequence=%d, but this node has finalized only %d; check that the node is current",
			appliedSequence, report.Vault.LastSequence)
		return report, nil
	}
	totals := chainTotals{lastPayments: map[string]*pb.ChainEvent{}}
	if err := totals.readEvents(ctx, adapter, appliedSequence); err != nil {
		return nil, err
	}
	require(bytes.Equal(totals.digest, stated.EventsSha256) && totals.deposited == stated.DepositedTotal && totals.paid == stated.PaidTotal,
		"up to sequence=%d, the ledger has other events than the chain, with deposits=%d and payments=%d instead of %d and %d",
		appliedSequence, stated.DepositedTotal, stated.PaidTotal, totals.deposited, totals.paid)
	if err := totals.readEvents(ctx, adapter, report.Vault.LastSequence); err != nil {
		return nil, err
	}
	require(report.Vault.Holdings >= totals.deposited-totals.paid, "the vault holds %d, but its deposits less its payments are %d",
		report.Vault.Holdings, totals.deposited-totals.paid)
	require(!stated.IsIncarnationStarted || totals.incarnationID == stated.IncarnationId,
		"the vault has started incarnation_id=%d, but the ledger has %d, so another ledger or cluster uses the vault",
		totals.incarnationID, stated.IncarnationId)
	if stated.IsIncarnationStarted && totals.paid > stated.PaidTotal {
		if err := report.checkUnappliedPayments(ctx, api, ledger, totals.lastPayments); err != nil {
			return nil, err
		}
	}
	// Every payment that has been read was ordered before this read.
	latest, err := api.GetBacking(ctx, request)
	if err != nil {
		return nil, err
	}
	require(totals.paid <= latest.OrderedTotal, "the vault has paid %d, but the ledger has ordered %d", totals.paid, latest.OrderedTotal)
	return report, nil
}

// checkUnappliedPayments compares each address's last payment with its ordered total. The ledger ordered it before these reads, so
// the address is listed as unpaid, unless the ledger has applied the payment meanwhile and compared it itself.
func (r *Report) checkUnappliedPayments(ctx context.Context, api *client.Client, ledger uint32, payments map[string]*pb.ChainEvent) error {
	orderedTotals := map[string]int64{}
	for request := (&pb.ListPayoutsRequest{Ledger: ledger}); ; {
		page, err := api.ListPayouts(ctx, request)
		if client.GetError(err).GetCode() == pb.ErrorCode_ERROR_CODE_PAYMENTS_SUSPENDED {
			r.requireCondition(false, "the vault has made payments that the suspended ledger has not applied; repeat the audit once it has")
			return nil
		} else if err != nil {
			return err
		}
		for _, payout := range page.Payouts {
			orderedTotals[payout.Address] = payout.OrderedTotal
		}
		if request.PageToken = page.NextPageToken; request.PageToken == "" {
			break
		}
	}
	latest, err := api.GetBacking(ctx, &pb.GetBackingRequest{Ledger: ledger})
	if err != nil {
		return err
	}
	r.addOverpayments(latest.Overpayments)
	for _, address := range slices.Sorted(maps.Keys(payments)) {
		payment := payments[address]
		r.requireCondition(payment.Sequence <= latest.LastEvent.GetSequence() || payment.PaidTotal <= orderedTotals[address],
			"address=%s has received %d at sequence=%d, which is more than the ledger has ordered", address, payment.PaidTotal, payment.Sequence)
	}
	return nil
}
