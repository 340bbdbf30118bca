package ledger

import (
	"sync"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// account fills one cache line. An account's number is its index in accountTable.records.
type account struct {
	balance, reserved, escrowed int64
	escrowCap                   int64
	// missedAtMS, missCount, isUnresponsive and earlierMisses are the fields of pb.LockRecord.
	missedAtMS int64
	missCount  uint8

	selfLocking, suspended        bool
	hasLockRecord, isUnresponsive bool
	// hasQueue is true while Ledger.queues has an entry for the account.
	hasQueue bool
	// allLedgerControls has the restrictions that were set for all ledgers.
	allLedgerControls controlSet
	earlierMisses     swap.EarlierMisses
}

// accountNames numbers the names of all accounts.
type accountNames struct {
	// mutex guards set against a worker that prepares commands. The applying goroutine reads without it.
	mutex sync.Mutex
	set   compact.StringSet
}

// findNumbers is accountTable.findNumber for each of names. Any goroutine may call it.
func (n *accountNames) findNumbers(prefetcher *compact.Prefetcher, names []string, numbers []int32) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.set.FindStrings(prefetcher, names, numbers)
}

func (a *account) fillMessage(message *pb.Account, ledger uint32, name string) *pb.Account {
	*message = pb.Account{
		Ledger:      ledger,
		Participant: name,
		Balance:     a.balance,
		Reserved:    a.reserved,
		Escrowed:    a.escrowed,
		SelfLocking: a.selfLocking,
		Suspended:   a.suspended,
		EscrowCap:   a.escrowCap,

		SelfLockingOnAllLedgers: a.allLedgerControls&controlSelfLocking != 0,
		SuspendedOnAllLedgers:   a.allLedgerControls&controlSuspended != 0,
		EscrowCapOnAllLedgers:   a.allLedgerControls&controlEscrowCap != 0,
	}
	if a.hasLockRecord {
		message.LockRecord = &pb.LockRecord{
			MissCount: uint32(a.missCount), MissedAtMs: a.missedAtMS, Unresponsive: a.isUnresponsive,
		}
		if a.earlierMisses[0] != 0 {
			message.LockRecord.EarlierMissAgesMs = a.earlierMisses.ListAges()
		}
	}
	return message
}

// accountTable holds every account, in opening order. Accounts are never removed.
type accountTable struct {
	records compact.SharedArray[account]
	names   *accountNames
}

func (t *accountTable) getCount() int { return int(t.records.GetLength()) }

func (t *accountTable) getName(number int32) string { return t.names.set.GetView(number) }

// findNumber returns the number of the account of name, or compact.None.
func (t *accountTable) findNumber(name string) int32 { return t.names.set.FindString(name) }

// completeNumber is findNumber for a name whose earlier look-up has returned prepared.
func (t *accountTable) completeNumber(prepared int32, name string) int32 {
	if prepared != compact.None {
		return prepared
	}
	return t.findNumber(name)
}

// addAccount opens the account of a valid name that has none, and returns its number.
func (t *accountTable) addAccount(name string) int32 {
	t.names.mutex.Lock()
	defer t.names.mutex.Unlock()
	t.names.set.AddString(name)
	return t.records.Append(account{})
}

// getAccount returns an account for reading and writing, until the current entry ends.
func (l *Ledger) getAccount(number int32) *account { return l.accounts.records.Modify(number) }

func (l *Ledger) describeAccount(number int32) *pb.Account {
	return l.accounts.records.Get(number).fillMessage(&pb.Account{}, l.config.ID, l.accounts.getName(number))
}

// accountView is an accountTable as it was between two entries.
type accountView struct {
	records *compact.View[account]
	names   *compact.StringList
}

func (t *accountTable) captureView() accountView {
	return accountView{records: t.records.Capture(), names: new(t.names.set.StringList)}
}

func (v accountView) getName(number int32) string { return v.names.GetView(number) }
