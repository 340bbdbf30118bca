package dayfile

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/base/money"
	"github.com/cervane/cervane/internal/base/require"
)

// mixedFormat has ledgers with 2, 0 and 3 decimal places.
var mixedFormat = Format{DecimalPlaces: []int{2, 0, 3}, Currencies: []string{"USD", "JPY", "KWD"}}

var testNow = time.Date(2027, time.March, 10, 23, 0, 0, 0, time.UTC)

const (
	commaHeader     = "id,debtor,creditor,ledger,amount"
	semicolonHeader = "id;debtor;creditor;ledger;amount\n"
)

var amountColumnCases = []struct {
	name, content string
	mark          money.DecimalMark
	expected      []int64
}{
	{
		name:     "later decimal comma",
		content:  semicolonHeader + "1;a;b;3;3.000\n2;a;b;3;1.250,500\n",
		expected: []int64{3000_000, 1250_500},
	},
	{
		name:     "decimal point",
		content:  semicolonHeader + "1;a;b;3;3.000\n2;a;b;3;0.5\n",
		expected: []int64{3_000, 500},
	},
	{
		name:     "comma fraction",
		content:  semicolonHeader + "1;a;b;3;3,125\n2;a;b;3;0,5\n",
		expected: []int64{3_125, 500},
	},
	{
		name:     "grouped by points",
		content:  semicolonHeader + "1;a;b;1;125.000\n2;a;b;1;9,50\n",
		expected: []int64{125000_00, 9_50},
	},
	{name: "no decimal places", content: semicolonHeader + "1;a;b;2;125,000\n", expected: []int64{125000}},
	{
		name:     "fixed-point export",
		content:  commaHeader + "\n1,a,b,2,125.000\n2,a,b,2,4000.000\n",
		expected: []int64{125, 4000},
	},
	{name: "comma-separated", content: commaHeader + "\n1,a,b,1,\"125,000\"\n", expected: []int64{125000_00}},
	{name: "as written by Format", content: commaHeader + "\n1,a,b,3,3.000\n", expected: []int64{3_000}},
	{
		name:     "stated mark",
		content:  semicolonHeader + "1;a;b;3;3.000\n",
		mark:     money.MarkComma,
		expected: []int64{3000_000},
	},
	{
		name:     "trailing separators",
		content:  commaHeader + ",note\n1,a,b,1,5.50,paid,\n2,a,b,1,7,,\n",
		expected: []int64{5_50, 7_00},
	},
	{
		name:     "numeric neighbour",
		content:  commaHeader + ",tax\n1,a,b,1,5.00,250\n2,a,b,1,7000,3500\n",
		expected: []int64{5_00, 7000_00},
	},
	{
		name:     "neighbour that a stated mark separates",
		content:  commaHeader + ",terms\n1,a,b,1,100,30\n",
		mark:     money.MarkPoint,
		expected: []int64{100_00},
	},
	{name: "matching currency", content: commaHeader + ",Ccy\n1,a,b,2,100000,jpy\n", expected: []int64{100000}},
}

func TestLoadObligationsReadsAmountsByColumn(t *testing.T) {
	for _, testCase := range amountColumnCases {
		t.Run(testCase.name, func(t *testing.T) {
			book, err := loadIgnoringUnknownColumns(t, mixedFormat, ReadOptions{DecimalMark: testCase.mark}, testCase.content)
			if err != nil {
				t.Fatal(err)
			}
			var actual []int64
			for _, obligation := range book.Obligations {
				actual = append(actual, obligation.Amount)
			}
			if !slices.Equal(actual, testCase.expected) {
				t.Errorf("amounts = %v, expected %v", actual, testCase.expected)
			}
		})
	}
}

