package ledger

import (
	"github.com/cervane/cervane/internal/migration/format1/pb"
	"github.com/cervane/cervane/internal/migration/format1/swap"
)

const (
	// maxAccounts bounds a ledger's memory (S10).
	maxAccounts = 5_000_000
)

type account struct {
	name                        string
	balance, reserved, escrowed int64
	escrowCap                   int64
	selfLocking, suspended      bool
	// openedAccountCount counts the creditors' accounts that this participant's debts opened.
	openDebtCount, openedAccountCount uint32
	// queue is nil unless a leg of this payer waits.
	queue *waitQueue
	// activity holds the cursors of the latest event batches that concern the
	// account, as uvarint differences; activityCursor is the last of them.
	// Its bytes are never overwritten, so a copy of the account may share them.
	activity       []byte
	activityCursor uint64
}

// accountTable holds every account, in opening order. Accounts are never removed.
type accountTable struct {
	ordered []*account
	byName  map[string]*account
}

// findByName returns the account of name, or nil.
func (t *accountTable) findByName(name string) *account {
	return t.byName[name]
}

// findOrCreate returns the account of name, creating it at zero if needed.
func (t *accountTable) findOrCreate(name string) *account {
	if t.byName[name] == nil {
		t.byName[name] = &account{name: name}
		t.ordered = append(t.ordered, t.byName[name])
	}
	return t.byName[name]
}

// openAccount is accounts.findOrCreate within the limit of maxAccounts.
func (l *Ledger) openAccount(name string) (*account, *pb.LedgerResult) {
	if len(l.accounts.ordered) >= maxAccounts && l.accounts.findByName(name) == nil {
		return nil, newRejection(pb.ErrorCode_ERROR_CODE_OVERLOADED,
			"ledger=%d has its maximum of %d accounts and cannot open %q", l.config.ID, maxAccounts, name)
	}
	return l.accounts.findOrCreate(name), nil
}

func (a *account) fillMessage(message *pb.Account, ledger uint32) *pb.Account {
	*message = pb.Account{
		Ledger:      ledger,
		Participant: a.name,
		Balance:     a.balance,
		Reserved:    a.reserved,
		Escrowed:    a.escrowed,
		SelfLocking: a.selfLocking,
		Suspended:   a.suspended,
		EscrowCap:   a.escrowCap,
	}
	return message
}

func (l *Ledger) addToBalance(target *account, amount int64) {
	target.balance += amount
	l.totals.balance += amount
	l.scheduleRecheck(target)
}

func (l *Ledger) addToReserved(target *account, amount int64) {
	target.reserved += amount
	l.totals.reserved += amount
	l.scheduleRecheck(target)
}

func (l *Ledger) addToEscrow(target *account, amount int64) {
	target.escrowed += amount
	l.totals.escrow += amount
	l.scheduleRecheck(target)
}

func (l *Ledger) transferFunds(command *pb.TransferCommand) *pb.LedgerResult {
	if err := swap.ValidateTransfer(command.Payer, command.Payee, command.Amount); err != nil {
		return &pb.LedgerResult{Error: err}
	}
	isDeposit := command.Payer == swap.Issuer
	payer := l.accounts.findByName(command.Payer)
	var freeFunds int64
	if payer != nil {
		freeFunds = payer.balance - payer.reserved
	}
	switch {
	case payer != nil && payer.suspended:
		return newRejection(pb.ErrorCode_ERROR_CODE_SUSPENDED, "payer=%q is suspended on ledger=%d", command.Payer, l.config.ID)
	case command.Amount > freeFunds:
		return newRejection(pb.ErrorCode_ERROR_CODE_INSUFFICIENT_FUNDS, "amount=%d exceeds the free funds=%d of payer=%q on ledger=%d",
			command.Amount, freeFunds, command.Payer, l.config.ID)
	case !isDeposit && l.accounts.findByName(command.Payee) == nil:
		// Opening the account would send the funds to a misspelled name for good.
		return newRejection(pb.ErrorCode_ERROR_CODE_NOT_FOUND, "payee=%q has no account on ledger=%d", command.Payee, l.config.ID)
	}
	payee, rejection := l.openAccount(command.Payee)
	if rejection != nil {
		return rejection
	}
	l.addToBalance(payer, -command.Amount)
	l.addToBalance(payee, command.Amount)
	l.emitTransfer(command, payer, payee)
	reported := payer
	if isDeposit {
		reported = payee
	}
	return &pb.LedgerResult{Account: reported.fillMessage(&pb.Account{}, l.config.ID)}
}

// configureAccount changes settings. They apply to later reservations: a leg
// that is already reserved keeps the mandate under which it was granted.
func (l *Ledger) configureAccount(command *pb.ConfigureAccountCommand) *pb.LedgerResult {
	if err := swap.ValidateParticipant("participant", command.Participant); err != nil {
		return &pb.LedgerResult{Error: err}
	}
	if escrowCap := command.GetEscrowCap(); escrowCap != 0 {
		if err := swap.ValidateAmount("escrow_cap", escrowCap); err != nil {
			return &pb.LedgerResult{Error: err}
		}
	}
	target, rejection := l.openAccount(command.Participant)
	if rejection != nil {
		return rejection
	}
	if command.SelfLocking != nil {
		target.selfLocking = *command.SelfLocking
	}
	if command.Suspended != nil {
		target.suspended = *command.Suspended
	}
	if command.EscrowCap != nil {
		target.escrowCap = *command.EscrowCap
	}
	l.scheduleRecheck(target)
	message := target.fillMessage(&pb.Account{}, l.config.ID)
	l.emitEvent(&pb.LedgerEvent{Kind: &pb.LedgerEvent_Account{Account: message}}, target)
	return &pb.LedgerResult{Account: message}
}
