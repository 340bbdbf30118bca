package dayfile

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/cervane/cervane/internal/settlement/swap"
)

const obligationHeader = "id,debtor,creditor,ledger,amount,at_ms\n"

func writeFile(t testing.TB, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "input.csv")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func newStandardReader(options ReadOptions) *Reader { return NewStandardFormat().NewReader(options) }

func requireErrorContaining(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error = %v, expected it to contain %q", err, expected)
	}
}

func TestLoadObligationsAcceptsFilesAsSaved(t *testing.T) {
	const clean = obligationHeader + "1,Zoë,B,2,1234.50,0\n2,B,Zoë,14,0.07,15\n"
	encoder := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder()
	utf16Content, err := encoder.String(strings.ReplaceAll(clean, ",", "\t"))
	if err != nil {
		t.Fatal(err)
	}
	expected := []Obligation{
		{ID: "1", Debtor: "Zoë", Creditor: "B", Ledger: 2, Amount: 123450},
		{ID: "2", Debtor: "B", Creditor: "Zoë", Ledger: 14, Amount: 7, AtMS: 15},
	}
	for name, content := range map[string]string{
		"clean":                 clean,
		"BOM and CRLF":          "\ufeff" + strings.ReplaceAll(clean, "\n", "\r\n"),
		"UTF-16 with tabs":      utf16Content,
		"semicolons":            "sep=;\nid;debtor;creditor;ledger;amount;at_ms\n1;Zoë;B;2;1.234,50;0\n2;B;Zoë;14;0,07;15",
		"title and empty rows":  "Monday's \"book\",,\n\n" + obligationHeader + ",,,,,\n1,Zoë,B,2,\"1,234.5\"\n\n2,B,Zoë,14,.07,15,,\n",
		"header case and order": "At MS, Amount ,Note,LEDGER,Creditor,Debtor,ID\n15,0.07,x,14.0,Zoë,B,2\n, 1234.50 ,, 2, \"B\",Zoë ,1\n",
		"concatenated twice":    clean + clean,
	} {
		t.Run(name, func(t *testing.T) {
			book, err := loadIgnoringUnknownColumns(t, NewStandardFormat(), ReadOptions{}, content)
			if err != nil {
				t.Fatal(err)
			}
			for index := range book.Obligations {
				book.Obligations[index].Row = 0
			}
			if !slices.Equal(book.Obligations, expected) {
				t.Errorf("obligations = %+v, expected %+v", book.Obligations, expected)
			}
		})
	}
}

func TestLoadObligationsNamesTheInvalidCell(t *testing.T) {
	for rowText, expected := range map[string]string{
		"2,A,B,1,0,0":                    `row 3, column amount, value "0": expected a number from 0.01`,
		"2,A,B,1,-5,0":                   `row 3, column amount, value "-5"`,
		"2,A,B,1,99999999999999999999,0": "does not fit in 64 bits",
		"2,A,B,1,0.001,0":                "too many decimal places",
		`2,A,B,1,1.234,0`:                `value "1.234": the separator is ambiguous`,
		"2,A,B,1,1,234.50,0":             "row 3: has 7 cells",
		"2,A,B,15,5,0":                   `column ledger, value "15": expected a whole number from 1 to 14`,
		"2,A,A,1,5,0":                    `column creditor, value "A": a participant cannot owe`,
		"2,$issuer,B,1,5,0":              "reserved for the issuer",
		"2,Zo\xeb,B,1,5,0":               "save the file as UTF-8",
		",A,B,1,5,0":                     `column id, value "": a value is required`,
		"2,A,B,1,5,1767225600000":        `column at_ms, value "1767225600000"`,
		"1,A,B,1,6,0":                    `row 3, column id, value "1": debtor "A" uses this ID on ledger 1 in row 2`,
		`2,"A,B,1,5,0`:                   "row 3: extraneous or missing",
	} {
		_, err := newStandardReader(ReadOptions{}).LoadObligations(writeFile(t,
			obligationHeader+"1,A,B,1,5,0\n"+rowText+"\n"))
		requireErrorContaining(t, err, expected)
		requireErrorContaining(t, err, "input.csv")
	}
}

func TestLoadObligationsRefusesInvalidHeaders(t *testing.T) {
	for content, expected := range map[string]string{
		"":                             "no header row has the column id, debtor",
		"id;debtor;creditor;amount\n":  "no header row has the column ledger;",
		"Amount," + obligationHeader:   "column amount twice",
		"id,debtor\r1,A\r2,B\r3,C\r\n": "bare carriage return",
	} {
		_, err := newStandardReader(ReadOptions{}).LoadObligations(writeFile(t, content))
		requireErrorContaining(t, err, expected)
	}
}

func TestLoadObligationsContinuesAfterAnInvalidRow(t *testing.T) {
	var invalidRows []int
	reader := newStandardReader(ReadOptions{OnRowError: func(err *RowError) {
		invalidRows = append(invalidRows, err.Row)
	}})
	book, err := reader.LoadObligations(writeFile(t, obligationHeader+"1,A,B,1,x\n2,A,B,1,5\n2,A,B,1,6\n"))
	if err != nil || len(book.Obligations) != 1 || book.Obligations[0].Row != 3 ||
		!slices.Equal(invalidRows, []int{2, 4}) {
		t.Errorf("book = %+v, %v with invalid rows %v; expected row 3, and invalid rows [2 4]", book, err, invalidRows)
	}
}

