// Package flatevent turns a participant's ledger events into pb.FlatEvent records. It performs no I/O.
package flatevent

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"strings"

	"github.com/cervane/cervane/internal/base/money"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	typePaid      = "obligation.paid"
	typeSettled   = "obligation.settled"
	typeCancelled = "obligation.cancelled"
)

// Source describes the events of one participant in one log entry.
type Source struct {
	Participant   string
	Ledger        uint32
	Currency      string
	DecimalPlaces int
	Cursor        uint64
	// HasQualifiedIDs ends each ID with a digest of Participant. It is false for an entry that precedes
	// machine.VersionQualifiedEventIDs, whose IDs readers may have stored.
	HasQualifiedIDs bool
}

// ConvertEvent returns the records of the participant's event with eventIndex in the entry. Those for which
// NeedsObligation is true lack the obligation's attributes.
func (s *Source) ConvertEvent(eventIndex int, event *pb.LedgerEvent) []*pb.FlatEvent {
	records, suffix := s.listRecords(event), ""
	if s.HasQualifiedIDs {
		// A name may have characters that a webhook's ID must not have.
		digest := sha256.Sum256([]byte(s.Participant))
		suffix = fmt.Sprintf("-%x", digest[:8])
	}
	for index, record := range records {
		// Readers store the IDs, so a new type of record must follow the existing ones of its event.
		record.Id = fmt.Sprintf("%d-%d-%d-%d%s", s.Ledger, s.Cursor, eventIndex, index, suffix)
		record.Ledger, record.Cursor, record.TimeMs, record.Participant = s.Ledger, s.Cursor, event.TimeMs, s.Participant
		record.Currency, record.DecimalAmount = s.Currency, money.Format(record.Amount, s.DecimalPlaces)
		if event.Actor.GetRole() == pb.ActorRole_ACTOR_ROLE_OPERATOR {
			record.Operator = event.Actor.Subject
		}
	}
	return records
}

// NeedsObligation reports whether record, which is one of event, lacks what SetAttributes adds.
func NeedsObligation(event *pb.LedgerEvent, record *pb.FlatEvent) bool {
	return record.Type == typePaid || record.Type == typeSettled || record.Type == typeCancelled && event.GetLeg() != nil
}

// SetAttributes copies the fields of obligation that no write changes.
func SetAttributes(record *pb.FlatEvent, obligation *pb.Obligation) {
	record.Reference, record.CounterpartyId = obligation.Reference, obligation.CounterpartyId
}

func (s *Source) listRecords(event *pb.LedgerEvent) []*pb.FlatEvent {
	switch kind := event.Kind.(type) {
	case *pb.LedgerEvent_Obligation:
		return s.convertChange(kind.Obligation)
	case *pb.LedgerEvent_Transfer:
		return []*pb.FlatEvent{s.convertTransfer(kind.Transfer)}
	case *pb.LedgerEvent_Leg:
		return s.convertLeg(kind.Leg)
	case *pb.LedgerEvent_Withdrawal:
		w := kind.Withdrawal
		return []*pb.FlatEvent{{
			Type: formatType("withdrawal", w.State, "WITHDRAWAL_STATE_"), Amount: w.Amount, RequestId: w.Id, Reference: w.Reference,
			Note: w.Note,
		}}
	case *pb.LedgerEvent_Trade:
		return []*pb.FlatEvent{s.convertTrade(kind.Trade)}
	case *pb.LedgerEvent_Account:
		return []*pb.FlatEvent{{Type: "account.changed"}}
	}
	return nil
}

func formatType(subject string, value fmt.Stringer, prefix string) string {
	return subject + "." + strings.ToLower(strings.TrimPrefix(value.String(), prefix))
}

func (s *Source) selectCounterparty(first, second string) string {
	if first == s.Participant {
		return second
	}
	return first
}

func (s *Source) newPayment(eventType, payer, payee string, amount int64) *pb.FlatEvent {
	record := &pb.FlatEvent{Type: eventType, Counterparty: s.selectCounterparty(payer, payee), Amount: amount, BalanceChange: amount}
	if payer == s.Participant {
		record.BalanceChange = -amount
	}
	return record
}

