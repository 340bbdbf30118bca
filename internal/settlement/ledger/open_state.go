package ledger

import (
	"cmp"
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/journal"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// Field numbers of LedgerQueryResult.
	fieldResultAccounts    = 6
	fieldResultObligations = 7
	// encodedElementBytes is the typical size of an encoded account or obligation.
	encodedElementBytes = 64
	// scanStepCount is the number of records after which a scan checks for cancellation.
	scanStepCount = 1 << 14
)

// openState is every account and open obligation as they were between two entries.
type openState struct {
	ledger      uint32
	accounts    accountView
	obligations obligationView
	openCount   int
}

// captureOpenState copies no record. The caller calls releaseViews.
func (l *Ledger) captureOpenState() *openState {
	return &openState{
		ledger:      l.config.ID,
		accounts:    l.accounts.captureView(),
		obligations: l.debts.captureView(),
		openCount:   l.debts.getOpenCount(),
	}
}

func (s *openState) releaseViews() {
	s.accounts.records.Release()
	s.obligations.releaseViews()
}

func (s *openState) getText(source *obligation) []byte {
	return s.obligations[getPartitionNumber(source.debtor)].texts.Get(source.text)
}

// fillObligation overwrites message, whose strings then alias text.
func (s *openState) fillObligation(source *obligation, text []byte, message *pb.Obligation) *pb.Obligation {
	source.fillMessage(message, s.ledger, text, s.accounts.getName(source.debtor), s.accounts.getName(source.creditor))
	return message
}

// scanPacer calls machine.AdmitScan at the first step of a scan, and then after each scanStepCount.
type scanPacer struct {
	history   machine.HistoryReader
	stepCount int
}

func (p *scanPacer) admitStep() error {
	p.stepCount++
	if p.stepCount%scanStepCount != 1 {
		return nil
	}
	return machine.AdmitScan(p.history)
}

// encodeQueryResult returns the accounts and obligations of a pb.LedgerQueryResult, and releases the views.
func (s *openState) encodeQueryResult(history machine.HistoryReader) ([]byte, error) {
	defer s.releaseViews()
	if err := machine.AdmitScan(history); err != nil {
		return nil, err
	}
	accountCount, pacer := s.accounts.records.GetLength(), scanPacer{history: history}
	encoded := make([]byte, 0, encodedElementBytes*(int(accountCount)+s.openCount))
	accountMessage, obligationMessage := &pb.Account{}, &pb.Obligation{}
	for number, source := range s.accounts.records.ListElements() {
		source.fillMessage(accountMessage, s.ledger, s.accounts.getName(number))
		encoded, _ = pb.AppendField(encoded, fieldResultAccounts, accountMessage)
	}
	for source := range s.obligations.listFrom(0, hintFilter{}) {
		if err := pacer.admitStep(); err != nil {
			return nil, err
		}
		encoded, _ = pb.AppendField(encoded, fieldResultObligations,
			s.fillObligation(source, s.getText(source), obligationMessage))
	}
	return encoded, nil
}

// readDebtGraph answers an OpenStateQuery for pairs with one journal batch.
func (l *Ledger) readDebtGraph(result *pb.LedgerQueryResult) historyStep {
	state, pairs, isPaused := l.captureOpenState(), l.debts.capturePairs(), l.paused
	accounts := state.accounts
	header := journal.Header{TimeMS: l.timeMS, OpenObligationCount: uint32(l.debts.getOpenCount())}
	return func(history machine.HistoryReader) error {
		defer state.releaseViews()
		defer pairs.releaseViews()
		if err := machine.AdmitScan(history); err != nil {
			return err
		}
		var encoder journal.Encoder
		encoder.BeginBatch(header)
		for number, source := range accounts.records.ListElements() {
			described := source.buildJournalAccount(number)
			described.EarlierMisses = source.earlierMisses
			encoder.AddAccountOpened(uint32(number), accounts.getName(number))
			encoder.AddAccount(&described)
		}
		for _, partition := range pairs {
			addNettablePairs(&encoder, partition)
		}
		state.addIneligibleObligations(&encoder)
		encoder.AddPaused(isPaused)
		result.DebtGraph = encoder.GetBatch()
		return nil
	}
}

func addNettablePairs(encoder *journal.Encoder, pairs *compact.View[pair]) {
	for _, source := range pairs.ListElements() {
		if source.nettableCount > 0 {
			debtor, creditor := uint32(source.accounts[sideDebtor]), uint32(source.accounts[sideCreditor])
			encoder.AddPair(debtor, creditor, source.getNettableAmount())
		}
	}
}

// addIneligibleObligations adds those that are held or not yet due, by which a finder explains other debts. They are
// usually few, so it scans the records in memory order and sorts the matches by sequence.
func (s *openState) addIneligibleObligations(encoder *journal.Encoder) {
	type match struct {
		sequence         uint64
		partition, index int32
	}
	var matches []match
	for number, partition := range s.obligations {
		// A free slot is zero, and therefore eligible.
		for index, source := range partition.records.ListElements() {
			if !source.isEligible() {
				matches = append(matches, match{sequence: source.sequence, partition: int32(number), index: index})
			}
		}
	}
	slices.SortFunc(matches, func(left, right match) int { return cmp.Compare(left.sequence, right.sequence) })
	var buffer [1]obligation
	for _, next := range matches {
		source := &s.obligations[next.partition].records.LoadRun(next.index, buffer[:])[0]
		change := journal.ObligationChange{Debtor: uint32(source.debtor), Creditor: uint32(source.creditor)}
		source.fillRecord(&change.Obligation, s.getText(source), true)
		encoder.AddObligation(&change)
	}
}

func (a *account) buildJournalAccount(number int32) journal.Account {
	return journal.Account{
		Number: uint32(number), Balance: a.balance, Reserved: a.reserved, Escrowed: a.escrowed, EscrowCap: a.escrowCap,
		SelfLocking: a.selfLocking, Suspended: a.suspended, HasLockRecord: a.hasLockRecord,
		Unresponsive: a.isUnresponsive, MissCount: uint32(a.missCount), MissedAtMS: a.missedAtMS,
	}
}
