package wire

import "testing"

func TestExpiredRecordHasNoOutcomeAndNoError(t *testing.T) {
	reader := NewOutcomeReader(nil)
	reader.SetOffset(100)
	if isRead := reader.ReadOutcome(&Outcome{}); isRead || reader.GetError() != nil {
		t.Errorf("is_read=%t with error=%v, expected no outcome and no error", isRead, reader.GetError())
	}
}
