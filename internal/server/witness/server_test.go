package witness

import (
	"log/slog"
	"testing"
	"time"
)

func TestClockTakesOnlyTheFirstCorrectionAfterABootAtOnce(t *testing.T) {
	offset, isPending := -5*time.Hour, true
	server := NewServer(Config{
		DataDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler),
		GetClockOffset: func() time.Duration { return offset }, IsTimeSourcePending: func() bool { return isPending },
	})
	isPending = false
	for _, offset = range []time.Duration{0, 5 * time.Hour} {
		if clockError := server.UpdateClock() - time.Duration(time.Now().UnixNano()); clockError.Abs() > time.Minute {
			t.Errorf("offset=%s: the steady clock has an error of %s, expected none", offset, clockError)
		}
	}
}
