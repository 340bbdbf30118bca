package ledger

import (
	"cmp"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// writeSubject is a debt, a trade, or without an ID the funds of a participant.
type writeSubject struct{ participant, counterparty, id string }

// undecidedWrites has what the writes of an ordered batch that await an approval will change. A later write that depends on
// one of them must not overtake it, while the others apply, so that one large item does not stop a batch.
// The value is the creditor of a debt whose post is among them.
type undecidedWrites map[writeSubject]string

// getWriteSubjects returns what the result of command depends on, and what else it changes. Either may be zero.
func getWriteSubjects(command *pb.LedgerCommand) (read [2]writeSubject, credited writeSubject) {
	getTrade := func(party, counterparty, id string) writeSubject {
		return writeSubject{min(party, counterparty), max(party, counterparty), id}
	}
	switch kind := command.Kind.(type) {
	case *pb.LedgerCommand_Post:
		read[0] = writeSubject{participant: kind.Post.Debtor, id: kind.Post.Id}
	case *pb.LedgerCommand_Amend:
		read[0] = writeSubject{participant: kind.Amend.Debtor, id: kind.Amend.Id}
	case *pb.LedgerCommand_CancelObligation:
		read[0] = writeSubject{participant: kind.CancelObligation.Debtor, id: kind.CancelObligation.Id}
	case *pb.LedgerCommand_HoldObligation:
		read[0] = writeSubject{participant: kind.HoldObligation.Debtor, id: kind.HoldObligation.Id}
	case *pb.LedgerCommand_ConfirmObligation:
		read[0] = writeSubject{participant: kind.ConfirmObligation.Debtor, id: kind.ConfirmObligation.Id}
	case *pb.LedgerCommand_PayObligation:
		read = [2]writeSubject{{participant: kind.PayObligation.Debtor, id: kind.PayObligation.Id}, {participant: kind.PayObligation.Debtor}}
	case *pb.LedgerCommand_UpdateSettings:
		read[0].participant = kind.UpdateSettings.Participant
	case *pb.LedgerCommand_DecideWithdrawal:
		read[0].participant = kind.DecideWithdrawal.Participant
	case *pb.LedgerCommand_Transfer:
		read[0].participant, credited.participant = kind.Transfer.Payer, kind.Transfer.Payee
	case *pb.LedgerCommand_PostTrade:
		read[0] = getTrade(kind.PostTrade.Party, kind.PostTrade.Counterparty, kind.PostTrade.Id)
	case *pb.LedgerCommand_CancelTrade:
		key := kind.CancelTrade.Key
		read[0] = getTrade(key.GetParty(), key.GetCounterparty(), key.GetId())
	}
	return read, credited
}

// addUndecidedWrite takes a command that has not applied. It does nothing if u is nil.
func (l *Ledger) addUndecidedWrite(u undecidedWrites, command *pb.LedgerCommand) {
	if u == nil {
		return
	}
	read, credited := getWriteSubjects(command)
	if payment := command.GetPayObligation(); payment != nil {
		debt, _ := l.findObligation(payment.Debtor, payment.Id)
		credited.participant = cmp.Or(debt.GetCreditor(), u[read[0]])
	}
	for _, subject := range [...]writeSubject{read[0], read[1], credited} {
		if subject.participant != "" && subject.participant != swap.Issuer {
			u[subject] = cmp.Or(u[subject], command.GetPost().GetCreditor())
		}
	}
}

func (u undecidedWrites) isOvertakenBy(command *pb.LedgerCommand) bool {
	read, _ := getWriteSubjects(command)
	_, hasFirst := u[read[0]]
	_, hasSecond := u[read[1]]
	return hasFirst || hasSecond
}
