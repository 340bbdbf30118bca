package machine

import "errors"

// ErrCursorExpired reports a read of records that are past the retention period.
var ErrCursorExpired = errors.New("cursor is older than the retained history")