func TestLoadAccounts(t *testing.T) {
	const header = "participant,ledger,balance\n"
	format := Format{DecimalPlaces: []int{2, 0}}
	accounts, err := format.NewReader(ReadOptions{}).LoadAccounts(writeFile(t, header+"A,1,0\nA,2,7\n"))
	if expected := []Account{{"A", 1, 0}, {"A", 2, 7}}; err != nil || !slices.Equal(accounts, expected) {
		t.Errorf("LoadAccounts = %v, %v; expected %v", accounts, err, expected)
	}
	for rows, expected := range map[string]string{
		"A,1,1\nA,1,2\n":                   "row 2 already lists this account",
		"A,1,1\nB,1,2\nTotal,2,3\n":        "row 4: is a totals row",
		"A,1,-1\n":                         `column balance, value "-1"`,
		"A,2,4611686018427387904\nB,2,1\n": "exceed its supply",
	} {
		_, err := format.NewReader(ReadOptions{}).LoadAccounts(writeFile(t, header+rows))
		requireErrorContaining(t, err, expected)
	}
}

func TestFundGrossDebtsSumsByDebtorAndLedger(t *testing.T) {
	accounts, err := FundGrossDebts([]Obligation{
		{Debtor: "A", Ledger: 1, Amount: 5}, {Debtor: "A", Ledger: 2, Amount: 7}, {Debtor: "A", Ledger: 1, Amount: 1},
	})
	if expected := []Account{{"A", 1, 6}, {"A", 2, 7}}; err != nil || !slices.Equal(accounts, expected) {
		t.Errorf("FundGrossDebts = %v, %v; expected %v", accounts, err, expected)
	}
	_, err = FundGrossDebts([]Obligation{
		{Debtor: "A", Ledger: 1, Amount: swap.Supply}, {Debtor: "B", Ledger: 1, Amount: 1, Row: 3},
	})
	requireErrorContaining(t, err, "row 3, column amount")
}

func TestLoadChanges(t *testing.T) {
	const header = "at_ms,action,id,participant,counterparty,ledger,amount\n"
	changes, err := newStandardReader(ReadOptions{}).LoadChanges(writeFile(t,
		header+"9,Vanish,,A\n5,amend,x,A,,3,2.5\n5,cancel,x,A,,3,\n7,transfer,,A,B,1,1\n"))
	expected := []Event{
		{AtMS: 5, Action: ActionAmend, ID: "x", Participant: "A", Ledger: 3, Amount: 250},
		{AtMS: 5, Action: ActionCancel, ID: "x", Participant: "A", Ledger: 3},
		{AtMS: 7, Action: ActionTransfer, Participant: "A", Counterparty: "B", Ledger: 1, Amount: 100},
		{AtMS: 9, Action: ActionVanish, Participant: "A"},
	}
	if err != nil || !slices.Equal(changes, expected) {
		t.Errorf("LoadChanges = %+v, %v; expected %+v", changes, err, expected)
	}
	_, err = newStandardReader(ReadOptions{}).LoadChanges(writeFile(t, header+"0,post,x,A,B,1,1\n"))
	requireErrorContaining(t, err, `row 2, column action, value "post"`)
}

func TestWriterEscapesSpreadsheetFormulas(t *testing.T) {
	var output bytes.Buffer
	writer := NewWriter(&output, "a", "b")
	writer.AddText("=SUM(A1)").AddText(`x,"y"`).EndRow()
	writer.AddText("-12").AddAmount(-5, 2).EndRow()
	writer.AddText("-1+cmd").AddOptionalInteger(0).EndRow()
	expected := "a,b\n'=SUM(A1),\"x,\"\"y\"\"\"\n-12,-0.05\n'-1+cmd,\n"
	if err := writer.Flush(); err != nil || output.String() != expected {
		t.Errorf("output = %q, %v; expected %q", output.String(), err, expected)
	}
}

// FuzzScanRows checks that every row that is accepted is valid for a ledger.
func FuzzScanRows(f *testing.F) {
	f.Add(obligationHeader + "1,A,B,1,5.00,0\n")
	f.Add("title\nID;Debtor;Creditor;Ledger;Amount\n\"1\";A;B;14;1.234,5\n")
	f.Add("at_ms,action,id,participant,counterparty,ledger,amount\n5,amend,x,A,,3,2.5\n")
	f.Add("id,debtor,creditor,amount,ledger,currency,value_date,\n1,A,B,\"1,250\",1,USD,1/2/2020,,\n")
	f.Fuzz(func(t *testing.T, content string) {
		options := ReadOptions{OnRowError: func(*RowError) {}, IgnoredHeaders: []string{"note"}, DefaultValueDate: DueNow}
		reader, path := newStandardReader(options), writeFile(t, content)
		obligations, _ := loadRows(reader, path, reader.getObligationSchema(), parseObligation)
		for _, obligation := range obligations {
			if swap.ValidateDebt(obligation.Debtor, obligation.Creditor, obligation.Amount) != nil ||
				swap.ValidateLedger(obligation.Ledger, 14) != nil || obligation.AtMS < 0 {
				t.Errorf("accepted the invalid obligation %+v", obligation)
			}
		}
		changes, _ := reader.LoadChanges(path)
		for _, change := range changes {
			if swap.ValidateParticipant("participant", change.Participant) != nil || change.Amount < 0 ||
				change.Ledger > 14 {
				t.Errorf("accepted the invalid change %+v", change)
			}
		}
	})
}

func BenchmarkLoadObligations(b *testing.B) {
	const rowCount = 1_000_000
	content := []byte(obligationHeader)
	for row := range rowCount {
		content = fmt.Appendf(content, "o%d,p%d,q%d,%d,%d.25,%d\n",
			row, row*7919%40_000, row*104_729%40_000, 1+row%14, 1+row%9000, row/8)
	}
	path := writeFile(b, string(content))
	for b.Loop() {
		if _, err := newStandardReader(ReadOptions{}).LoadObligations(path); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/rowCount, "ns/row")
}
