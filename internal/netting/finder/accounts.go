package finder

import (
	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// owedBitCount splits the sum of an account's debts, which can exceed an int64.
const owedBitCount = 62

// accountRecord has 32 bytes. Its figures include the legs that are held.
type accountRecord struct {
	// free is the balance less reserved funds and the cash reserve, and committed is the reserved and escrowed funds.
	free, committed int64
	// owed and owedCarry hold the sum of the account's debts and of this finder's open set-off legs.
	owed      int64
	owedCarry int32
	// marks is as for a pair.
	marks searchMarks
	// isUnfunded repeats the account's bit in the graph's constraints.
	isUnfunded, hasLimits bool
}

func (r *accountRecord) addOwed(change int64) {
	r.owed += change
	r.owedCarry += int32(r.owed >> owedBitCount)
	r.owed &= 1<<owedBitCount - 1
}

// accountLimits holds what few accounts have.
type accountLimits struct {
	// escrowCap is 0 if there is none.
	escrowCap int64
	// cashReserve is that of the account's settings, and is missing from accountRecord.free.
	cashReserve int64
	exposure    int64
	dust        graph.DustRecord
}

type accountTable struct {
	// records has a table for each ledger, with one element for each participant.
	records []compact.Table[accountRecord]
	limits  map[graph.Account]*accountLimits
}

func newAccountTable(ledgerCount int) accountTable {
	return accountTable{
		records: make([]compact.Table[accountRecord], ledgerCount), limits: map[graph.Account]*accountLimits{},
	}
}

func (f *Finder) getAccount(account graph.Account) *accountRecord {
	return f.accounts.records[account.Ledger].Get(account.Participant)
}

func (f *Finder) getLimits(account graph.Account) accountLimits {
	if f.getAccount(account).hasLimits {
		return *f.accounts.limits[account]
	}
	return accountLimits{}
}

func (f *Finder) setLimits(account graph.Account, limits accountLimits) {
	record := f.getAccount(account)
	switch isZero := limits == (accountLimits{}); {
	case record.hasLimits && isZero:
		delete(f.accounts.limits, account)
	case record.hasLimits:
		*f.accounts.limits[account] = limits
	case !isZero:
		f.accounts.limits[account] = new(limits)
	}
	record.hasLimits = limits != accountLimits{}
}

// getFunds returns what the ledger would grant from an account, by its free funds and its escrow cap.
func (r *accountRecord) getFunds(escrowCap int64) int64 {
	if escrowCap == swap.LeastEscrowCap {
		return 0
	}
	if escrowCap > 0 {
		return max(min(r.free, escrowCap-r.committed), 0)
	}
	return max(r.free, 0)
}

// getUnfilledReserve returns what account must receive before its funds rise above 0.
func (f *Finder) getUnfilledReserve(account graph.Account) int64 {
	return min(max(-f.getAccount(account).free, 0), f.getLimits(account).cashReserve)
}

// getCash returns what any new cycle may take from account.
func (f *Finder) getCash(account graph.Account) int64 {
	if f.getAccount(account).hasLimits && f.accounts.limits[account].dust.LimitCash(f.getDustFunds(account)) == 0 {
		return 0
	}
	return f.getUnrestrictedCash(account)
}

// getDustFunds returns the funds that the dust rule judges. An escrow cap does not lower them, because it only
// divides a payment among more cycles.
func (f *Finder) getDustFunds(account graph.Account) int64 {
	if f.getLimits(account).escrowCap > 0 {
		return roundFundsDown(f.getAccount(account).getFunds(0), 0, mandatedBitCount)
	}
	return f.getUnrestrictedCash(account)
}

// getUnrestrictedCash returns what a new cycle that is not dust may take from account.
func (f *Finder) getUnrestrictedCash(account graph.Account) int64 {
	record := f.getAccount(account)
	if !record.hasLimits {
		return record.concealFunds(record.getFunds(0))
	}
	limits := f.accounts.limits[account]
	return limits.limitByExposure(record.concealFunds(record.getFunds(limits.escrowCap)))
}

// needsPublishing reports whether the graph is wrong about whether account can pay cash.
func (f *Finder) needsPublishing(account graph.Account) bool {
	record := f.getAccount(account)
	isOwing := record.owed != 0 || record.owedCarry != 0
	return record.isUnfunded != (isOwing && f.getCash(account) == 0)
}

// publishAccount tells the graph whether account can pay cash, and retries the cycles that waited for it.
func (f *Finder) publishAccount(account graph.Account) {
	if !f.needsPublishing(account) {
		return
	}
	record := f.getAccount(account)
	record.isUnfunded = !record.isUnfunded
	constraints := f.graph.GetConstraints(account.Participant)
	constraints.Unfunded ^= account.Ledger.AsSet()
	f.graph.SetConstraints(account.Participant, constraints)
	if !record.isUnfunded {
		f.queueAccount(account)
	}
}

// queueAccount schedules a search for cycles that account pays into, if it has a debt.
func (f *Finder) queueAccount(account graph.Account) {
	if record := f.getAccount(account); record.owed != 0 || record.owedCarry != 0 {
		f.queueSearch(newAccountSearch(account), min(f.getCash(account), record.owed))
	}
}

func (f *Finder) setEscrowCap(account graph.Account, escrowCap int64) {
	limits := f.getLimits(account)
	limits.escrowCap = escrowCap
	f.setLimits(account, limits)
}

// setCashReserve takes journal.Account.Settings. A lower reserve is like a transfer into account.
func (f *Finder) setCashReserve(account graph.Account, encodedSettings string) {
	var settings pb.AccountSettings
	// The ledger has encoded the settings.
	_ = settings.UnmarshalVT([]byte(encodedSettings))
	limits := f.getLimits(account)
	released := limits.cashReserve - settings.GetCashReserve()
	limits.cashReserve = settings.GetCashReserve()
	f.setLimits(account, limits)
	f.getAccount(account).free += released
	if released > 0 {
		f.resetDust(account)
	}
}

// countDust records that the cash of account limited a dust cycle, whose smallest debt is debtLimit.
func (f *Finder) countDust(account graph.Account, debtLimit int64) {
	limits := f.getLimits(account)
	limits.dust = limits.dust.AddCycle(debtLimit)
	f.setLimits(account, limits)
	if limits.dust.LimitCash(1) == 0 {
		f.dustPass.accounts[account] = struct{}{}
	}
}

// resetDust follows a transfer into account, a new debt of it, or its renewal.
func (f *Finder) resetDust(account graph.Account) {
	if limits := f.getLimits(account); limits.dust != (graph.DustRecord{}) {
		limits.dust = graph.DustRecord{}
		delete(f.dustPass.accounts, account)
		f.setLimits(account, limits)
	}
}
