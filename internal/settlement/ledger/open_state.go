package ledger

import (
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger/accounts"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/field"
)

const (
	// encodedElementBytes is the typical size of an encoded account or obligation.
	encodedElementBytes = 64
	// scanStepCount is the number of records after which a scan checks for cancellation.
	scanStepCount = 1 << 14
)

// openState is every account and open obligation as they were between two entries.
type openState struct {
	ledger      uint32
	accounts    accounts.View
	obligations debts.View
	openCount   int
}

// captureOpenState copies no record. The caller calls releaseViews.
func (l *Ledger) captureOpenState() *openState {
	return &openState{
		ledger:      l.config.ID,
		accounts:    l.accounts.CaptureView(),
		obligations: l.debts.CaptureView(),
		openCount:   l.debts.GetOpenCount(),
	}
}

func (s *openState) releaseViews() {
	s.accounts.ReleaseView()
	s.obligations.ReleaseViews()
}

// fillObligation overwrites message, whose strings then alias text.
func (s *openState) fillObligation(source *debts.Obligation, text []byte, message *pb.Obligation) *pb.Obligation {
	source.FillMessage(message, s.ledger, text,
		s.accounts.GetName(source.GetDebtor()), s.accounts.GetName(source.GetCreditor()))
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
	accountCount, pacer := s.accounts.GetCount(), scanPacer{history: history}
	encoded := make([]byte, 0, encodedElementBytes*(accountCount+s.openCount))
	accountMessage, obligationMessage := &pb.Account{}, &pb.Obligation{}
	for number, source := range s.accounts.ListAccounts() {
		s.accounts.FillMessage(accountMessage, s.ledger, number, source)
		encoded, _ = pb.AppendField(encoded, field.LedgerQueryResultAccounts, accountMessage)
	}
	for source := range s.obligations.ListFrom(0, debts.Filter{}) {
		if err := pacer.admitStep(); err != nil {
			return nil, err
		}
		encoded, _ = pb.AppendField(encoded, field.LedgerQueryResultObligations,
			s.fillObligation(source, s.obligations.GetText(source), obligationMessage))
	}
	return encoded, nil
}
