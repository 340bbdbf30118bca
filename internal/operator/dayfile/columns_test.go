package dayfile

import (
	"errors"
	"fmt"
	"reflect"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
)

// loadIgnoringUnknownColumns loads content with the options that an UnresolvedColumnsError asks for.
func loadIgnoringUnknownColumns(t *testing.T, format Format, options ReadOptions, content string) (*Book, error) {
	t.Helper()
	path := writeFile(t, content)
	book, err := format.NewReader(options).LoadObligations(path)
	unresolved, isUnresolved := errors.AsType[*UnresolvedColumnsError](err)
	if !isUnresolved {
		return book, err
	}
	for _, column := range unresolved.Columns {
		options.IgnoredHeaders = append(options.IgnoredHeaders, column.Name)
	}
	if unresolved.NeedsValueDate {
		options.DefaultValueDate = DueNow
	}
	return format.NewReader(options).LoadObligations(path)
}

func TestUnknownColumnNeedsADecisionWhateverItHolds(t *testing.T) {
	for _, cell := range []string{
		"2027-09-15", "9/15", "270915", "Eylül 15, 2027", "15 de payares del 2027", "1821000000", "Net 30", "N30",
		"Net thirty", "Net 30, limit 5,500", "DAP Dock 120", "Flat 12 rent 2027", "10 boxes 28", "JPY",
	} {
		path := writeFile(t, fmt.Sprintf("%s,Terms\n1,a,b,1,5.00,\n2,a,b,1,6.00,%q\n", commaHeader, cell))
		options := ReadOptions{Now: testNow, HasAttributes: true}
		_, err := mixedFormat.NewReader(options).LoadObligations(path)
		requireErrorContaining(t, err, fmt.Sprintf(`"Terms", with the first value %q`, cell))
		options.IgnoredHeaders = []string{"terms"}
		_, err = mixedFormat.NewReader(options).LoadObligations(path)
		requireErrorContaining(t, err, "has ignored columns, and no value_date")
		options.DefaultValueDate = DueNow
		book, err := mixedFormat.NewReader(options).LoadObligations(path)
		if err != nil || book.Obligations[1].Attributes != nil {
			t.Errorf("cell=%q: book=%+v and error=%v, expected a debt without a value date", cell, book, err)
		}
	}
}

func TestUnresolvedColumnsAreListedByAUsableName(t *testing.T) {
	content := commaHeader + ",Memo,,Empty,memo,Währung,a\x1bb,due_date\n1,a,b,1,5.00,x,y,,z,USD,w,\n"
	_, err := mixedFormat.NewReader(ReadOptions{}).LoadObligations(writeFile(t, content))
	unresolved, _ := errors.AsType[*UnresolvedColumnsError](err)
	expected := []UnknownColumn{
		{Name: "#6", Sample: "x"}, {Name: "#7", Sample: "y"}, {Name: "#9", Sample: "z"},
		{Name: "Währung", Sample: "USD", IsCurrency: true}, {Name: "#11", Sample: "w"},
	}
	if unresolved == nil || !reflect.DeepEqual(unresolved.Columns, expected) || !unresolved.NeedsValueDate {
		t.Fatalf("error=%#v, expected the columns %v and the need of a value date", err, expected)
	}
	_, err = loadIgnoringUnknownColumns(t, mixedFormat, ReadOptions{}, content)
	require.NoError(t, err)
}

func TestPositionSelectsNoColumnThatHasAHeader(t *testing.T) {
	options := ReadOptions{IgnoredHeaders: []string{"#6"}, DefaultValueDate: DueNow}
	_, err := mixedFormat.NewReader(options).LoadObligations(writeFile(t, commaHeader+",Due\n1,a,b,1,5,2999-01-01\n"))
	requireErrorContaining(t, err, `"Due", with the first value`)
}

func TestRepeatedHeaderNameIsResolvedByPosition(t *testing.T) {
	path := writeFile(t, commaHeader+",Amount\n1,a,b,1,5.00,7.00\n")
	_, err := mixedFormat.NewReader(ReadOptions{}).LoadObligations(path)
	requireErrorContaining(t, err, "--ignore '#5' or --ignore '#6'")
	for position, expected := range map[string]int64{"#5": 7_00, "#6": 5_00} {
		options := ReadOptions{IgnoredHeaders: []string{position}, DefaultValueDate: DueNow}
		book, err := mixedFormat.NewReader(options).LoadObligations(path)
		if err != nil || book.Obligations[0].Amount != expected {
			t.Errorf("ignored=%s: book=%+v and error=%v, expected amount=%d", position, book, err, expected)
		}
	}
}

