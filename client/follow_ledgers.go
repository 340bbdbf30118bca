package client

import (
	"slices"
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxSilenceFactor bounds the doubling of a ledger's timeout.
const maxSilenceFactor = 8

var errLedgerSilent = pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the gateway reports nothing of a ledger")

// ledgerBatch is a message of a participant's stream.
type ledgerBatch interface {
	GetLedger() uint32
	GetCursor() uint64
	GetClusterId() string
	GetTimeMs() int64
	HasEvents() bool
}

// ledgerSilences notices that a participant's stream brings the progress of only some of its ledgers. The timeout of a
// ledger doubles each time, because it may be down for every gateway.
type ledgerSilences struct {
	timeout time.Duration
	ledgers []ledgerSilence
	// waitingSince leaves out the time in the caller's handler.
	waitingSince time.Time
	// newestTimeMS is the latest time_ms since the stream's first message without events, or 0 before that message.
	newestTimeMS int64
}

type ledgerSilence struct {
	ledger            uint32
	duration, timeout time.Duration
}

// addLedger returns the element of ledger, which it adds if there is none.
func (s *ledgerSilences) addLedger(ledger uint32) *ledgerSilence {
	index := slices.IndexFunc(s.ledgers, func(silence ledgerSilence) bool { return silence.ledger == ledger })
	if index < 0 {
		index, s.ledgers = len(s.ledgers), append(s.ledgers, ledgerSilence{ledger: ledger, timeout: s.timeout})
	}
	return &s.ledgers[index]
}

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
		s.addLedger(ledger).duration = 0
	}
	s.newestTimeMS = 0
	s.resumeWaiting()
}

func (s *ledgerSilences) resumeWaiting() { s.waitingSince = time.Now() }

// measureSilence returns the part of the wait for batch in which the gateway could have reported another ledger. Such a
// report queues behind a backlog of events, so their transfer counts only as far as it advances newestTimeMS.
func (s *ledgerSilences) measureSilence(batch ledgerBatch) time.Duration {
	elapsed := time.Since(s.waitingSince)
	if batch.HasEvents() {
		if s.newestTimeMS == 0 {
			return 0
		}
		elapsed = min(elapsed, time.Duration(max(batch.GetTimeMs()-s.newestTimeMS, 0))*time.Millisecond)
	}
	s.newestTimeMS = max(s.newestTimeMS, batch.GetTimeMs())
	return elapsed
}

// observeMessage reports whether a ledger other than that of batch has been silent for its timeout.
func (s *ledgerSilences) observeMessage(batch ledgerBatch) (hasExpired bool) {
	elapsed := s.measureSilence(batch)
	s.addLedger(batch.GetLedger())
	for index := range s.ledgers {
		silence := &s.ledgers[index]
		if silence.duration += elapsed; silence.ledger == batch.GetLedger() {
			silence.duration, silence.timeout = 0, s.timeout
		} else if silence.duration > silence.timeout {
			silence.timeout, hasExpired = min(2*silence.timeout, maxSilenceFactor*s.timeout), true
		}
	}
	return hasExpired
}
