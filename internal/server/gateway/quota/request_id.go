package quota

import pb "github.com/cervane/cervane/proto/cervane/v1"

// ChargeRequestID charges the new ID of a write that is in no batch.
func (t *Table) ChargeRequestID(used *Usage) *pb.Error {
	return t.chargeIDs(used, idCounts{IDClassRequest: 1})
}