func TestEveryKindOfFileRefusesAnUnknownColumn(t *testing.T) {
	const expected = `"Limit", with the first value "x"`
	reader := mixedFormat.NewReader(ReadOptions{})
	_, err := reader.LoadMembers(writeFile(t, "participant,Limit\na,x\n"))
	requireErrorContaining(t, err, expected)
	_, err = reader.LoadAccounts(writeFile(t, "participant,ledger,balance,Limit\na,1,5,x\n"))
	requireErrorContaining(t, err, expected)
	_, err = reader.LoadChanges(writeFile(t, "at_ms,action,participant,Limit\n0,vanish,a,x\n"))
	requireErrorContaining(t, err, expected)
}

func TestLinesOfOneInvoiceNeedAPolicy(t *testing.T) {
	const header = "Invoice,debtor,creditor,ledger,amount\n"
	const equalLines, unequalLines = header + "7,a,b,1,750\n7,a,b,1,750\n", header + "7,a,b,1,700\n7,a,b,1,800\n"
	for _, testCase := range []struct {
		content        string
		policy         RepeatedIDPolicy
		expectedAmount int64
		expectedError  string
	}{
		{content: equalLines, expectedError: "with the same amount; pass --repeated-ids sum"},
		{content: equalLines, policy: RepeatedIDSkip, expectedAmount: 750_00},
		{content: equalLines, policy: RepeatedIDSum, expectedAmount: 1500_00},
		{content: unequalLines, policy: RepeatedIDSum, expectedAmount: 1500_00},
		{content: unequalLines, policy: RepeatedIDSkip, expectedError: "with another amount"},
		{content: header + "7,a,b,1,5\n7,a,c,1,5\n", policy: RepeatedIDSum, expectedError: "with another creditor"},
		{
			content: header + "7,a,b,1,10000000000000000\n7,a,b,1,1\n", policy: RepeatedIDSum,
			expectedError: "the sum exceeds",
		},
	} {
		options := ReadOptions{HeaderNames: map[string]string{"id": "Invoice"}, RepeatedIDs: testCase.policy}
		book, err := mixedFormat.NewReader(options).LoadObligations(writeFile(t, testCase.content))
		if testCase.expectedError != "" {
			requireErrorContaining(t, err, testCase.expectedError)
		} else if err != nil || len(book.Obligations) != 1 || book.Obligations[0].Amount != testCase.expectedAmount {
			t.Errorf("%+v: book=%+v and error=%v", testCase, book, err)
		}
	}
	_, err := loadIgnoringUnknownColumns(t, mixedFormat, ReadOptions{},
		commaHeader+",Department\n7,a,b,1,750,Schools\n7,a,b,1,750,Libraries\n")
	requireErrorContaining(t, err, "with the same amount")
}

func TestUnknownColumnOfDueDatesIsMarked(t *testing.T) {
	for columns, expected := range map[[2]string]bool{
		{"Due", "2999-01-31"}:                              true,
		{"value_date,due_date", ",2020-01-31"}:             true,
		{"Payment due", "55000"}:                           true,
		{"Booked", "2020-01-31"}:                           false,
		{"Net due date", "2020-01-31"}:                     true,
		{"Payable", "2020-01-31\n2,a,b,1,5.00,2999-01-31"}: true,
		{"Account", "47110"}:                               false,
	} {
		path := writeFile(t, fmt.Sprintf("%s,%s\n1,a,b,1,5.00,%s\n", commaHeader, columns[0], columns[1]))
		_, err := mixedFormat.NewReader(ReadOptions{Now: testNow}).LoadObligations(path)
		unresolved, isUnresolved := errors.AsType[*UnresolvedColumnsError](err)
		if !isUnresolved || unresolved.Columns[0].IsValueDate != expected {
			t.Errorf("columns=%q: error=%#v, expected is_value_date=%t", columns, err, expected)
		}
	}
}

func TestHeaderCellMayHaveALineBreak(t *testing.T) {
	const content = "id,\"Debtor\nname\",creditor,ledger,amount,\"Posting\r\ntext\"\n1,a,b,1,5.00,x\n"
	options := ReadOptions{
		HeaderNames: map[string]string{"debtor": "Debtor name"}, IgnoredHeaders: []string{"Posting text"},
		DefaultValueDate: DueNow,
	}
	book, err := mixedFormat.NewReader(options).LoadObligations(writeFile(t, content))
	if err != nil || len(book.Obligations) != 1 || book.Obligations[0].Amount != 5_00 {
		t.Fatalf("book=%+v and error=%v, expected one debt of 5.00", book, err)
	}
	_, err = mixedFormat.NewReader(options).LoadObligations(writeFile(t, content+"2,a,b,1,five,x\n"))
	requireErrorContaining(t, err, "row 5")
}