func TestLoadObligationsRefusesWhatItWouldMisread(t *testing.T) {
	for content, expected := range map[string]string{
		commaHeader + ",currency\n2,a,b,1,100000,JPY\n":               `row 2, column currency, value "JPY": ledger 1 is in USD`,
		commaHeader + ",Due date\n1,a,b,1,5,2027-04-10\n":             `row 2, column value_date, value "2027-04-10": the date is after today`,
		commaHeader + ",note\n1,a,b,1,1,250.50,\n":                    "row 2: has 7 cells, expected the header's 6",
		commaHeader + ",note\n1,a,b,1,12,50,\n":                       "row 2: has 7 cells",
		commaHeader + ",note\n1,a,b,1,1,250.50\n2,a,b,1,7\n":          `row 2, column amount, value "1": the number may continue`,
		"id,ledger,amount,debtor,creditor,note\n1,1,5,Acme, Inc,b,\n": "row 2: has 7 cells",
		semicolonHeader + "1;a;b;3;3.000\n":                           `value "3.000": the separator is ambiguous`,
		semicolonHeader + "1;a;b;1;125,000\n":                         `value "125,000": the separator is ambiguous`,
		semicolonHeader + "1;a;b;3;3.000\n2;a;b;3;0,5\n3;a;b;3;0.5\n": `value "3.000": the separator is ambiguous`,
		semicolonHeader + "1;a;b;1;1,234\n2;a;b;1;0,5\n":              `value "1,234": too many decimal places`,
		commaHeader + "\n1,a,b,1,5\nTotal,,,,5\n":                     "row 3: is a totals row",
		commaHeader + "\n1,a,b,1,5\n,,,,5\n":                          "row 3: is a totals row",
		commaHeader + "\n,Total SA,b,1,5\n":                           `row 2, column id, value "": a value is required`,
		commaHeader + "\n1,lIlI,b,1,5\n2,b,ⅡⅡ,1,5\n":                  `is a look-alike of "lIlI"`,
		commaHeader + "\n1,acme,b,1,5\n2,b,Acme,1,5\n":                `row 3, column creditor, value "Acme": "Acme" is a look-alike of "acme"`,
		commaHeader + "\n1\u200b,a,b,1,5\n":                           "invisible character",
		"PK\x03\x04\x14\x00[Content_Types].xml":                       "is a spreadsheet workbook",
		"\xd0\xcf\x11\xe0\xa1\xb1\x1a\xe1":                            "is a spreadsheet workbook",
	} {
		_, err := loadIgnoringUnknownColumns(t, mixedFormat, ReadOptions{Now: testNow}, content)
		requireErrorContaining(t, err, expected)
	}
}

func TestLoadObligationsMapsColumns(t *testing.T) {
	path := writeFile(t, "Payer,Payee,Debtor,Sum,Currency,Due date,,\na,b,x,700,JPY,2999-01-01,y,\na,b,x,700,JPY,,,\n")
	headerNames := map[string]string{"debtor": "payer", "creditor": "Payee", "amount": "Sum", "value_date": ""}
	reader := mixedFormat.NewReader(
		ReadOptions{HeaderNames: headerNames, IgnoredHeaders: []string{"Debtor", "#7"}, IsOffline: true})
	book, err := reader.LoadObligations(path)
	if err != nil {
		t.Fatal(err)
	}
	expected := []Obligation{
		{ID: "row-2", Debtor: "a", Creditor: "b", Ledger: 2, Amount: 700, Row: 2},
		{ID: "row-3", Debtor: "a", Creditor: "b", Ledger: 2, Amount: 700, Row: 3},
	}
	if !slices.Equal(book.Obligations, expected) {
		t.Errorf("obligations = %+v, expected %+v", book.Obligations, expected)
	}
	if expected := []string{"Debtor", "Due date", "#7"}; !slices.Equal(reader.UnusedColumns, expected) {
		t.Errorf("unused columns = %q, expected %q", reader.UnusedColumns, expected)
	}
}

func TestLoadObligationsRefusesConflictingOptions(t *testing.T) {
	path := writeFile(t, commaHeader+"\n1,a,b,1,5\n")
	for expected, options := range map[string]ReadOptions{
		"differs from --ledger 2":                  {Ledger: 2},
		"--ledger 4: expected 1 to 3":              {Ledger: 4},
		"--column payer: expected one of":          {HeaderNames: map[string]string{"payer": "debtor"}},
		"--column amount=: the column is required": {HeaderNames: map[string]string{"amount": ""}},
		`no header row has the column "Valuta"`:    {HeaderNames: map[string]string{"value_date": "Valuta"}},
		"mapped to both id and amount":             {HeaderNames: map[string]string{"amount": "id"}},
	} {
		_, err := mixedFormat.NewReader(options).LoadObligations(path)
		requireErrorContaining(t, err, expected)
	}
}

