package relay

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// The delay between two checks of a pipe doubles between these.
const minPipeDelay, maxPipeDelay = 100 * time.Microsecond, 20 * time.Millisecond

// LineSink writes each event as a line of JSON.
type LineSink struct {
	Output io.Writer
	// ConfirmsLines counts a line as delivered only once a regular file is synced, or a pipe's reader has read it.
	ConfirmsLines bool
}

// DeliverEvents implements Sink.
func (s LineSink) DeliverEvents(ctx context.Context, events []*pb.FlatEvent) (int, error) {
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
	_, err := lines.WriteTo(s.Output)
	if file, isFile := s.Output.(*os.File); err == nil && isFile && s.ConfirmsLines {
		err = confirmLines(ctx, file)
	}
	if err != nil {
		return 0, fmt.Errorf("%w: %w", errPermanent, err)
	}
	return len(events), nil
}

func confirmLines(ctx context.Context, output *os.File) error {
	info, err := output.Stat()
	if err != nil {
		return err
	}
	if info.Mode().IsRegular() {
		return output.Sync()
	}
	for delay := minPipeDelay; info.Mode()&os.ModeNamedPipe != 0; delay = min(2*delay, maxPipeDelay) {
		if count, err := countUnreadBytes(output); count == 0 || err != nil {
			return err
		}
		if err := wait.SleepFor(ctx, delay); err != nil {
			return err
		}
	}
	return nil
}

// Close implements Sink.
func (LineSink) Close() {}
