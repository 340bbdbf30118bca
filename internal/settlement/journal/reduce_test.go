package journal_test

import (
	"testing"

	"github.com/cervane/cervane/internal/settlement/journal"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestReducedBatchKeepsWhatAFinderReads(t *testing.T) {
	var encoder journal.Encoder
	encoder.BeginBatch(journal.Header{TimeMS: 1000, OpenObligationCount: 2})
	post := journal.ObligationChange{
		Debtor: 3, Creditor: 300, Action: pb.ObligationAction_OBLIGATION_ACTION_POSTED, NettableChange: 70,
		Obligation: journal.Obligation{ID: "invoice-1", Amount: 70, PostedAmount: 70},
	}
	encoder.AddObligation(&post)
	post.Obligation.DueAtMS, post.NettableChange = 2000, 0
	encoder.AddObligation(&post)
	post.Action, post.NettableChange = pb.ObligationAction_OBLIGATION_ACTION_UNSPECIFIED, 70
	encoder.AddObligation(&post)
	post.Obligation.IsHeldByDebtor, post.NettableChange = true, 0
	encoder.AddObligation(&post)
	leg := journal.Leg{Payer: 3, Payee: 300, State: pb.LegLocked, NettableChange: -20, SetOff: true}
	leg.Terms.SubmissionID, leg.Terms.Amount, leg.Terms.HopCount = "finder/a/41", 50, 2
	encoder.AddLeg(&leg)
	leg.State, leg.PreviousState, leg.NettableChange, leg.IsCredited = pb.LegClaimed, pb.LegLocked, 0, true
	encoder.AddLeg(&leg)
	batch := encoder.GetBatch()

	var full, reduced journal.Reader
	full.Reset(batch)
	reduced.Reset(journal.ReduceBatch(batch))
	expectedKinds := []journal.Kind{
		journal.KindPost, journal.KindPost, journal.KindObligation, journal.KindLegChange, journal.KindLegChange,
	}
	for index, expectedKind := range expectedKinds {
		if index == 1 {
			// The post of a debt that is not due is omitted.
			full.ReadRecord()
		}
		if !full.ReadRecord() || !reduced.ReadRecord() || reduced.Kind != expectedKind ||
			reduced.Header != full.Header ||
			reduced.Payer != 3 || reduced.Payee != 300 {
			t.Fatalf("record %d is %+v, expected kind=%d from 3 to 300", index, reduced, expectedKind)
		}
		if reduced.Kind == journal.KindPost {
			if change, isRelease := reduced.DecodePost(); change != 70 || isRelease != (index == 1) {
				t.Errorf("record %d has change=%d and is_release=%t, expected 70 and %t", index, change, isRelease, index == 1)
			}
		}
		if reduced.Kind != journal.KindLegChange {
			continue
		}
		if actual, expected := reduced.DecodeLegChange(), full.DecodeLegChange(); actual != expected {
			t.Errorf("record %d has %+v, expected %+v", index, actual, expected)
		}
	}
	for length := 1; length < len(batch); length++ {
		expectedCount := countRecords(batch[:length])
		if expectedCount >= 2 {
			// The second record is the omitted one.
			expectedCount--
		}
		if countRecords(journal.ReduceBatch(batch[:length])) != expectedCount {
			t.Errorf("a batch truncated to length=%d reads differently once reduced", length)
		}
	}
}

// countRecords returns -1 for a malformed batch.
func countRecords(batch []byte) (count int) {
	var reader journal.Reader
	for reader.Reset(batch); reader.ReadRecord(); {
		count++
	}
	if reader.GetError() != nil {
		return -1
	}
	return count
}