func TestReaderChecksAccountsAndChanges(t *testing.T) {
	reader := mixedFormat.NewReader(ReadOptions{IsMember: func(name string) bool { return name != "ACME" }})
	if _, err := reader.LoadObligations(writeFile(t, commaHeader+"\n1,acme,Acme,1,5\n")); err != nil {
		t.Fatalf("look-alikes that are both members: %v, expected no error", err)
	}
	_, err := reader.LoadAccounts(writeFile(t, "participant,ledger,balance\nACME,1,5\n"))
	requireErrorContaining(t, err, `"ACME" is a look-alike of "acme"`)
	_, err = reader.LoadAccounts(writeFile(t, "participant,ledger,balance,currency\nacme,1,5,JPY\n"))
	requireErrorContaining(t, err, "ledger 1 is in USD")
	_, err = reader.LoadChanges(
		writeFile(t, "at_ms,action,id,participant,ledger,amount,currency\n0,amend,1,acme,1,5,JPY\n"),
	)
	requireErrorContaining(t, err, "ledger 1 is in USD")
}

func TestOrdinaryFormsOfAFileGiveTheSameObligations(t *testing.T) {
	const header = commaHeader + ",reference\n"
	const plain = header + "1,a,b,1,1250.50,\"rent, May\"\n2,b,\"c, Inc\",1,0.50,parts\n"
	loadContent := func(content string) ([]Obligation, error) {
		book, err := loadIgnoringUnknownColumns(t, mixedFormat, ReadOptions{HasAttributes: true}, content)
		if err != nil {
			return nil, err
		}
		return book.Obligations, nil
	}
	expected, err := loadContent(plain)
	if err != nil || len(expected) != 2 {
		t.Fatalf("obligations=%+v error=%v, expected two obligations", expected, err)
	}
	for name, content := range map[string]string{
		"bare CR":  strings.ReplaceAll(plain, "\n", "\r"),
		"exponent": strings.NewReplacer("1250.50", "1.25050E+03", "0.50", "5.0e-1").Replace(plain),
		"space except before a quote": strings.ReplaceAll(header, ",", ", ") +
			"1, a, b, 1, 1250.50,\"rent, May\"\n2, b,\"c, Inc\", 1, 0.50, parts\n",
		"space except in a quoted amount": strings.ReplaceAll(header, ",", ", ") +
			"1, a, b, 1, \"1,250.50\", \"rent, May\"\n2, b, \"c, Inc\", 1, 0.50, parts\n",
	} {
		if actual, err := loadContent(content); !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: obligations=%+v error=%v, expected %+v", name, actual, err, expected)
		}
	}
}

func TestAmbiguousFormsOfAFileAreRefusedWithTheCause(t *testing.T) {
	for content, expectedError := range map[string]string{
		commaHeader + "\r1,a,b,1,5\r2,a,b,1,5\n":                                 "mix a bare carriage return with LF",
		commaHeader + ",reference\n1,a,b,1,1,25050E+03\n":                        "the number may continue",
		commaHeader + "\n1,a,b,1,1.2505E+03\n":                                   "scientific notation may have lost digits",
		commaHeader + "\n1,a,b,1,1.250505E+03\n":                                 "too many decimal places",
		"id,ledger,amount,debtor,creditor,note\n\"1\",1,5,Smith, John,\"b\"\n":   "the name may continue",
		"id, ledger, amount, debtor, creditor, note\n1, 1, 5,\"a\", Acme, Inc\n": "the name may continue",
	} {
		_, err := loadIgnoringUnknownColumns(t, mixedFormat, ReadOptions{HasAttributes: true}, content)
		requireErrorContaining(t, err, expectedError)
	}
}

func TestMarkdownIsNoMember(t *testing.T) {
	testCases := []struct{ name, content, expected string }{
		{"fence", "```csv\nparticipant\nacme\nzeta\n```\n", "[acme zeta]"},
		{"tildes", "~~~\r\nparticipant,cap\r\nacme,5\r\n~~~,\r\n\r\n", "[acme]"},
		{"table", "| participant | cap |\n|:---|---:|\n| acme | 5 |\n", "[acme]"},
		{"fence in a quoted cell", "participant,note\nacme,\"a\n```\nb\"\nzeta,\n", "[acme zeta]"},
		{"prose after the fence", "```\nparticipant\nacme\n```\nRegards\n", "row 4 is a Markdown code fence"},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "members.csv")
			require.NoError(t, os.WriteFile(path, []byte(testCase.content), 0o600))
			format := Format{DecimalPlaces: []int{2}, Currencies: []string{"USD"}}
			members, err := format.NewReader(ReadOptions{IgnoredHeaders: []string{"note"}}).LoadMembers(path)
			var names []string
			for _, member := range members {
				names = append(names, member.Participant)
			}
			if actual := fmt.Sprint(names, err); !strings.Contains(actual, testCase.expected) {
				t.Errorf("LoadMembers returned %s, expected %s", actual, testCase.expected)
			}
		})
	}
}
