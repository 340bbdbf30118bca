package ledger

import (
	"github.com/cervane/cervane/internal/base/compact"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// account fills one cache line. An account's number is its index in accountTable.records.
type account struct {
	balance, reserved, escrowed int64
	escrowCap                   int64
	// missedAtMS, missCount and isUnresponsive are the fields of pb.LockRecord.
	missedAtMS int64
	// firstPairs starts the list of the account's pairs on each side.
	firstPairs    [sideCount]int32
	openDebtCount uint32
	nameOffset    uint32
	nameLength    uint8
	missCount     uint8

	selfLocking, suspended        bool
	hasLockRecord, isUnresponsive bool
	// hasQueue is true while Ledger.queues has an entry for the account.
	hasQueue bool
	// allLedgerControls has the restrictions that were set for all ledgers.
	allLedgerControls controlSet
}

// accountNames holds the names of all accounts. Its bytes never change, so a copy may be read concurrently.
type accountNames []byte

func (n accountNames) getName(source *account) string {
	return compact.AliasString(n[source.nameOffset:][:source.nameLength])
}

func (n accountNames) fillAccount(source *account, ledger uint32, message *pb.Account) *pb.Account {
	*message = pb.Account{
		Ledger:      ledger,
		Participant: n.getName(source),
		Balance:     source.balance,
		Reserved:    source.reserved,
		Escrowed:    source.escrowed,
		SelfLocking: source.selfLocking,
		Suspended:   source.suspended,
		EscrowCap:   source.escrowCap,

		SelfLockingOnAllLedgers: source.allLedgerControls&controlSelfLocking != 0,
		SuspendedOnAllLedgers:   source.allLedgerControls&controlSuspended != 0,
		EscrowCapOnAllLedgers:   source.allLedgerControls&controlEscrowCap != 0,
	}
	if source.hasLockRecord {
		message.LockRecord = &pb.LockRecord{
			MissCount: uint32(source.missCount), MissedAtMs: source.missedAtMS, Unresponsive: source.isUnresponsive,
		}
	}
	return message
}

// accountTable holds every account, in opening order. Accounts are never removed.
type accountTable struct {
	records compact.SharedArray[account]
	names   accountNames
	index   compact.HashIndex
}

func (t *accountTable) getCount() int { return int(t.records.GetLength()) }

func (t *accountTable) getName(number int32) string { return t.names.getName(t.records.Get(number)) }

// findNumber returns the number of the account of name, or compact.None.
func (t *accountTable) findNumber(name string) int32 {
	for number := range t.index.Find(compact.HashString(name)) {
		if t.getName(number) == name {
			return number
		}
	}
	return compact.None
}

// addAccount opens the account of a valid name that has none, and returns its number.
func (t *accountTable) addAccount(name string) int32 {
	number := t.records.Append(account{
		nameOffset: uint32(len(t.names)), nameLength: uint8(len(name)),
		firstPairs: [sideCount]int32{compact.None, compact.None},
	})
	t.names = append(t.names, name...)
	t.index.Insert(compact.HashString(name), number)
	return number
}

// getAccount returns an account for reading and writing, until the current entry ends.
func (l *Ledger) getAccount(number int32) *account { return l.accounts.records.Modify(number) }

func (l *Ledger) describeAccount(number int32) *pb.Account {
	return l.accounts.names.fillAccount(l.accounts.records.Get(number), l.config.ID, &pb.Account{})
}

// accountView is an accountTable as it was between two entries.
type accountView struct {
	records *compact.View[account]
	names   accountNames
}

func (t *accountTable) captureView() accountView {
	return accountView{records: t.records.Capture(), names: t.names}
}

func (v accountView) getName(number int32) string { return v.names.getName(v.records.Get(number)) }
