package verify

import (
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/blackbox/record"
)

// checkRereadBatch requires that the history after the last restart is the one that was streamed during the run.
// Every other check uses the streamed history, so this extends them all over that restart.
func (v *verifier) checkRereadBatch(batch *pb.LedgerEventBatch) {
	if len(batch.Events) == 0 {
		return
	}
	ledger := v.getLedger(batch.Ledger)
	isEqual := ledger.rereadCount < len(ledger.digests) && ledger.digests[ledger.rereadCount] == getDigest(batch)
	ledger.rereadCount++
	const format = "ledger=%d cursor=%d differs from the batch that was streamed during the run"
	v.expectCondition(Streams, isEqual, format, batch.Ledger, batch.Cursor)
	v.expectCondition(WriteDurability, isEqual, format, batch.Ledger, batch.Cursor)
	v.expectCondition(SettledDurability, isEqual, format, batch.Ledger, batch.Cursor)
}

// checkParticipantBatch requires exactly the events that concern the participant since its preceding batch.
func (v *verifier) checkParticipantBatch(entry *record.Entry) {
	batch := entry.Response.(*pb.LedgerEventBatch)
	key := accountKey{batch.Ledger, entry.Caller}
	cursor, hasStarted := v.subscriberCursors[key]
	if !hasStarted {
		cursor = batch.Cursor // The stream starts at the tip.
	}
	account := v.getLedger(batch.Ledger).getAccount(entry.Caller)
	expectedCount := max(account.countVersions(batch.Cursor)-account.countVersions(cursor), 0)
	if expectedCount > 0 || len(batch.Events) > 0 {
		v.expectCondition(Streams, len(batch.Events) == expectedCount,
			"the stream of %+v has %d events from cursor=%d to cursor=%d, expected %d",
			key, len(batch.Events), cursor, batch.Cursor, expectedCount)
	}
	v.subscriberCursors[key] = max(cursor, batch.Cursor)
}
