package finder

import (
	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/base/money"
	"github.com/cervane/cervane/internal/netting/graph"
)

// A little cash can travel around a few large debts for ever: each cycle's
// receipts fund the next one. So a cycle is dust if cash limits it to less than
// 1/dustRatio of its smallest debt, and after maxDustCount such cycles an
// account's cash counts only from that size on. A transfer into the account or a
// new debt of the account resets the count.
const (
	dustRatio    = 64
	maxDustCount = 16
)

type accountRecord struct {
	// balance and reserved are the ledger's figures.
	balance, reserved int64
	// held is the cash of planned legs that the ledger's figures do not include.
	held int64
	// inFlight is the cash of all legs that are planned and not finished.
	inFlight int64
	// owed is the free part of the account's debts plus all its legs that are not finished.
	owed      money.Total
	dustCount uint8
	hasCap    bool
}

type escrowCap struct {
	limit, escrowed int64
}

// accountTable is indexed by getAccountIndex. The maps hold what few accounts have.
type accountTable struct {
	records    compact.Table[accountRecord]
	caps       map[graph.Account]*escrowCap
	dustFloors map[graph.Account]int64
	exposures  map[graph.Account]int64
}

func newAccountTable() accountTable {
	return accountTable{
		caps: map[graph.Account]*escrowCap{}, dustFloors: map[graph.Account]int64{}, exposures: map[graph.Account]int64{},
	}
}

func (f *Finder) getAccountIndex(account graph.Account) int32 {
	return account.Participant*int32(len(f.ledgers)) + int32(account.Ledger)
}

func (f *Finder) getAccountAt(index int32) graph.Account {
	ledgerCount := int32(len(f.ledgers))
	return graph.Account{Participant: index / ledgerCount, Ledger: graph.Ledger(index % ledgerCount)}
}

func (f *Finder) getAccountRecord(account graph.Account) *accountRecord {
	return f.accounts.records.Get(f.getAccountIndex(account))
}

// getCashLimits returns what new cycles may take from account by its funds, and by its escrow cap.
func (f *Finder) getCashLimits(account graph.Account) (byFunds, byCap int64) {
	record := f.getAccountRecord(account)
	byFunds = max(record.balance-record.reserved-record.held, 0)
	if !record.hasCap {
		return byFunds, byFunds
	}
	limit := f.accounts.caps[account]
	return byFunds, max(limit.limit-limit.escrowed-record.reserved-record.held, 0)
}

// updateCash publishes a change of account to the network, and retries the
// cycles that waited for its cash.
func (f *Finder) updateCash(account graph.Account) {
	cash := f.limitByExposure(account, min(f.getCashLimits(account)))
	if f.getAccountRecord(account).dustCount >= maxDustCount && cash < f.accounts.dustFloors[account] {
		cash = 0
	}
	wasEmpty := f.network.GetCash(account) == 0
	f.network.SetCash(account, cash)
	if wasEmpty && cash > 0 {
		f.queueAccount(account)
	}
}

// queueAccount schedules a search for cycles that account pays into, if it has a debt.
func (f *Finder) queueAccount(account graph.Account) {
	for range f.network.ListEdges(account) {
		f.schedule.accounts.push(f.getAccountIndex(account), f.network.GetCash(account))
		return
	}
}

func (f *Finder) setEscrowCap(account graph.Account, limit, escrowed int64) {
	if f.getAccountRecord(account).hasCap = limit > 0; limit > 0 {
		f.accounts.caps[account] = &escrowCap{limit: limit, escrowed: escrowed}
	} else {
		delete(f.accounts.caps, account)
	}
}

// countDust records that the cash of account limited a cycle to less than floor.
func (f *Finder) countDust(account graph.Account, floor int64) {
	record := f.getAccountRecord(account)
	if record.dustCount = min(record.dustCount+1, maxDustCount); record.dustCount == maxDustCount {
		f.accounts.dustFloors[account] = max(f.accounts.dustFloors[account], floor)
	}
}

func (f *Finder) resetDust(account graph.Account) {
	if record := f.getAccountRecord(account); record.dustCount > 0 {
		record.dustCount = 0
		delete(f.accounts.dustFloors, account)
		f.updateCash(account)
	}
}
