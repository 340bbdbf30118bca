package dayfile

import (
	"errors"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/test/knownissue"
)

// damagedFiles have a source of two debts that sum to 300. Each is also a valid file with another meaning.
var damagedFiles = map[string]string{
	"truncated last cell":                commaHeader + "\nI-1,a,b,1,100\nI-2,a,b,1,20",
	"subtotal with the ID of an invoice": commaHeader + "\nI-1,a,b,1,100\nI-2,a,b,1,200\nS-1,a,b,1,300\n",
	"shift that leaves no trace": "id,debtor,creditor,ledger,text,vat,amount,note\n" +
		"I-1,a,b,1,Paper,16.00,100.00,\nI-2,a,b,1,Bolts,nuts,32.00,200.00\n",
}

func TestFaultThatLeavesAValidFileIsRefused(t *testing.T) {
	for name, content := range damagedFiles {
		t.Run(name, func(t *testing.T) {
			_, err := loadIgnoringUnknownColumns(t, mixedFormat, ReadOptions{IsImport: true}, content)
			requireErrorContaining(t, err, "pass --expect-total")
		})
	}
}

func TestOrdinaryFileNeedsNoControlTotal(t *testing.T) {
	for _, content := range []string{
		commaHeader + "\nI-1,a,b,1,100\nI-2,a,b,1,20.50",
		commaHeader + "\nI-1,a,b,1,100\nI-2,a,b,1,\"20\"",
		commaHeader + ",note\nI-1,a,b,1,100,rent",
		commaHeader + "\nI-1,a,b,1,100\nI-2,a,b,1,100\nI-3,a,c,1,200\n",
		"id,debtor,creditor,ledger,text,amount,vat\nI-1,a,b,1,Paper,100.00,16.00\nI-2,a,b,1,Bolts,200.00,32.00\n",
	} {
		_, err := loadIgnoringUnknownColumns(t, mixedFormat, ReadOptions{IsImport: true}, content)
		require.NoError(t, err)
	}
	_, err := loadIgnoringUnknownColumns(t, mixedFormat, ReadOptions{IsImport: true, ExpectedTotals: []string{"120"}}, damagedFiles["truncated last cell"])
	require.NoError(t, err)
}

func TestControlTotalDetectsAFaultThatLeavesAValidFile(t *testing.T) {
	for _, content := range damagedFiles {
		_, err := loadIgnoringUnknownColumns(t, mixedFormat, ReadOptions{ExpectedTotals: []string{"300"}}, content)
		requireErrorContaining(t, err, "differs from --expect-total 300")
	}
}

func TestControlTotalDoesNotCoverACutNameOrID(t *testing.T) {
	for _, content := range []string{
		"id,debtor,ledger,amount,creditor\nI-1,a,1,100,firm-1\nI-2,a,1,200,firm-1",
		commaHeader + ",urgent\nI-1,a,b,1,100,yes\nI-2,a,b,1,200,",
		"debtor,creditor,ledger,amount,id\na,b,1,100,I-100\na,b,1,200,I-20",
	} {
		_, err := loadIgnoringUnknownColumns(t, mixedFormat, ReadOptions{IsImport: true, ExpectedTotals: []string{"300"}}, content)
		requireErrorContaining(t, err, "may be cut off in this cell; add one if it is whole")
		if strings.Contains(err.Error(), "--expect-total") {
			t.Errorf("error=%q recommends a total, which does not cover the cell", err)
		}
	}
}

