package migration

import (
	"fmt"

	oldpb "github.com/cervane/cervane/internal/migration/format1/pb"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/journal"
	"github.com/cervane/cervane/internal/settlement/ledger"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

type obligationKey struct{ debtor, id string }

// eventConverter rewrites the event batches of format 1 as journal batches that
// render to the same events. The present events only add fields to the old ones.
type eventConverter struct {
	writer  *journal.Writer
	past    machine.HistoryReader
	history machine.History
	numbers map[string]uint32
	// paymentCursors holds the last retained payment of each obligation that has not closed.
	paymentCursors map[obligationKey]uint64
	cursor         uint64
}

// convertEvents leaves the time index of format 1 in position, because its keys expire with their batches.
func convertEvents(
	state *oldpb.LedgerSnapshot, past machine.HistoryReader, history machine.History,
) (*eventConverter, error) {
	c := &eventConverter{
		past: past, history: history, numbers: map[string]uint32{}, paymentCursors: map[obligationKey]uint64{},
	}
	names := make([]string, len(state.Accounts))
	for number, account := range state.Accounts {
		names[number] = account.Account.GetParticipant()
		c.numbers[names[number]] = uint32(number)
	}
	c.writer = journal.NewWriter(state.Header.Status.Ledger)
	c.writer.ImportAccounts(names[1:])
	rewriter, canRewrite := history.(machine.Rewriter)
	if !canRewrite {
		return nil, fmt.Errorf("history is a %T, expected a machine.Rewriter", history)
	}
	if err := rewriter.RewriteRecords(machine.StreamEvents, c.convertBatch); err != nil {
		return nil, err
	}
	c.writer.ImportPosition(state.Header.Status.EventCursor, state.Header.EventTimeMs)
	return c, nil
}

func (c *eventConverter) convertBatch(cursor uint64, record []byte) ([]byte, error) {
	batch := &pb.LedgerEventBatch{}
	if err := batch.UnmarshalVT(record); err != nil {
		return nil, fmt.Errorf("decode the events at cursor=%d: %w", cursor, err)
	}
	c.cursor = cursor
	c.writer.ImportPosition(batch.PreviousCursor, 0)
	c.writer.BeginEntry(c.history, cursor, batch.TimeMs)
	for _, event := range batch.Events {
		// A timeout had the time of its deadline.
		c.writer.SetTime(event.TimeMs)
		switch kind := event.Kind.(type) {
		case *pb.LedgerEvent_Obligation:
			c.addObligation(kind.Obligation)
		case *pb.LedgerEvent_Leg:
			if err := c.addLeg(kind.Leg); err != nil {
				return nil, fmt.Errorf("convert a leg at cursor=%d: %w", cursor, err)
			}
		case *pb.LedgerEvent_Transfer:
			transfer := kind.Transfer
			c.writer.AddTransfer(&journal.Transfer{
				Payer: c.numbers[transfer.Payer], Payee: c.numbers[transfer.Payee], RequestID: transfer.RequestId,
				Amount: transfer.Amount, PayerBalance: transfer.PayerBalance, PayeeBalance: transfer.PayeeBalance,
			})
		case *pb.LedgerEvent_Account:
			account := kind.Account
			c.writer.AddAccount(&journal.Account{
				Number: c.numbers[account.Participant], Balance: account.Balance, Reserved: account.Reserved,
				Escrowed: account.Escrowed, EscrowCap: account.EscrowCap,
				SelfLocking: account.SelfLocking, Suspended: account.Suspended,
			})
		case *pb.LedgerEvent_Paused:
			c.writer.AddPaused(kind.Paused)
		}
	}
	// A finder starts from the present open state, so it reads no count or nettable amount in these batches.
	return c.writer.FinishBatch(batch.EscrowTotal, 0), nil
}

// convertObligation also records the ID of a closed obligation.
func (c *eventConverter) convertObligation(source *pb.Obligation) journal.Obligation {
	key := obligationKey{debtor: source.Debtor, id: source.Id}
	converted := journal.Obligation{
		ID:                    source.Id,
		Amount:                source.Amount,
		Pending:               source.Pending,
		Settled:               source.Settled,
		PreviousPaymentCursor: c.paymentCursors[key],
		IsClosed:              source.State != pb.ObligationState_OBLIGATION_STATE_OPEN,
		CancelRequested:       source.CancelRequested,
		Sequence:              source.Sequence,
		PostedAmount:          source.PostedAmount,
		PostedAtMS:            source.PostedAtMs,
		Cancelled:             source.Cancelled,
	}
	if converted.IsClosed {
		ledger.IDImporter{History: c.history}.ImportClosedObligation(source, c.cursor)
		delete(c.paymentCursors, key)
	}
	return converted
}

func (c *eventConverter) addObligation(event *pb.ObligationEvent) {
	c.writer.AddObligation(&journal.ObligationChange{
		Debtor: c.numbers[event.Obligation.Debtor], Creditor: c.numbers[event.Obligation.Creditor],
		Action: event.Action, Obligation: c.convertObligation(event.Obligation),
	})
}

func (c *eventConverter) addLeg(event *pb.LegEvent) error {
	status, payer := event.Status, event.Leg.Payer
	leg := &journal.Leg{
		Payer: c.numbers[payer], Payee: c.numbers[event.Leg.Payee], Terms: wire.ConvertTerms(event.Terms),
		State: status.State, PreviousState: event.PreviousState, Cause: event.Cause, Reason: status.Reason,
		LegIndex: uint8(status.LegIndex), SetOff: event.Leg.SetOff, AwaitsPayer: status.AwaitsPayer,
		IsCredited: event.Credited > 0, LockedAtMS: status.LockedAtMs,
		AwaitedLedgers: wire.NewLedgerSet(status.AwaitedLedgers...),
		PayerBalance:   event.PayerBalance, PayerReserved: event.PayerReserved, PayeeBalance: event.PayeeBalance,
	}
	copy(leg.Secret[:], event.Secret)
	for index, allocation := range event.Leg.Allocations {
		progress := event.Obligations[index]
		paid := &pb.Obligation{
			Debtor: payer, Id: allocation.ObligationId, State: pb.ObligationState_OBLIGATION_STATE_OPEN,
			Amount: progress.Amount, Pending: progress.Pending, Settled: progress.Settled,
		}
		if paid.Settled >= paid.Amount {
			// Only the closed obligation's key has its other fields.
			closed, err := c.past.Get(fmt.Appendf(nil, "%c%s\x00%s\x00", keyObligation, paid.Id, payer))
			if err != nil {
				return err
			}
			if err := paid.UnmarshalVT(closed); err != nil || closed == nil {
				return fmt.Errorf("id=%q of debtor=%q has closed, and its key has the invalid value %q",
					paid.Id, payer, closed)
			}
		}
		converted := c.convertObligation(paid)
		if leg.State == pb.LegClaimed && !converted.IsClosed {
			c.paymentCursors[obligationKey{debtor: payer, id: paid.Id}] = c.cursor
		}
		leg.Allocations = append(leg.Allocations, journal.Allocation{Amount: allocation.Amount, Obligation: converted})
	}
	c.writer.ImportLeg(leg)
	return nil
}
