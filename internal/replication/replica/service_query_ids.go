package replica

import "github.com/cervane/cervane/internal/replication/machine"

func (r *boundedReader) GetID(key machine.IDKey) (record machine.IDRecord, isFound bool, err error) {
	if err := r.ctx.Err(); err != nil {
		return record, false, err
	}
	return r.history.GetID(key)
}

func (r *boundedReader) GetRecord(stream machine.Stream, cursor uint64) ([]byte, error) {
	if err := r.ctx.Err(); err != nil {
		return nil, err
	}
	return r.history.GetRecord(stream, cursor)
}

// ScreenIDs implements machine.IDScreener.
func (r *boundedReader) ScreenIDs(keys []machine.IDKey, mayBeUsed []bool) {
	machine.ScreenIDs(r.history, keys, mayBeUsed)
}
