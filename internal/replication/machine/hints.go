package machine

// AdmittedRequest is a request that a leader has admitted, and that waits for its commit.
type AdmittedRequest struct {
	Request
	// Cursor is that of its entry, unless the leader's term ends first.
	Cursor uint64
}

// Admissions lists what a leader has admitted from gateways and operators since the previous Admissions.
type Admissions struct {
	// Requests is in order of admission.
	Requests []AdmittedRequest
	// The entries up to UnlistedCursor may hold requests that no Admissions lists.
	UnlistedCursor uint64
}

// Hint predicts a part of the record that the entry at Cursor will add to StreamEvents.
type Hint struct {
	Cursor uint64
	Data   []byte
}

// Predictor derives hints for one subscriber, during one term of a leader.
type Predictor interface {
	// PredictRecords takes each Admissions in order. It runs between two entries, and changes no replicated state.
	PredictRecords(admissions Admissions, history HistoryReader) ([]Hint, error)
}
