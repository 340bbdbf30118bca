package watcher

import (
	"fmt"
	"time"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// PollInterval is the longest period at which a source is read. It is a small part
// of the default stagger, and coordinators claim most legs before a relay
// would. Polls are the largest cost of an idle cluster.
const PollInterval = time.Second

const (
	pollsPerStagger = 30
	minPollInterval = 100 * time.Millisecond
)

// GetPollInterval returns the period at which each source is read. A stagger
// that is shorter than the default gets more frequent polls.
func GetPollInterval(stagger time.Duration) time.Duration {
	return min(PollInterval, max(stagger/pollsPerStagger, minPollInterval))
}

// Watcher tracks what has been relayed from each source. It is not safe for concurrent use.
type Watcher struct {
	ledger uint32
	// sentUntilMS is indexed by source. It lets a poll skip the ranges that are
	// still waiting for the ledger's commit delay.
	sentUntilMS []int64
}

// New returns the watcher of ledger, one of ledgerCount.
func New(ledger uint32, ledgerCount int) *Watcher {
	return &Watcher{ledger: ledger, sentUntilMS: make([]int64, ledgerCount+1)}
}

// BuildQuery returns the next query for source, which any replica of source
// may answer. watermarkMS is the ledger's committed watermark of source.
// injectedLag is 0 except in fault tests.
func (w *Watcher) BuildQuery(source uint32, watermarkMS int64, injectedLag time.Duration) []byte {
	return pb.Encode(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Reveals{Reveals: &pb.RevealsQuery{
		DestinationLedger: w.ledger,
		FromMs:            max(watermarkMS, w.sentUntilMS[source]),
		MinAgeMs:          injectedLag.Milliseconds(),
	}}})
}

// BuildRelay turns the answer to BuildQuery into a request for the watcher's
// own ledger, to be sent with high priority. It returns nil if the answer's
// range is empty, or a loss time is unknown. The caller passes the request to ApplyLeadingParts, and the
// response to its last part to HandleResponse. lossMS is the own ledger's GetLossTimeMS.
func (w *Watcher) BuildRelay(source uint32, answer []byte, lossMS int64) ([]byte, error) {
	var result pb.LedgerQueryResult
	if err := result.UnmarshalVT(answer); err != nil {
		return nil, fmt.Errorf("decode reveals of ledger=%d: %w", source, err)
	}
	relay := result.Relay
	switch {
	case result.Error != nil:
		return nil, fmt.Errorf("read reveals of ledger=%d: %w", source, result.Error)
	case relay.GetSourceLedger() != source:
		return nil, fmt.Errorf("reveals are from ledger=%d, expected %d", relay.GetSourceLedger(), source)
	case relay.ToMs <= relay.FromMs || max(lossMS, relay.SourceLossMs) == swap.UnknownLossTimeMS:
		return nil, nil
	}
	w.sentUntilMS[source] = max(w.sentUntilMS[source], relay.ToMs)
	relay.DestinationLossMs = lossMS
	return encodeRelay(relay), nil
}

func encodeRelay(relay *pb.RelayCommand) []byte {
	return pb.Encode(&pb.LedgerRequest{Commands: []*pb.LedgerCommand{{Kind: &pb.LedgerCommand_Relay{Relay: relay}}}})
}

// HandleResponse takes the response to a relay from source, or nil if none
// arrived. Unless the relay was applied, the next query starts again at the
// committed watermark.
func (w *Watcher) HandleResponse(source uint32, response []byte) {
	if !isApplied(response) {
		w.sentUntilMS[source] = 0
	}
}

func isApplied(response []byte) bool {
	var decoded pb.LedgerResponse
	return decoded.UnmarshalVT(response) == nil && len(decoded.Results) == 1 && decoded.Results[0].Error == nil
}
