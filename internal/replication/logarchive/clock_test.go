package logarchive

import (
	"fmt"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/replication/replica/core"
)

func TestOneWrongClockDoesNotMoveTheArchivesTime(t *testing.T) {
	t.Parallel()
	const epoch, day, delay = 1_800_000_000 * time.Second, 24 * time.Hour, 3 * time.Millisecond
	for name, testCase := range map[string]struct {
		ownError, expectedError time.Duration
		groupErrors             []time.Duration
	}{
		"right clocks":           {groupErrors: []time.Duration{-delay, -delay}},
		"archive ahead":          {ownError: day, groupErrors: []time.Duration{-delay, -delay}, expectedError: -delay},
		"archive ahead at start": {ownError: day, groupErrors: []time.Duration{-delay}, expectedError: -delay},
		"archive behind":         {ownError: -time.Hour, groupErrors: []time.Duration{-delay, -delay}, expectedError: -delay},
		"group ahead":            {groupErrors: []time.Duration{day, -delay}},
		"group ahead at start":   {groupErrors: []time.Duration{day}},
		"group behind":           {groupErrors: []time.Duration{-day, -delay}},
	} {
		clock, elapsed := NewClock(), time.Duration(0)
		clock.readClocks = func() core.Instant {
			return core.Instant{Monotonic: elapsed, Wall: epoch + elapsed + testCase.ownError}
		}
		if actual := clock.GetTime(); !actual.IsZero() {
			t.Errorf("%s: time=%s before any request, expected the zero time", name, actual)
		}
		for index, groupError := range testCase.groupErrors {
			clock.ObserveGroup(fmt.Sprint("ledger-", index), epoch+groupError)
		}
		elapsed = time.Second
		if actual := time.Duration(clock.GetTime().UnixNano()) - epoch - elapsed; actual != testCase.expectedError {
			t.Errorf("%s: error=%s, expected %s", name, actual, testCase.expectedError)
		}
	}
}
