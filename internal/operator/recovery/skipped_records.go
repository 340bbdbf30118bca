package recovery

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// maxListedRecords bounds the length of the error of a copy.
const maxListedRecords = 10

var errRecordWrite = errors.New("store the copy")

// wrapWriteError marks an error of a copy's destination. It returns nil for nil.
func wrapWriteError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", errRecordWrite, err)
}

// skippedRecords collects the day records that a copy cannot read, so that it still copies the others.
type skippedRecords struct {
	mutex        sync.Mutex
	recordCount  int
	listedErrors []error
}

// skipUnreadable returns err if every other record would fail too, as after a timeout. Otherwise it records err.
func (s *skippedRecords) skipUnreadable(err error) error {
	switch code := status.Code(err); {
	case errors.Is(err, errRecordWrite), errors.Is(err, context.Canceled), errors.Is(err, context.DeadlineExceeded),
		code == codes.Canceled, code == codes.DeadlineExceeded, code == codes.Unavailable:
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.recordCount++; s.recordCount <= maxListedRecords {
		s.listedErrors = append(s.listedErrors, err)
	}
	return nil
}

// joinErrors returns the result of a copy that has ended with copyError.
func (s *skippedRecords) joinErrors(copyError error) error {
	if copyError != nil || s.recordCount == 0 {
		return errors.Join(copyError, errors.Join(s.listedErrors...))
	}
	return fmt.Errorf(`skipped record_count=%d that cannot be read, and continued with the others; `+
		`if another backup has them, run "cervane backup copy-days OTHER_BACKUP --key OTHER_KEY":`+"\n%w", s.recordCount, errors.Join(s.listedErrors...))
}
