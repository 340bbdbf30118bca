package relay

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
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

	hasWritten bool
}

// DeliverEvents implements Sink.
func (s *LineSink) DeliverEvents(ctx context.Context, events []*pb.FlatEvent) (int, error) {
	var lines bytes.Buffer
	file, isFile := s.Output.(*os.File)
	if isFile && !s.hasWritten && hasPartialLine(file) {
		lines.WriteByte('\n')
	}
	s.hasWritten = true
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
	writtenCount, err := s.Output.Write(lines.Bytes())
	if isFile && err != nil {
		err = errors.Join(err, removePartialLine(file, lines.Bytes()[:writtenCount]))
	} else if isFile && s.ConfirmsLines {
		err = confirmLines(ctx, file)
	}
	if err != nil {
		return 0, fmt.Errorf("%w: %w", errPermanent, err)
	}
	return len(events), nil
}

// hasPartialLine reports whether output is a regular file that can be read and ends inside a line, as after a crash.
func hasPartialLine(output *os.File) bool {
	info, err := output.Stat()
	if err != nil || !info.Mode().IsRegular() || info.Size() == 0 {
		return false
	}
	// A shell opens output only for writing. On Linux, this path opens its file anew.
	reader, err := os.Open(fmt.Sprint("/dev/fd/", output.Fd()))
	if err != nil {
		return false
	}
	defer reader.Close()
	var last [1]byte
	_, err = reader.ReadAt(last[:], info.Size()-1)
	return err == nil && last[0] != '\n'
}

// removePartialLine truncates a regular file that ends with written, the result of a failed write, to its complete lines.
func removePartialLine(output *os.File, written []byte) error {
	partialSize := int64(len(written) - bytes.LastIndexByte(written, '\n') - 1)
	info, err := output.Stat()
	if err != nil || partialSize == 0 || !info.Mode().IsRegular() {
		return err
	}
	// With another offset, the end of the file is another writer's.
	offset, err := output.Seek(0, io.SeekCurrent)
	if err != nil || offset != info.Size() {
		return err
	}
	// The next process may inherit the offset.
	if offset, err = output.Seek(-partialSize, io.SeekCurrent); err != nil {
		return err
	}
	return output.Truncate(offset)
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
func (*LineSink) Close() {}
