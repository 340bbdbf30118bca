package streams

import (
	"github.com/cervane/cervane/internal/settlement/wire"
	"github.com/cervane/cervane/proto/cervane/v1/field"
)

// cycleRenderer turns the records of a shard's event stream into public messages.
type cycleRenderer struct {
	outcome wire.Outcome
	fields  []byte
}

// renderRecord returns the encoded cycles of a StreamCyclesResponse, which are valid until the next call.
func (r *cycleRenderer) renderRecord(record []byte) ([]byte, error) {
	r.fields = r.fields[:0]
	reader := wire.NewOutcomeReader(record)
	for reader.ReadOutcome(&r.outcome) {
		r.fields = wire.AppendCycleField(r.fields, field.StreamCyclesResponseCycles, &r.outcome)
	}
	return r.fields, reader.GetError()
}
