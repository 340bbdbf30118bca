package memberload

import (
	"testing"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestVerdictFindsEveryDifferenceFromTheLedger(t *testing.T) {
	t.Parallel()
	newBatch := func(cursor uint64, ids ...string) *pb.LedgerEventBatch {
		batch := &pb.LedgerEventBatch{Ledger: 1, Cursor: cursor}
		for _, id := range ids {
			change := &pb.ObligationEvent{Obligation: &pb.Obligation{Debtor: "alice", Creditor: "bob", Id: id}}
			batch.Events = append(batch.Events, &pb.LedgerEvent{Kind: &pb.LedgerEvent_Obligation{Obligation: change}})
		}
		return batch
	}
	ledgerBatches := []*pb.LedgerEventBatch{newBatch(1, "before"), newBatch(2, "a", "b"), newBatch(3, "c"), newBatch(5, "after")}
	for name, testCase := range map[string]struct {
		received           []*pb.LedgerEventBatch
		expectedWrongCount int64
	}{
		"equal":     {received: ledgerBatches[1:3]},
		"gap":       {received: ledgerBatches[1:2], expectedWrongCount: 1},
		"duplicate": {received: []*pb.LedgerEventBatch{ledgerBatches[1], ledgerBatches[2], ledgerBatches[2]}, expectedWrongCount: 1},
		"order":     {received: []*pb.LedgerEventBatch{newBatch(2, "b", "a"), ledgerBatches[2]}, expectedWrongCount: 1},
	} {
		bob := &member{records: make([]streamRecord, 1)}
		bob.records[0].addBatch(newBatch(1))
		for _, batch := range testCase.received {
			bob.records[0].addBatch(batch)
		}
		bob.records[0].addBatch(newBatch(4))
		for _, batch := range ledgerBatches {
			(&worker{members: map[string]*member{"bob": bob}}).expectBatch(batch)
		}
		var result Result
		if bob.addVerdict(&result); result.WrongStreamCount != testCase.expectedWrongCount {
			t.Errorf("%s: wrong_stream_count=%d, expected %d", name, result.WrongStreamCount, testCase.expectedWrongCount)
		}
	}
}
