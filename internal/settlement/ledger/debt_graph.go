package ledger

import (
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/journal"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// debtGraphPageBytes is the size from which a page of the debt graph is sent.
const debtGraphPageBytes = 256 << 10

// debtGraphWriter divides the records of a debt graph into journal batches.
type debtGraphWriter struct {
	journal.Encoder
	header  journal.Header
	history machine.HistoryReader
	result  *pb.LedgerQueryResult
	inPages bool
}

// finishFullPage sends a full page ahead of the result, so that the ledger never holds the whole graph's encoding.
func (w *debtGraphWriter) finishFullPage() error {
	if !w.inPages || w.GetSize() < debtGraphPageBytes {
		return nil
	}
	page := w.GetBatch()
	if sender, canSend := w.history.(machine.AnswerSender); canSend {
		if err := sender.SendAnswerPart(pb.Encode(&pb.LedgerQueryResult{DebtGraphPages: [][]byte{page}})); err != nil {
			return err
		}
	} else {
		w.result.DebtGraphPages = append(w.result.DebtGraphPages, append([]byte(nil), page...))
	}
	w.BeginBatch(w.header)
	return machine.AdmitScan(w.history)
}

// readDebtGraph answers an OpenStateQuery for pairs. Its cost does not depend on the debts that are not in memory.
func (l *Ledger) readDebtGraph(query *pb.OpenStateQuery, result *pb.LedgerQueryResult) historyStep {
	state, pairs, isPaused := l.captureOpenState(), l.debts.CapturePairs(), l.paused || l.isRetired()
	header := journal.Header{TimeMS: l.timeMS, OpenObligationCount: uint32(l.debts.GetOpenCount())}
	return func(history machine.HistoryReader) error {
		defer state.releaseViews()
		defer pairs.ReleaseViews()
		if err := machine.AdmitScan(history); err != nil {
			return err
		}
		writer := &debtGraphWriter{header: header, history: history, result: result, inPages: query.InPages}
		writer.BeginBatch(header)
		if err := writer.addRecords(state, pairs); err != nil {
			return err
		}
		writer.AddPaused(isPaused)
		result.DebtGraph = writer.GetBatch()
		return nil
	}
}

func (w *debtGraphWriter) addRecords(state *openState, pairs debts.PairView) error {
	for number, source := range state.accounts.ListAccounts() {
		described := state.accounts.BuildJournalAccount(number, source)
		described.EarlierMisses = source.EarlierMisses
		w.AddAccountOpened(uint32(number), state.accounts.GetName(number))
		w.AddAccount(&described)
		if err := w.finishFullPage(); err != nil {
			return err
		}
	}
	for source := range pairs.ListNettable() {
		debtor, creditor := source.GetParty(debts.SideDebtor), source.GetParty(debts.SideCreditor)
		w.AddPair(uint32(debtor), uint32(creditor), source.GetNettableAmount())
		if err := w.finishFullPage(); err != nil {
			return err
		}
	}
	for change := range state.obligations.ListHeldObligations() {
		w.AddObligation(change)
		if err := w.finishFullPage(); err != nil {
			return err
		}
	}
	return nil
}
