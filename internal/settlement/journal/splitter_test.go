package journal

import (
	"bytes"
	"fmt"
	"reflect"
	"testing"

	"pgregory.net/rapid"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const splitAccountCount = 4

// drawBatch mixes every stored kind of record with changes of the values that records share.
func drawBatch(t *rapid.T) []byte {
	writer := NewWriter(1)
	encoder := &writer.encoder
	encoder.BeginBatch(Header{TimeMS: testTimeMS, BaseSequence: rapid.Uint64Max(1<<40).Draw(t, "base_sequence")})
	for range rapid.IntRange(0, 20).Draw(t, "record_count") {
		payer := rapid.Uint32Max(splitAccountCount-1).Draw(t, "payer")
		payee := rapid.Uint32Max(splitAccountCount-1).Draw(t, "payee")
		switch rapid.IntRange(0, 8).Draw(t, "kind") {
		case 0:
			encoder.SetActor(rapid.SampledFrom([]Actor{{}, {Subject: "a", TokenID: "1"}, {Subject: "b"}}).Draw(t, "actor"))
		case 1:
			encoder.SetTime(testTimeMS + int64(payer))
		case 2:
			writer.AddRequest(&pb.LedgerCommand{Kind: &pb.LedgerCommand_Transfer{Transfer: &pb.TransferCommand{Amount: 1}}})
		case 3:
			encoder.AddTransfer(&Transfer{Payer: payer, Payee: payee, Amount: 1})
		case 4:
			action := pb.ObligationAction(rapid.IntRange(0, 2).Draw(t, "action"))
			encoder.AddObligation(&ObligationChange{Debtor: payer, Creditor: payee, Action: action, Obligation: drawObligation(t, true)})
		case 5:
			encoder.AddAccountOpened(payer, "name")
			encoder.AddAccount(&Account{Number: payee, Balance: 1})
			encoder.AddPaused(true)
		default:
			leg := drawLeg(t)
			leg.Payer, leg.Payee = payer, payee
			encoder.AddLeg(leg)
		}
	}
	return bytes.Clone(encoder.GetBatch())
}

// renderRecords returns the event of each record of account, which is empty if it has none.
func renderRecords(t *rapid.T, batch []byte, account uint32) (events []string) {
	renderer := Renderer{Ledger: 1, Names: newTestNames(splitAccountCount)}
	var reader Reader
	for reader.Reset(batch); reader.ReadRecord(); {
		if reader.HasParty(account) {
			hasEvent, event := reader.HasEvent(), renderer.AppendEvent(nil, &reader)
			if hasEvent != (len(event) > 0) {
				t.Fatalf("record of kind=%d has has_event=%t and event=%x", reader.Kind, hasEvent, event)
			}
			events = append(events, string(event))
		}
	}
	if err := reader.GetError(); err != nil {
		t.Fatalf("read batch=%x: %v", batch, err)
	}
	return events
}

func TestExtractsHaveTheEventsOfTheirBatches(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		var splitter Splitter
		batches := rapid.SliceOfN(rapid.Custom(drawBatch), 0, 3).Draw(t, "batches")
		for index, batch := range batches {
			if err := splitter.AddBatch(uint64(index), batch); err != nil {
				t.Fatalf("AddBatch(cursor=%d): %v", index, err)
			}
		}
		var actual, expected []string
		for account := range uint32(splitAccountCount) {
			for index, batch := range batches {
				if events := renderRecords(t, batch, account); len(events) > 0 {
					expected = append(expected, fmt.Sprintf("%d %d %x", account, index, events))
				}
			}
		}
		_ = splitter.VisitExtracts(func(account uint32, cursor uint64, extract []byte) error {
			actual = append(actual, fmt.Sprintf("%d %d %x", account, cursor, renderRecords(t, extract, account)))
			return nil
		})
		if !reflect.DeepEqual(actual, expected) {
			t.Fatalf("extracts=%v, expected %v", actual, expected)
		}
	})
}
