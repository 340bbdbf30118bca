// Package accounts holds the accounts of one ledger: their names, funds, controls and records of missed locks.
// It decides nothing. Funds change only through Table.AddFunds, which maintains their totals.
package accounts

import (
	"github.com/cervane/cervane/internal/settlement/journal"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Account fills one cache line. An account's number is its index in Table.records.
type Account struct {
	balance, reserved, escrowed int64
	escrowCap                   int64
	// MissedAtMS, MissCount, IsUnresponsive and EarlierMisses are the fields of pb.LockRecord.
	MissedAtMS int64
	MissCount  uint8

	selfLocking, suspended        bool
	HasLockRecord, IsUnresponsive bool
	// HasQueue is true while Ledger.queues has an entry for the account.
	HasQueue bool
	// hasCashReserve saves a leg the read of the account's settings.
	hasCashReserve bool
	// allLedgerControls has the restrictions that were set for all ledgers.
	allLedgerControls ControlSet
	EarlierMisses     swap.EarlierMisses
}

func (a *Account) fillMessage(message *pb.Account, ledger uint32, name string, settings *pb.AccountSettings) *pb.Account {
	*message = pb.Account{
		Ledger:      ledger,
		Participant: name,
		Balance:     a.balance,
		Reserved:    a.reserved,
		Escrowed:    a.escrowed,
		SelfLocking: a.selfLocking,
		Suspended:   a.suspended,
		EscrowCap:   a.escrowCap,
		Settings:    settings,

		SelfLockingOnAllLedgers: a.allLedgerControls&controlSelfLocking != 0,
		SuspendedOnAllLedgers:   a.allLedgerControls&controlSuspended != 0,
		EscrowCapOnAllLedgers:   a.allLedgerControls&controlEscrowCap != 0,
	}
	if a.HasLockRecord {
		message.LockRecord = &pb.LockRecord{
			MissCount: uint32(a.MissCount), MissedAtMs: a.MissedAtMS, Unresponsive: a.IsUnresponsive,
		}
		if a.EarlierMisses[0] != 0 {
			message.LockRecord.EarlierMissAgesMs = a.EarlierMisses.ListAges()
		}
	}
	return message
}

func (a *Account) buildJournalAccount(number int32, settings *pb.AccountSettings) journal.Account {
	return journal.Account{
		Number: uint32(number), Balance: a.balance, Reserved: a.reserved, Escrowed: a.escrowed, EscrowCap: a.escrowCap,
		SelfLocking: a.selfLocking, Suspended: a.suspended, HasLockRecord: a.HasLockRecord,
		Unresponsive: a.IsUnresponsive, MissCount: uint32(a.MissCount), MissedAtMS: a.MissedAtMS,
		Settings: string(pb.Encode(settings)),
	}
}

// GetBalance includes the reserved funds, but not the escrowed ones.
func (a *Account) GetBalance() int64 { return a.balance }

// GetReserved returns the part of the balance that granted legs hold.
func (a *Account) GetReserved() int64 { return a.reserved }

// GetEscrowed returns the funds of the account's locked legs.
func (a *Account) GetEscrowed() int64 { return a.escrowed }

// GetFreeFunds returns the part of the balance that a payment can spend.
func (a *Account) GetFreeFunds() int64 { return a.balance - a.reserved }
