package ledger

import (
	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxAccounts bounds a ledger's memory (S10).
const maxAccounts = 5_000_000

type account struct {
	name                        string
	balance, reserved, escrowed int64
	escrowCap                   int64
	selfLocking, suspended      bool
	// index is the position in accountTable.records.
	index int32
	// openedAccountCount counts the creditors' accounts that this participant's debts opened.
	openDebtCount, openedAccountCount uint32
	// lockRecord is nil until the first missed lock. It is replaced, never modified.
	lockRecord *pb.LockRecord
	// queue is nil unless a leg of this payer waits.
	queue *waitQueue
	// activity holds the cursors of the latest event batches that concern the
	// account, as uvarint differences; activityCursor is the last of them.
	// Its bytes are never overwritten, so a copy of the account may share them.
	activity       []byte
	activityCursor uint64
}

// accountTable holds every account, in opening order. Accounts are never
// removed. A pointer to one is valid until the current entry ends.
type accountTable struct {
	records compact.SharedArray[account]
	index   compact.HashIndex
}

func (t *accountTable) getCount() int { return int(t.records.GetLength()) }

func (t *accountTable) getName(index int32) string { return t.records.Get(index).name }

// findIndex returns the index of the account of name, or compact.None.
func (t *accountTable) findIndex(name string) int32 {
	for index := range t.index.Find(compact.HashString(name)) {
		if t.getName(index) == name {
			return index
		}
	}
	return compact.None
}

// findByName returns the account of name, or nil.
func (t *accountTable) findByName(name string) *account {
	if index := t.findIndex(name); index != compact.None {
		return t.records.Modify(index)
	}
	return nil
}

// findOrCreate returns the account of name, creating it at zero if needed.
func (t *accountTable) findOrCreate(name string) *account {
	if existing := t.findByName(name); existing != nil {
		return existing
	}
	index := t.records.Append(account{name: name, index: t.records.GetLength()})
	t.index.Insert(compact.HashString(name), index)
	return t.records.Modify(index)
}

// getAccount returns the account at index, for reading and writing.
func (l *Ledger) getAccount(index int32) *account { return l.accounts.records.Modify(index) }

// openAccount is accounts.findOrCreate within the limit of maxAccounts.
func (l *Ledger) openAccount(name string) (*account, *pb.LedgerResult) {
	if l.accounts.getCount() >= maxAccounts && l.accounts.findByName(name) == nil {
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
		LockRecord:  a.lockRecord,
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
	target.markResponsive()
	if command.Suspended != nil && !*command.Suspended {
		l.clearMissedLocks(target)
	}
	l.scheduleRecheck(target)
	message := target.fillMessage(&pb.Account{}, l.config.ID)
	l.emitEvent(&pb.LedgerEvent{Kind: &pb.LedgerEvent_Account{Account: message}}, target)
	return &pb.LedgerResult{Account: message}
}
