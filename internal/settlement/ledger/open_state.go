package ledger

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// Field numbers of LedgerQueryResult.
	fieldResultAccounts    = 6
	fieldResultObligations = 7
	// encodedElementBytes is the typical size of an encoded account or obligation.
	encodedElementBytes = 64
	// encodingChunkBytes is the output after which an encoder writes it, or checks for cancellation.
	encodingChunkBytes = 1 << 20
)

// openState is every account and open obligation as they were between two
// entries. It is read concurrently with later entries, so an account's queue,
// which those modify, must not be followed.
type openState struct {
	ledger      uint32
	accounts    *compact.View[account]
	obligations obligationView
	// elementCount is the number of accounts plus obligations.
	elementCount int
}

// captureOpenState copies no record. The caller calls releaseViews.
func (l *Ledger) captureOpenState() *openState {
	return &openState{
		ledger:       l.config.ID,
		accounts:     l.accounts.records.Capture(),
		obligations:  l.obligations.captureView(),
		elementCount: l.accounts.getCount() + l.obligations.openCount,
	}
}

func (s *openState) releaseViews() {
	s.accounts.Release()
	s.obligations.records.Release()
	s.obligations.order.Release()
}

func (s *openState) fillObligation(source *obligation, message *pb.Obligation) *pb.Obligation {
	return source.fillMessage(message, s.ledger, s.accounts.Get(source.debtor).name, s.accounts.Get(source.creditor).name)
}

// encodeElements passes the accounts, as describeAccount gives them, and then
// the obligations to write, in chunks that are valid only during the call.
func (s *openState) encodeElements(
	accountField, obligationField protowire.Number,
	describeAccount func(*account) pb.SizedMarshaler,
	write func([]byte) error,
) error {
	var encoded []byte
	addField := func(field protowire.Number, message pb.SizedMarshaler) (err error) {
		if encoded, _ = pb.AppendField(encoded, field, message); len(encoded) >= encodingChunkBytes {
			encoded, err = encoded[:0], write(encoded)
		}
		return err
	}
	for index := range s.accounts.GetLength() {
		if err := addField(accountField, describeAccount(s.accounts.Get(index))); err != nil {
			return err
		}
	}
	message := &pb.Obligation{}
	for source := range s.obligations.listFrom(0) {
		if err := addField(obligationField, s.fillObligation(source, message)); err != nil {
			return err
		}
	}
	return write(encoded)
}

// encodeQueryResult returns the accounts and obligations of a pb.LedgerQueryResult, and releases the views.
func (s *openState) encodeQueryResult(history machine.HistoryReader) ([]byte, error) {
	defer s.releaseViews()
	if err := machine.AdmitScan(history); err != nil {
		return nil, err
	}
	encoded, message := make([]byte, 0, encodedElementBytes*s.elementCount), &pb.Account{}
	describeAccount := func(source *account) pb.SizedMarshaler { return source.fillMessage(message, s.ledger) }
	err := s.encodeElements(fieldResultAccounts, fieldResultObligations, describeAccount, func(chunk []byte) error {
		encoded = append(encoded, chunk...)
		return machine.AdmitScan(history)
	})
	return encoded, err
}
