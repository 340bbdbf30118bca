package ledger

import (
	"cmp"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// writeSubject is a debt, a trade, or without an ID the funds of a participant. With accountUse it is the existence of the
// participant's account.
type writeSubject struct {
	participant, counterparty, id string
	accountUse                    accountUse
}

// accountUse is what a write does with a missing account. Writes with opposite uses of one account do not commute.
type accountUse int8

const (
	accountOpened   accountUse = 1
	accountRequired            = -accountOpened
)

// undecidedWrites has what the writes of an ordered batch that await an approval will change. A later write that depends on
// one of them must not overtake it, while the others apply, so that one large item does not stop a batch.
// The value is the creditor of a debt whose post is among them.
type undecidedWrites map[writeSubject]string

// getWriteSubjects returns what the result of command depends on, and what else it changes. Either may be zero.
func getWriteSubjects(command *pb.LedgerCommand) (read [2]writeSubject, credited writeSubject) {
	getTrade := func(party, counterparty, id string) writeSubject {
		return writeSubject{participant: min(party, counterparty), counterparty: max(party, counterparty), id: id}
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

// listMissingAccounts returns the accounts that command opens or requires, and that do not exist.
func (l *Ledger) listMissingAccounts(command *pb.LedgerCommand) (subjects []writeSubject) {
	var names [2]string
	use := accountOpened
	switch kind := command.Kind.(type) {
	case *pb.LedgerCommand_Post:
		names = [2]string{kind.Post.Debtor, kind.Post.Creditor}
	case *pb.LedgerCommand_UpdateSettings:
		names[0] = kind.UpdateSettings.Participant
	case *pb.LedgerCommand_PostTrade:
		names = [2]string{kind.PostTrade.Party, kind.PostTrade.Counterparty}
	case *pb.LedgerCommand_Transfer:
		if names[0] = kind.Transfer.Payee; kind.Transfer.Payer != swap.Issuer {
			use = accountRequired
		}
	}
	for _, name := range names {
		if name != "" && name != swap.Issuer && l.accounts.FindNumber(name) == compact.None {
			subjects = append(subjects, writeSubject{participant: name, accountUse: use})
		}
	}
	return subjects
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
	for _, subject := range l.listMissingAccounts(command) {
		u[subject] = ""
	}
}

// overtakesUndecidedWrite reports whether command must wait for one of u.
func (l *Ledger) overtakesUndecidedWrite(u undecidedWrites, command *pb.LedgerCommand) bool {
	if len(u) == 0 {
		return false
	}
	for _, subject := range l.listMissingAccounts(command) {
		subject.accountUse = -subject.accountUse
		if _, hasOpposite := u[subject]; hasOpposite {
			return true
		}
	}
	read, _ := getWriteSubjects(command)
	_, hasFirst := u[read[0]]
	_, hasSecond := u[read[1]]
	return hasFirst || hasSecond
}
