package accounts

import (
	"iter"
	"sync"

	"github.com/cervane/cervane/internal/base/compact"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Names numbers the names of all accounts.
type Names struct {
	// mutex guards set against a worker that prepares commands. The applying goroutine reads without it.
	mutex sync.Mutex
	set   compact.StringSet
}

// FindNumbers is Table.FindNumber for each of names. Any goroutine may call it.
func (n *Names) FindNumbers(prefetcher *compact.Prefetcher, names []string, numbers []int32) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.set.FindStrings(prefetcher, names, numbers)
}

// Table holds every account, in opening order. Accounts are never removed.
type Table struct {
	records compact.SharedArray[Account]
	names   *Names
	totals  Funds
	// A View has settings while areSettingsShared.
	settings          settingsList
	areSettingsShared bool
}

// Funds has the three kinds of funds, as a total or as a change.
type Funds struct{ Balance, Reserved, Escrowed int64 }

// NewTable returns a table without accounts.
func NewTable() Table { return Table{names: &Names{}} }

// GetNames returns the part of the table that other goroutines may read.
func (t *Table) GetNames() *Names { return t.names }

// GetAccount returns an account for reading.
func (t *Table) GetAccount(number int32) *Account { return t.records.Get(number) }

// ModifyAccount returns an account for reading and writing, until the next captureView.
func (t *Table) ModifyAccount(number int32) *Account { return t.records.Modify(number) }

// AddFunds changes the funds of target, a result of ModifyAccount.
func (t *Table) AddFunds(target *Account, change Funds) {
	target.balance += change.Balance
	target.reserved += change.Reserved
	target.escrowed += change.Escrowed
	t.totals.Balance += change.Balance
	t.totals.Reserved += change.Reserved
	t.totals.Escrowed += change.Escrowed
}

// GetTotals returns the sums over all accounts.
func (t *Table) GetTotals() Funds { return t.totals }

// LoadAccount adds the account of source, whose name is valid and has none.
func (t *Table) LoadAccount(source *pb.Account) {
	target, record := t.ModifyAccount(t.AddAccount(source.Participant)), source.LockRecord
	t.AddFunds(target, Funds{Balance: source.Balance, Reserved: source.Reserved, Escrowed: source.Escrowed})
	target.LoadControls(source)
	target.HasLockRecord, target.IsUnresponsive = record != nil, record.GetUnresponsive()
	target.MissCount, target.MissedAtMS = uint8(record.GetMissCount()), record.GetMissedAtMs()
	copy(target.EarlierMisses[:], record.GetEarlierMissAgesMs())
	if source.Settings != nil {
		t.MergeSettings(int32(t.GetCount()-1), source.Settings)
	}
}

// GetCount returns the number of accounts.
func (t *Table) GetCount() int { return int(t.records.GetLength()) }

// GetName returns a string that stays valid.
func (t *Table) GetName(number int32) string { return t.names.set.GetView(number) }

// FindNumber returns the number of the account of name, or compact.None.
func (t *Table) FindNumber(name string) int32 { return t.names.set.FindString(name) }

// CompleteNumber is FindNumber for a name whose earlier look-up has returned prepared.
func (t *Table) CompleteNumber(prepared int32, name string) int32 {
	if prepared != compact.None {
		return prepared
	}
	return t.FindNumber(name)
}

// AddAccount opens the account of a valid name that has none, and returns its number.
func (t *Table) AddAccount(name string) int32 {
	t.names.mutex.Lock()
	defer t.names.mutex.Unlock()
	t.names.set.AddString(name)
	return t.records.Append(Account{})
}

// View is an Table as it was between two entries.
type View struct {
	records  *compact.View[Account]
	names    *compact.StringList
	settings settingsList
}

// CaptureView copies no record. The caller calls ReleaseView.
func (t *Table) CaptureView() View {
	t.areSettingsShared = true
	return View{records: t.records.Capture(), names: new(t.names.set.StringList), settings: t.settings}
}

// CaptureNames returns the names so far, which any goroutine may read.
func (t *Table) CaptureNames() compact.StringList { return t.names.set.StringList }

// GetName is Table.GetName.
func (v View) GetName(number int32) string { return v.names.GetView(number) }

// GetCount returns the number of accounts.
func (v View) GetCount() int { return int(v.records.GetLength()) }

// ListAccounts yields each account with its number. It is valid until the next.
func (v View) ListAccounts() iter.Seq2[int32, *Account] { return v.records.ListElements() }

// ReleaseView ends the use of all but the names.
func (v View) ReleaseView() { v.records.Release() }

// NameSource is an Table or an View.
type NameSource interface {
	GetName(number int32) string
}
