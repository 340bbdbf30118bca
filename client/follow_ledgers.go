package client

import (
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxSilenceFactor bounds the doubling of a ledger's timeout.
const maxSilenceFactor = 8

var errLedgerSilent = pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the gateway reports nothing of a ledger")

// ledgerSilences notices that a participant's stream brings the progress of only some of its ledgers. The timeout of a
// ledger doubles each time, because it may be down for every gateway.
type ledgerSilences struct {
	timeout time.Duration
	ledgers map[uint32]*ledgerSilence
	// waitingSince leaves out the time in the caller's handler.
	waitingSince time.Time
}

type ledgerSilence struct{ duration, timeout time.Duration }

// beginStream starts to time each ledger that request names or implies.
func (s *ledgerSilences) beginStream(request *pb.StreamParticipantEventsRequest, ledgerCount uint32) {
	ledgers := request.Ledgers
	if len(ledgers) == 0 {
		for ledger := range request.AfterCursors {
			ledgerCount = max(ledgerCount, ledger)
		}
		for index := range ledgerCount {
			ledgers = append(ledgers, index+1)
		}
	}
	for _, ledger := range ledgers {
		if s.ledgers[ledger] == nil {
			s.ledgers[ledger] = &ledgerSilence{timeout: s.timeout}
		}
		s.ledgers[ledger].duration = 0
	}
	s.resumeWaiting()
}

func (s *ledgerSilences) resumeWaiting() { s.waitingSince = time.Now() }

// observeMessage takes a message of ledger, and reports whether another ledger has been silent for its timeout.
func (s *ledgerSilences) observeMessage(ledger uint32) (hasExpired bool) {
	elapsed := time.Since(s.waitingSince)
	for _, silence := range s.ledgers {
		silence.duration += elapsed
	}
	s.ledgers[ledger] = &ledgerSilence{timeout: s.timeout}
	for _, silence := range s.ledgers {
		if silence.duration > silence.timeout {
			silence.timeout, hasExpired = min(2*silence.timeout, maxSilenceFactor*s.timeout), true
		}
	}
	return hasExpired
}
