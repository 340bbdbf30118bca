package ledger

import (
	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// Field numbers of LedgerQueryResult.
	fieldResultAccounts    = 6
	fieldResultObligations = 7
	// encodedElementBytes is the typical size of an encoded account or obligation.
	encodedElementBytes = 64
)

// openState is a shallow copy of every account and open obligation. Copying is
// several times faster than encoding, which can then overlap later entries.
// Through the copies' pointers only the accounts' immutable names are read.
type openState struct {
	ledger      uint32
	accounts    []account
	obligations []obligation
}

func (l *Ledger) copyOpenState() *openState {
	copied := &openState{
		ledger:      l.config.ID,
		accounts:    make([]account, len(l.accounts.ordered)),
		obligations: make([]obligation, 0, l.obligations.openCount),
	}
	for index, source := range l.accounts.ordered {
		copied.accounts[index] = *source
	}
	for _, source := range l.obligations.ordered {
		if !source.closed {
			copied.obligations = append(copied.obligations, *source)
		}
	}
	return copied
}

func (s *openState) allocateBuffer() []byte {
	return make([]byte, 0, encodedElementBytes*(len(s.accounts)+len(s.obligations)))
}

func (s *openState) appendObligations(encoded []byte, field protowire.Number) []byte {
	var message pb.Obligation
	for index := range s.obligations {
		encoded, _ = pb.AppendField(encoded, field, s.obligations[index].fillMessage(&message, s.ledger))
	}
	return encoded
}

// encodeQueryResult returns the accounts and obligations of a pb.LedgerQueryResult.
func (s *openState) encodeQueryResult() []byte {
	encoded := s.allocateBuffer()
	var message pb.Account
	for index := range s.accounts {
		encoded, _ = pb.AppendField(encoded, fieldResultAccounts, s.accounts[index].fillMessage(&message, s.ledger))
	}
	return s.appendObligations(encoded, fieldResultObligations)
}
