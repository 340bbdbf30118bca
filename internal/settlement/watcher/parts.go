package watcher

import (
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// maxPartReveals of at most 46 bytes each stay below a replica's limit of 8 MiB for a command.
	maxPartReveals = 110_000
	// minRevealBytes is the size of a reveal that has the time of its predecessor.
	minRevealBytes = 37
)

// ApplyLeadingParts splits a result of BuildRelay that is too large for one command. It passes each part but the last
// to execute, which returns the ledger's response, or nil if none arrived. It returns the last part, or nil if a part
// was not applied. Only the last part advances the watermark, so it must not be sent earlier (S5).
func ApplyLeadingParts(request []byte, execute func(part []byte) (response []byte)) (lastPart []byte, err error) {
	if len(request) <= maxPartReveals*minRevealBytes {
		return request, nil
	}
	relay, reveals, err := decodeRelay(request)
	if err != nil {
		return nil, err
	}
	for ; len(reveals) > maxPartReveals; reveals = reveals[maxPartReveals:] {
		part := &pb.RelayCommand{
			SourceLedger: relay.SourceLedger, FromMs: relay.FromMs, ToMs: relay.FromMs,
			Reveals: wire.EncodeReveals(reveals[:maxPartReveals]...),
		}
		if !isApplied(execute(encodeRelay(part))) {
			return nil, nil
		}
	}
	relay.Reveals = wire.EncodeReveals(reveals...)
	return encodeRelay(relay), nil
}
