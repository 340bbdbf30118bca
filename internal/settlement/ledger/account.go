package ledger

import (
	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger/accounts"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxAccounts bounds a ledger's memory (S10).
const maxAccounts = 5_000_000

// openAccount returns the number of the account of name, which it opens at zero if needed.
func (l *Ledger) openAccount(name string) (int32, *pb.LedgerResult) {
	if number := l.accounts.FindNumber(name); number != compact.None {
		return number, nil
	}
	if rejection := l.checkControlsInherited(); rejection != nil {
		return compact.None, rejection
	}
	if l.accounts.GetCount() >= maxAccounts {
		return compact.None, l.rejectAtLimit(
			"ledger=%d has its maximum of %d accounts and cannot open %q", l.config.ID, maxAccounts, name)
	}
	if rejection := l.checkShortage(); rejection != nil {
		return compact.None, rejection
	}
	number := l.accounts.AddAccount(name)
	l.emitAccountOpened(number)
	return number, nil
}

// changeFunds is the only function that changes an account's funds. It returns the account for writing.
func (l *Ledger) changeFunds(number int32, change accounts.Funds) *accounts.Account {
	target := l.accounts.ModifyAccount(number)
	l.accounts.AddFunds(target, change)
	if target.HasQueue {
		l.scheduleRecheck(number)
	}
	if l.payments != nil || l.intraday.debtors != nil {
		l.markPending(number)
	}
	return target
}

// transfer is a payment outside any cycle.
type transfer struct {
	// obligationID is empty unless the transfer pays an obligation.
	requestID, obligationID string
	payer, payee            int32
	amount                  int64
	// isSetOff is true if no funds move.
	isSetOff bool
	// isReturn is true for the funds of a voided withdrawal.
	isReturn bool
}

func (l *Ledger) moveFunds(source transfer) {
	l.changeFunds(source.payer, accounts.Funds{Balance: -source.amount})
	l.changeFunds(source.payee, accounts.Funds{Balance: source.amount})
	l.recordLaterTransfer(source)
	l.emitTransfer(source)
}

func (l *Ledger) transferFunds(command *pb.TransferCommand) *pb.LedgerResult {
	if err := swap.ValidateTransfer(command.Payer, command.Payee, command.Amount); err != nil {
		return &pb.LedgerResult{Error: err}
	}
	isDeposit, payer := command.Payer == swap.Issuer, l.accounts.FindNumber(command.Payer)
	if !isDeposit && command.Payee != swap.Issuer {
		if rejection := l.admitFundingPayment(command.Payer, command.Payee, command.Amount); rejection != nil {
			return rejection
		}
	}
	if payer != compact.None && l.accounts.GetAccount(payer).IsSuspended() && !l.isStatedAsPaid(command) {
		return newRejection(pb.ErrorCode_ERROR_CODE_SUSPENDED,
			"payer=%q is suspended on ledger=%d", command.Payer, l.config.ID)
	}
	if rejection := l.checkFreeFunds(payer, command.Payer, command.Amount); rejection != nil {
		return rejection
	}
	if isDeposit && command.Amount > l.getFreeSupply() {
		return rejectLargeDeposit(l.config.ID, command.Amount, l.getFreeSupply())
	}
	if !isDeposit && l.accounts.FindNumber(command.Payee) == compact.None {
		// Opening the account would send the funds to a misspelled name for good.
		return newRejection(pb.ErrorCode_ERROR_CODE_NOT_FOUND,
			"payee=%q has no account on ledger=%d", command.Payee, l.config.ID)
	}
	payee, rejection := l.openAccount(command.Payee)
	if rejection != nil {
		return rejection
	}
	l.moveFunds(transfer{requestID: command.RequestId, payer: payer, payee: payee, amount: command.Amount})
	if isDeposit {
		return &pb.LedgerResult{Account: l.describeAccount(payee)}
	}
	return &pb.LedgerResult{Account: l.describeAccount(payer)}
}

// checkFreeFunds returns a rejection unless payer, which may be compact.None, can pay amount.
func (l *Ledger) checkFreeFunds(payer int32, payerName string, amount int64) *pb.LedgerResult {
	var freeFunds int64
	if payer != compact.None {
		freeFunds = l.accounts.GetAccount(payer).GetFreeFunds()
	}
	if amount <= freeFunds {
		return nil
	}
	return newRejection(pb.ErrorCode_ERROR_CODE_INSUFFICIENT_FUNDS,
		"amount=%d exceeds the free funds=%d of payer=%q on ledger=%d", amount, freeFunds, payerName, l.config.ID)
}

// configureAccount changes settings. They apply to later reservations: a leg
// that is already reserved keeps the mandate under which it was granted.
func (l *Ledger) configureAccount(command *pb.ConfigureAccountCommand, isInherited bool) *pb.LedgerResult {
	if err := swap.ValidateParticipant("participant", command.Participant); err != nil {
		return &pb.LedgerResult{Error: err}
	}
	if escrowCap := command.GetEscrowCap(); escrowCap != 0 {
		if err := swap.ValidateAmount("escrow_cap", escrowCap); err != nil {
			return &pb.LedgerResult{Error: err}
		}
	}
	if rejection := l.checkLedgerCount(command.LedgerCount); rejection != nil && !isInherited {
		return rejection
	}
	number, rejection := l.openAccount(command.Participant)
	if rejection != nil {
		return rejection
	}
	target := l.accounts.ModifyAccount(number)
	wasSuspended := target.IsSuspended()
	target.ChangeControls(command)
	l.noteChangedControls(number, target.IsSuspended() != wasSuspended)
	target.IsUnresponsive = false
	isResumed := command.Suspended != nil && !*command.Suspended
	if isResumed {
		l.clearMissedLocks(target)
	}
	l.scheduleRecheck(number)
	l.emitAccount(number, isResumed && l.version >= machine.VersionSuspensionEvents)
	return &pb.LedgerResult{Account: l.describeAccount(number)}
}

func (l *Ledger) describeAccount(number int32) *pb.Account {
	return l.accounts.FillMessage(&pb.Account{}, l.config.ID, number)
}