func (s *Source) convertChange(change *pb.ObligationEvent) []*pb.FlatEvent {
	debt := change.Obligation
	record := &pb.FlatEvent{
		Type:         formatType("obligation", change.Action, "OBLIGATION_ACTION_"),
		Counterparty: s.selectCounterparty(debt.Debtor, debt.Creditor), Amount: debt.Amount, Debtor: debt.Debtor, ObligationId: debt.Id,
	}
	if change.Action == pb.ObligationAction_OBLIGATION_ACTION_PAID {
		// The preceding transfer stands for the payment.
		if record.Type = typeSettled; debt.Settled < debt.Amount {
			return nil
		}
	} else {
		record.ValueDate = debt.ValueDate
		SetAttributes(record, debt)
	}
	return []*pb.FlatEvent{record}
}

func (s *Source) convertTransfer(transfer *pb.TransferEvent) *pb.FlatEvent {
	record := s.newPayment("funds.transferred", transfer.Payer, transfer.Payee, transfer.Amount)
	record.RequestId = transfer.RequestId
	switch {
	case transfer.ObligationId != "":
		record.Type, record.Debtor, record.ObligationId = typePaid, transfer.Payer, transfer.ObligationId
	case transfer.IsReturn:
		record.Type = "funds.returned"
	case transfer.Payer == swap.Issuer:
		record.Type = "funds.deposited"
	case transfer.Payee == swap.Issuer:
		record.Type = "funds.withdrawn"
	}
	return record
}

// convertUnpaidLeg returns the new total of each debt that was cancelled while a leg that has ended without a claim held
// a part of it. Any other debt has got that part back as a remainder.
func (s *Source) convertUnpaidLeg(event *pb.LegEvent) (records []*pb.FlatEvent) {
	leg := event.Leg
	for index, progress := range event.Obligations {
		if allocation := leg.Allocations[index]; allocation.Purpose == nil && progress.Amount == progress.Pending+progress.Settled {
			records = append(records, &pb.FlatEvent{
				Type: typeCancelled, Counterparty: s.selectCounterparty(leg.Payer, leg.Payee), Amount: progress.Amount,
				Debtor: leg.Payer, ObligationId: allocation.ObligationId,
			})
		}
	}
	return records
}

// convertLeg omits the steps before a leg's end, which change no balance or total for good.
func (s *Source) convertLeg(event *pb.LegEvent) (records []*pb.FlatEvent) {
	if state := event.Status.GetState(); state == pb.LegRefunded || state == pb.LegReleased {
		return s.convertUnpaidLeg(event)
	} else if state != pb.LegClaimed {
		return nil
	}
	// Before the first close, the date is 0.
	leg, businessDate := event.Leg, cmp.Or(swap.FormatDate(event.Terms.BusinessDate), "1970-01-01")
	for index, allocation := range leg.Allocations {
		record := s.newPayment(typePaid, leg.Payer, leg.Payee, allocation.Amount)
		record.CycleId, record.BusinessDate = swap.FormatCycleID(event.Terms.Hashlock), businessDate
		records = append(records, record)
		if purpose := allocation.Purpose; purpose != nil {
			if record.Type, record.TradeId = "trade.paid", purpose.TradeId; purpose.TradeId == "" {
				record.Type = "funds.moved"
			}
			continue
		}
		record.Debtor, record.ObligationId = leg.Payer, allocation.ObligationId
		if progress := event.Obligations[index]; progress.Settled == progress.Amount {
			records = append(records, &pb.FlatEvent{
				Type: typeSettled, Counterparty: record.Counterparty, Amount: progress.Amount, Debtor: leg.Payer,
				ObligationId: allocation.ObligationId,
			})
		}
	}
	return records
}

func (s *Source) convertTrade(trade *pb.Trade) *pb.FlatEvent {
	side := trade.First
	if side.GetLedger() != s.Ledger {
		side = cmp.Or(trade.Second, side)
	}
	return &pb.FlatEvent{
		Type: formatType("trade", trade.State, "TRADE_STATE_"), TradeId: trade.Id, Amount: side.GetAmount(), ValueDate: trade.ValueDate,
		Counterparty: s.selectCounterparty(trade.First.GetPayer(), trade.Second.GetPayer()),
	}
}
