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
	// newestTimeMS is the latest time_ms since the stream's first message without events, or 0 before that message.
	newestTimeMS int64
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
	s.newestTimeMS = 0
	s.resumeWaiting()
}

func (s *ledgerSilences) resumeWaiting() { s.waitingSince = time.Now() }

// measureSilence returns the part of the wait for batch in which the gateway could have reported another ledger. Such a
// report queues behind a backlog of events, so their transfer counts only as far as it advances newestTimeMS.
func (s *ledgerSilences) measureSilence(batch *pb.LedgerEventBatch) time.Duration {
	elapsed := time.Since(s.waitingSince)
	if len(batch.Events) > 0 {
		if s.newestTimeMS == 0 {
			return 0
		}
		elapsed = min(elapsed, time.Duration(max(batch.TimeMs-s.newestTimeMS, 0))*time.Millisecond)
	}
	s.newestTimeMS = max(s.newestTimeMS, batch.TimeMs)
	return elapsed
}

// observeMessage reports whether a ledger other than that of batch has been silent for its timeout.
func (s *ledgerSilences) observeMessage(batch *pb.LedgerEventBatch) (hasExpired bool) {
	elapsed := s.measureSilence(batch)
	for _, silence := range s.ledgers {
		silence.duration += elapsed
	}
	s.ledgers[batch.Ledger] = &ledgerSilence{timeout: s.timeout}
	for _, silence := range s.ledgers {
		if silence.duration > silence.timeout {
			silence.timeout, hasExpired = min(2*silence.timeout, maxSilenceFactor*s.timeout), true
		}
	}
	return hasExpired
}
