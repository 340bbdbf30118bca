package closing

import (
	"bytes"
	"encoding/hex"
	"slices"
	"strings"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/base/extsort"
	"github.com/cervane/cervane/internal/settlement/archive"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// unpaidBit of a key's High puts an account's unpaid debts behind its movements. The other bits are the account's rank.
const unpaidBit = 1

// accountStatements sorts the movements and the unpaid debts of one ledger's day by account.
type accountStatements struct {
	// names, balances and ranks are indexed by account number. numbers is indexed by rank, the position in order of name.
	names          []string
	balances       []accountBalance
	ranks, numbers []uint32
	// The journal has passed the cursors at which the first finalCount accounts were read.
	finalCount uint32
	// ranksByName is nil until the first unpaid debt.
	ranksByName map[string]uint32
	sorter      *extsort.Sorter
	record      []byte
}

type accountBalance struct {
	// closing starts as the balance that was read, with the escrowed funds. change is the sum of the day's movements.
	closing, change int64
	// These are true if the account's controls may have kept the close from paying its debts, or its claims.
	excludesDebts, excludesClaims bool
}

// addAccounts takes the next accounts in the order of their numbers.
func (s *accountStatements) addAccounts(accounts []*pb.Account) {
	for _, account := range accounts {
		s.numbers, s.names = append(s.numbers, uint32(len(s.names))), append(s.names, strings.Clone(account.Participant))
		s.balances = append(s.balances, accountBalance{
			closing:       account.Balance + account.Escrowed,
			excludesDebts: account.Suspended || account.SelfLocking, excludesClaims: account.Suspended,
		})
	}
}

// excludeAccount follows a change of an account's controls after the cut-off, when they may have been any.
func (s *accountStatements) excludeAccount(number uint32) {
	s.balances[number].excludesDebts, s.balances[number].excludesClaims = true, true
}

// rankAccounts follows the last addAccounts.
func (s *accountStatements) rankAccounts() {
	slices.SortFunc(s.numbers, func(left, right uint32) int { return strings.Compare(s.names[left], s.names[right]) })
	s.ranks = make([]uint32, len(s.numbers))
	for rank, number := range s.numbers {
		s.ranks[number] = uint32(rank)
	}
}

// addLaterChange takes a change by a later day out of the closing balance, if it preceded the read of the account.
func (s *accountStatements) addLaterChange(number uint32, amount int64) {
	if number >= s.finalCount {
		s.balances[number].closing -= amount
	}
}

func (s *accountStatements) addMovement(paid *movement) {
	s.record = paid.appendRecord(s.record[:0])
	for _, number := range [...]uint32{paid.payer, paid.payee} {
		s.sorter.AddRecord(extsort.Key{High: uint64(s.ranks[number]) << 1, Low: uint64(paid.index)}, s.record)
	}
}

// addUnpaid sets flagExcluded of debt only if hasPaidDue.
func (s *accountStatements) addUnpaid(debt *debtUpdate, hasPaidDue bool) {
	if s.ranksByName == nil {
		s.ranksByName = make(map[string]uint32, len(s.names))
		for number, name := range s.names {
			s.ranksByName[name] = s.ranks[number]
		}
	}
	debtor, creditor := s.numbers[s.ranksByName[debt.debtor]], s.numbers[s.ranksByName[debt.creditor]]
	if hasPaidDue && (debt.flags&(flagHeld|flagChanged) != 0 || s.balances[debtor].excludesDebts || s.balances[creditor].excludesClaims) {
		debt.flags |= flagExcluded
	}
	s.record = debt.appendRecord(s.record[:0])
	for _, name := range [...]string{debt.debtor, debt.creditor} {
		s.sorter.AddRecord(extsort.Key{High: uint64(s.ranksByName[name])<<1 | unpaidBit, Low: debt.sequence}, s.record)
	}
}

// writeAccounts calls checkLease for each record.
func (s *accountStatements) writeAccounts(writer *archive.Writer, checkLease func() error) error {
	renderer := &statementRenderer{accounts: s, writer: writer}
	err := s.sorter.VisitSorted(func(key extsort.Key, record []byte) error {
		renderer.startAccounts(int(key.High>>1) + 1)
		if key.High&unpaidBit != 0 {
			renderer.addUnpaid(record)
		} else {
			renderer.addMovement(record)
		}
		return checkLease()
	})
	if err == nil {
		renderer.startAccounts(len(s.numbers))
		renderer.flushSetOffs()
	}
	return err
}

// statementRenderer reuses its messages, because a day has millions of entries.
type statementRenderer struct {
	accounts *accountStatements
	writer   *archive.Writer
	// owner is the number of the last of the startedCount accounts, and balance is its balance after the last entry.
	startedCount int
	owner        uint32
	balance      int64
	// payments and receipts are the owner's set-offs of the round at setOffTimeMS.
	payments, receipts []movement
	setOffTimeMS       int64

	entry   pb.StatementEntry
	unpaid  pb.UnpaidDebt
	cycleID []byte
}

// startAccounts starts the statement of each account whose rank is below endRank.
func (r *statementRenderer) startAccounts(endRank int) {
	for ; r.startedCount < endRank; r.startedCount++ {
		r.flushSetOffs()
		r.owner = r.accounts.numbers[r.startedCount]
		balance := r.accounts.balances[r.owner]
		r.balance = balance.closing - balance.change
		r.writer.StartAccount(r.accounts.names[r.owner], r.balance, balance.closing)
	}
}

func (r *statementRenderer) addMovement(record []byte) {
	paid := decodeMovement(record)
	if !paid.isSetOffOutsideCycle() || paid.timeMS != r.setOffTimeMS {
		r.flushSetOffs()
	}
	if !paid.isSetOffOutsideCycle() {
		r.addEntry(&paid)
		return
	}
	paid, r.setOffTimeMS = decodeMovement(bytes.Clone(record)), paid.timeMS
	if paid.payer == r.owner {
		r.payments = append(r.payments, paid)
	} else {
		r.receipts = append(r.receipts, paid)
	}
}

// flushSetOffs adds the set-offs of one round of payments. They sum to zero, but their receipts alone may exceed the
// range of a balance. So each receipt is paid on at once.
func (r *statementRenderer) flushSetOffs() {
	for payments, receipts, startBalance := r.payments, r.receipts, r.balance; len(payments)+len(receipts) > 0; {
		if len(payments) > 0 && (r.balance > startBalance || len(receipts) == 0) {
			r.addEntry(&payments[0])
			payments = payments[1:]
		} else {
			r.addEntry(&receipts[0])
			receipts = receipts[1:]
		}
	}
	r.payments, r.receipts = r.payments[:0], r.receipts[:0]
}

func (r *statementRenderer) addEntry(paid *movement) {
	entry := &r.entry
	*entry = pb.StatementEntry{
		TimeMs: paid.timeMS, Kind: paid.payeeKind, Counterparty: r.accounts.names[paid.payer], Amount: paid.amount,
		BalanceChange: paid.amount, ObligationId: paid.obligationID, Operator: paid.operator,
		Reference: paid.reference, CounterpartyId: paid.counterpartyID,
	}
	swap.DescribePurpose(entry)
	if r.owner == paid.payer {
		entry.Kind, entry.Counterparty, entry.BalanceChange = paid.payerKind, r.accounts.names[paid.payee], -paid.amount
	}
	if paid.isLeg {
		r.cycleID = hex.AppendEncode(r.cycleID[:0], []byte(paid.source))
		entry.CycleId = compact.AliasString(r.cycleID)
	} else {
		entry.RequestId = paid.source
	}
	r.balance += entry.BalanceChange
	entry.Balance = r.balance
	r.writer.AddEntry(entry)
}

func (r *statementRenderer) addUnpaid(record []byte) {
	r.flushSetOffs()
	debt := decodeDebtUpdate(record)
	r.unpaid = pb.UnpaidDebt{
		Debtor: debt.debtor, ObligationId: debt.id, Creditor: debt.creditor, Amount: debt.unsettledAmount,
		Reference: debt.reference, CounterpartyId: debt.counterpartyID, IsHeld: debt.flags&flagHeld != 0,
		IsExcluded: debt.flags&flagExcluded != 0,
	}
	r.writer.AddUnpaid(&r.unpaid)
}
