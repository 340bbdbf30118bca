package relay

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// LineSink writes each event as a line of JSON.
type LineSink struct{ Output io.Writer }

// DeliverEvents implements Sink.
func (s LineSink) DeliverEvents(_ context.Context, events []*pb.FlatEvent) (int, error) {
	var lines bytes.Buffer
	for _, event := range events {
		encoded, err := encodeEvent(event)
		if err == nil {
			// protojson varies its spaces.
			err = json.Compact(&lines, encoded)
		}
		if err != nil {
			return 0, fmt.Errorf("%w: %w", errPermanent, err)
		}
		lines.WriteByte('\n')
	}
	if _, err := lines.WriteTo(s.Output); err != nil {
		return 0, fmt.Errorf("%w: %w", errPermanent, err)
	}
	return len(events), nil
}

// Close implements Sink.
func (LineSink) Close() {}