func TestControlTotalsCoverEveryCurrencyAndExcludeSkippedRows(t *testing.T) {
	const content = commaHeader + "\n1,a,b,1,1000.50\n2,a,b,2,700\n3,a,b,1,-5\n1,a,b,1,1000.50\n"
	for _, testCase := range []struct {
		totals        []string
		rowCount      int
		expectedError string
	}{
		{totals: []string{"usd=1,000.50", "JPY=700", "KWD=0"}, rowCount: 2},
		{rowCount: 4, expectedError: "row_count=2, without skipped_row_count=2, differs from --expect-rows 4"},
		{totals: []string{"USD=1000.50"}, rowCount: 2, expectedError: "lacks currency=JPY"},
		{totals: []string{"1700.50"}, rowCount: 2, expectedError: "expected CODE=AMOUNT"},
		{totals: []string{"USD=1000.51"}, rowCount: 2, expectedError: "total=1000.50 USD"},
		{totals: []string{"CHF=1"}, rowCount: 2, expectedError: `no ledger has currency="CHF"`},
	} {
		_, err := mixedFormat.NewReader(ReadOptions{
			ExpectedTotals: testCase.totals, ExpectedRowCount: &testCase.rowCount, SkippedCauses: []error{ErrCreditNote},
		}).LoadObligations(writeFile(t, content))
		if testCase.expectedError == "" {
			require.NoError(t, err)
		} else {
			requireErrorContaining(t, err, testCase.expectedError)
		}
	}
	_, err := mixedFormat.NewReader(ReadOptions{ExpectedRowCount: new(2)}).LoadMembers(writeFile(t, "participant\na\n"))
	requireErrorContaining(t, err, "differs from --expect-rows 2")
}

func TestControlTotalWithThreeDecimalsIsReadAsItIsPrinted(t *testing.T) {
	options := ReadOptions{ExpectedTotals: []string{"KWD=12.345"}}
	_, err := mixedFormat.NewReader(options).LoadObligations(writeFile(t, commaHeader+"\n1,a,b,3,12.345\n"))
	require.NoError(t, err)
}

func TestKnownIssueTotalOfSeveralCreditorsUnderAnOrdinaryIDIsRefused(t *testing.T) {
	requireKnownAcceptance(t, commaHeader+"\nI-1,a,b,1,100\nI-2,a,c,1,200\nS-1,a,c,1,300\n")
}

func TestKnownIssueRoundedIDBesideAnIntactOneIsRefused(t *testing.T) {
	requireKnownAcceptance(t, commaHeader+"\n2027011012345670000,a,b,1,5\n2027011112345678901,a,b,1,7\n")
}

// requireKnownAcceptance is an expected failure while an import accepts content.
func requireKnownAcceptance(t *testing.T, content string) {
	var err error
	if _, loadError := mixedFormat.NewReader(ReadOptions{IsImport: true}).LoadObligations(writeFile(t, content)); loadError == nil {
		err = errors.New("the file loads, expected a refusal")
	}
	knownissue.ExpectFailure(t, "expected a refusal", err)
}

func TestMemberFileWithoutALineEndingIsRefusedOnlyIfAmbiguous(t *testing.T) {
	for content, isAmbiguous := range map[string]bool{
		"participant\ncarol-tr":                   true,
		"participant,mandate,ledger\nbob,yes,":    true,
		"participant,ledger,cap\nbob,1,0":         true,
		"participant,ledger,mandate\nbob,1,":      true,
		"participant\n\"carol\"":                  false,
		"participant,note\ncarol,new":             false,
		"participant,cap,ledger\nbob,0,2":         false,
		"participant,cap,ledger\nbob,,":           false,
		"participant,ledger,cap\nbob,1,500.00":    false,
		"participant,ledger,mandate\nbob,,no":     false,
		"participant,cap,ledger,mandate\nb,5,1,1": false,
	} {
		options := ReadOptions{IgnoredHeaders: []string{"note"}}
		if !strings.Contains(content, "note") {
			options.IgnoredHeaders = nil
		}
		_, err := mixedFormat.NewReader(options).LoadMembers(writeFile(t, content))
		if (err != nil) != isAmbiguous || err != nil && !strings.Contains(err.Error(), "no line ending") {
			t.Errorf("content=%q has error=%v, expected is_ambiguous=%t", content, err, isAmbiguous)
		}
		options.DisabledChecks = []Check{CheckControlTotal}
		_, err = mixedFormat.NewReader(options).LoadMembers(writeFile(t, content))
		require.NoError(t, err)
	}
}
