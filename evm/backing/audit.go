// Package backing checks a ledger against its vault, with the auditor's own adapter.
package backing

import (
	"bytes"
	"context"
	"fmt"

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

// chainTotals sums the events of a vault.
type chainTotals struct {
	lastEvent       *pb.ChainEvent
	digest          []byte
	deposited, paid int64
	paidByAddress   map[string]int64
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
				t.paid += event.PaidTotal - t.paidByAddress[event.Address]
				t.paidByAddress[event.Address] = event.PaidTotal
			}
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
	require := func(isTrue bool, format string, arguments ...any) {
		if !isTrue {
			report.Violations = append(report.Violations, fmt.Sprintf(format, arguments...))
		}
	}
	require(stated.OutstandingTotal+stated.OrderedTotal == stated.DepositedTotal,
		"the members' funds=%d and the ordered payouts=%d do not sum to the deposits=%d",
		stated.OutstandingTotal, stated.OrderedTotal, stated.DepositedTotal)
	require(stated.IsIncarnationStarted, "the vault may still pay what the ledger does not know, until the attestors have started incarnation_id=%d",
		stated.IncarnationId)
	for _, payout := range stated.Overpayments {
		require(false, "address=%s has received %d, but the ledger has ordered %d", payout.Address, payout.PaidTotal, payout.OrderedTotal)
	}
	if appliedSequence > report.Vault.LastSequence {
		require(false, "the ledger has applied sequence=%d, but this node has finalized only %d; check that the node is current",
			appliedSequence, report.Vault.LastSequence)
		return report, nil
	}
	totals := chainTotals{paidByAddress: map[string]int64{}}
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
	// Every payment that has been read was ordered before this read.
	latest, err := api.GetBacking(ctx, request)
	if err != nil {
		return nil, err
	}
	require(totals.paid <= latest.OrderedTotal, "the vault has paid %d, but the ledger has ordered %d", totals.paid, latest.OrderedTotal)
	return report, nil
}
