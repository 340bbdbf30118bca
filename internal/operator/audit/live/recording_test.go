package live

import (
	"math"
	"strconv"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/operator/audit"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func createRecording(t *testing.T) *Recording {
	t.Helper()
	recording, err := NewRecording(t.TempDir(), 1)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = recording.Close() })
	return recording
}

func createPost(id string) *pb.Write {
	return &pb.Write{Kind: &pb.Write_Post{Post: &pb.PostObligationRequest{
		Debtor: "A", Id: id, Creditor: "B", Amount: 1,
	}}}
}

func TestAcknowledgementsAreReadInStepWithTheCursor(t *testing.T) {
	const writeCount, writesPerCursor = 50_000, 1000
	file := createRecording(t).ledgers[0]
	for number := range uint64(writeCount) {
		file.addWrite(number/writesPerCursor, createPost(strconv.FormatUint(number, 10)))
	}
	readCount := 0
	for cursor := range writeCount / writesPerCursor {
		err := file.readWrites(uint64(cursor), func(write *pb.Write) {
			if id := write.GetPost().GetId(); id != strconv.Itoa(readCount) {
				t.Fatalf("id=%q, expected %d", id, readCount)
			}
			readCount++
		})
		if expected := (cursor + 1) * writesPerCursor; err != nil || readCount != expected {
			t.Fatalf("cursor=%d: read_count=%d and error %v, expected %d", cursor, readCount, err, expected)
		}
	}
}

func TestRecordingReportsWhatTheHistoryLacks(t *testing.T) {
	published := [][]byte{[]byte("outcome")}
	testCases := []struct {
		name          string
		rereadCursor  uint64
		rereadCycles  [][]byte
		lostWrite     *pb.Write
		expectedError string
	}{
		{name: "same history", rereadCursor: 7, rereadCycles: published},
		{name: "changed outcome", rereadCursor: 7, rereadCycles: [][]byte{[]byte("other")}, expectedError: "cursor=7"},
		{name: "skipped batch", rereadCursor: 8, rereadCycles: published, expectedError: "cursor=7"},
		{name: "shorter history", rereadCursor: 6, rereadCycles: published, expectedError: "cursor=7"},
		{
			name: "write beyond the last cursor", rereadCursor: 7, rereadCycles: published,
			lostWrite: createPost("lost"), expectedError: `id="lost"`,
		},
	}
	for _, testCase := range testCases {
		recording, auditor := createRecording(t), audit.New(audit.Config{LedgerCount: 1})
		recording.shards = []*shardRecording{
			{receipts: []receipt{{cursor: 7, digest: hashCycles(published), receivedAtMS: 1234}}},
		}
		if testCase.lostWrite != nil {
			recording.AddAcknowledgement(1, math.MaxUint32, testCase.lostWrite)
		}
		receivedAtMS := recording.takeReceipt(auditor, 1, testCase.rereadCursor, testCase.rereadCycles)
		if err := recording.replayRemainder(auditor); err != nil {
			t.Fatal(err)
		}
		const supply = 1 << 62
		auditor.ObserveFinalState(
			&pb.LedgerStatus{Ledger: 1, BalanceTotal: supply}, []*pb.Account{{Participant: "$issuer", Balance: supply}})
		switch err := auditor.Finish(1).GetError(); {
		case testCase.expectedError == "" && (err != nil || receivedAtMS != 1234):
			t.Errorf("%s: received_at_ms=%d and error %v, expected 1234 and none", testCase.name, receivedAtMS, err)
		case testCase.expectedError != "" && (err == nil || !strings.Contains(err.Error(), testCase.expectedError)):
			t.Errorf("%s: error %v, expected one with %s", testCase.name, err, testCase.expectedError)
		}
	}
}
