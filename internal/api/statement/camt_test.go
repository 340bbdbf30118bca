package statement

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/settlement/archive"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// earlierIndex is of a day that was sealed before the upgrade from release 0.5.0 had been finished.
var earlierIndex = &archive.Index{ArchiveIndex: &pb.ArchiveIndex{Ledger: 1, CutOffAtMs: 5, HasExactTotals: true}, SHA256: [32]byte{1}}

func TestCamtNeverRoundsAnAmount(t *testing.T) {
	testCases := []struct {
		minorUnits    int64
		decimalPlaces uint32
		expected      string
	}{
		{minorUnits: -1250, decimalPlaces: 2, expected: ">12.50</Amt><CdtDbtInd>DBIT<"},
		{minorUnits: 1_000_010_000, decimalPlaces: 9, expected: ">1.00001</Amt><CdtDbtInd>CRDT<"},
		{minorUnits: 1_000_001_000, decimalPlaces: 9, expected: "amount=1.000001000 on ledger=3"},
		{minorUnits: 1e18, decimalPlaces: 2, expected: ">10000000000000000</Amt>"},
		{minorUnits: 1e18 + 1, decimalPlaces: 2, expected: "exceeds the 18 digits"},
	}
	for _, testCase := range testCases {
		text, err := camtRenderer{}.AppendPart(nil, &pb.AccountStatement{
			Ledger: 3, Currency: "USD", DecimalPlaces: testCase.decimalPlaces, ClosingBalance: testCase.minorUnits,
		}, earlierIndex)
		if err != nil {
			text = []byte(err.Message)
		}
		if !strings.Contains(string(text), testCase.expected) {
			t.Errorf("minor_units=%d gives %q, expected %q", testCase.minorUnits, text, testCase.expected)
		}
	}
}

func TestCamtReferenceNamesOneEntry(t *testing.T) {
	t.Parallel()
	pattern := regexp.MustCompile(`<(?:AcctSvcrRef|Stmt><Id)>([^<]{1,35})<`)
	// listReferences returns the statement's ID, then the reference of each entry.
	listReferences := func(participant, date string, cutOffAtMS int64, entries ...*pb.StatementEntry) (references []string) {
		text, _ := camtRenderer{}.AppendPart(nil, &pb.AccountStatement{
			Ledger: 64, Currency: "USD", Participant: participant, Date: date, CutOffAtMs: cutOffAtMS, Entries: entries,
		}, earlierIndex)
		for _, match := range pattern.FindAllStringSubmatch(string(text), -1) {
			references = append(references, match[1])
		}
		return references
	}
	deposit := &pb.StatementEntry{TimeMs: 1, RequestId: "funding", Amount: 5, BalanceChange: 5, Balance: 5}
	undone := &pb.StatementEntry{TimeMs: 2, CycleId: "c", ObligationId: "a", Amount: 1, BalanceChange: 1, Balance: 6}
	later := &pb.StatementEntry{TimeMs: 3, RequestId: "rent", Amount: 2, BalanceChange: -2, Balance: 3}
	first := listReferences("alice", "2027-01-09", 10, deposit, undone)
	restored := listReferences("alice", "2027-01-09", 20, deposit, later)
	other := listReferences("carol", "2027-01-09", 10, deposit, undone)
	all := slices.Concat(first, restored, other)
	if slices.Sort(all); len(all) != 9 || len(slices.Compact(all)) != 8 || first[1] != restored[1] {
		t.Fatalf("references=%q, %q and %q, expected that only the first deposit's repeats", first, restored, other)
	}
	if expected := "427cf5c8ac3ec0a3415dd2e7098d6f29"; first[1] != expected {
		t.Errorf("reference=%q, expected %q as in every earlier download", first[1], expected)
	}
	if moved := listReferences("alice", "2027-01-10", 30, undone, deposit); moved[2] != first[1] {
		t.Errorf("reference=%q at another position and date, expected %q", moved[2], first[1])
	}
}

func TestCamtEntryOfMoveOrTradeHasItsReference(t *testing.T) {
	t.Parallel()
	for expected, entry := range map[string]*pb.StatementEntry{
		"<TxDtls><Amt .*<RmtInf><Ustrd>move</Ustrd></RmtInf>": {CycleId: "c", Reference: "move"},
		"<EndToEndId>fx-1</EndToEndId>.*<RmtInf><Ustrd>trade fx-1</Ustrd></RmtInf>": {
			CycleId: "c", Reference: "trade fx-1", TradeId: "fx-1",
		},
		"<EndToEndId>deposit</EndToEndId>.*</RltdPties></TxDtls>": {RequestId: "deposit"},
	} {
		text, _ := camtRenderer{}.AppendPart(nil, &pb.AccountStatement{Currency: "USD", Entries: []*pb.StatementEntry{entry}}, earlierIndex)
		if !regexp.MustCompile(expected).Match(text) {
			t.Errorf("entry={%v} gives %s, expected a match of %q", entry, text, expected)
		}
	}
}

// buildIndex returns the index of a day that has the same cut-off with any digest.
func buildIndex(ledger uint32, digest byte) *archive.Index {
	index := &pb.ArchiveIndex{Ledger: ledger, CutOffAtMs: 5, HasExactTotals: true, HasContentIds: true}
	return &archive.Index{ArchiveIndex: index, SHA256: [32]byte{digest}}
}

func TestCamtIDsFollowTheContentOfEachLedger(t *testing.T) {
	t.Parallel()
	first := &pb.AccountStatement{Participant: "alice", Date: "2027-01-04", CutOffAtMs: 1}
	headers, statements := map[string]bool{}, map[string]bool{}
	for _, digests := range [][]byte{{5, 6}, {5, 7}, {8, 6}, {5, 6}} {
		extent := Extent{LastDate: "2027-01-05", LastIndexes: []*archive.Index{buildIndex(1, digests[0]), buildIndex(2, digests[1])}}
		text, _ := camtRenderer{}.AppendPart(nil, first, extent.LastIndexes[0])
		headers[string(camtRenderer{}.AppendHeader(nil, first, extent))], statements[string(text)] = true, true
	}
	if len(headers) != 3 || len(statements) != 2 {
		t.Errorf("headers=%v and statements=%v, expected 3 versions of the file and 2 of the first ledger's statement", headers, statements)
	}
}

func TestCamtFileOfAnEarlierReleasesDayKeepsItsIDs(t *testing.T) {
	t.Parallel()
	first := &pb.AccountStatement{Participant: "alice", Date: "2027-01-04", Ledger: 1, CutOffAtMs: 1}
	header := camtRenderer{}.AppendHeader(nil, first, Extent{LastDate: "2027-01-05", LastIndexes: []*archive.Index{earlierIndex}})
	text, _ := camtRenderer{}.AppendPart(header, first, earlierIndex)
	for _, expected := range []string{"<MsgId>2027-01-05-d963d4f56d8d10ef128a3822</MsgId>", "<Stmt><Id>2027-01-04-1-ac751b05ef4c08fe4cd9</Id>"} {
		if !strings.Contains(string(text), expected) {
			t.Errorf("text=%q, expected %s as in release 0.5.0", text, expected)
		}
	}
}
