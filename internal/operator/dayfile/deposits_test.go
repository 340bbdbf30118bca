package dayfile

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/test/knownissue"
)

func TestOnlyTheCreditsOfABankStatementAreDeposits(t *testing.T) {
	for _, rows := range [][2]string{
		{"100.00,Credit", "40.00,Debit"}, {"100.00,CRDT", "40.00,DBIT"}, {"100.00,Bij", "40.00,Af"}, {"100.00,H", "40.00,S"},
		{"100.00,Gutschrift", "-40.00,Lastschrift"}, {"100.00,S", "-40.00,M"},
		{"100.00,K", "40.00,D"}, {"100.00,Cr.", "40.00,Dr."}, {"100.00,+", "40.00,-"}, {"100.00,RD", "40.00,RC"},
		{"100.00,Gutschrift", "40.00,Lastschrift"}, {"100.00,-", "-40.00,-"},
	} {
		path := writeFile(t, fmt.Sprintf("id,participant,ledger,amount,Kind\nR-1,a,1,%s\nR-2,b,1,%s\n", rows[0], rows[1]))
		options := ReadOptions{IgnoredHeaders: []string{"Kind"}}
		_, err := mixedFormat.NewReader(options).LoadDeposits(path)
		requireErrorContaining(t, err, "row 3")
		options.SkippedCauses = []error{ErrCreditNote}
		if book, err := mixedFormat.NewReader(options).LoadDeposits(path); err != nil || len(book.Obligations) != 1 || book.Obligations[0].ID != "R-1" {
			t.Errorf("rows=%q: book=%+v and error=%v, expected only the credit", rows, book, err)
		}
	}
}

func TestUnknownLabelInAColumnOfDirectionsDepositsNoDebit(t *testing.T) {
	const header = "id,participant,ledger,amount,Kind\n"
	options := ReadOptions{IgnoredHeaders: []string{"Kind"}, SkippedCauses: []error{ErrCreditNote, ErrTotalsRow}}
	book, err := mixedFormat.NewReader(options).LoadDeposits(writeFile(t, header+"R-1,a,1,100.00,C\nR-2,a,1,30.00,D\n,,,70.00,Total\n"))
	if err != nil || len(book.Obligations) != 1 || book.Obligations[0].ID != "R-1" {
		t.Errorf("book=%+v and error=%v, expected only the credit", book, err)
	}
	for _, labels := range [][2]string{{"X", "D"}, {"Salary", "S"}, {"C", "X"}, {"Credit", "Direct Debit"}} {
		path := writeFile(t, fmt.Sprintf(header+"R-1,a,1,100.00,%s\nR-2,a,1,30.00,%s\n", labels[0], labels[1]))
		_, err := mixedFormat.NewReader(options).LoadDeposits(path)
		requireErrorContaining(t, err, fmt.Sprintf(`has %q in column "Kind", which may mark a debit`, labels[1]))
	}
}

func TestDebitLabelOfAPositiveSignedAmountIsNotSkipped(t *testing.T) {
	for _, labels := range [][3]string{{"Gutschrift", "Lastschrift", "Entgelt"}, {"", "DB", ""}} {
		path := writeFile(t, fmt.Sprintf("id,participant,ledger,amount,Kind\nR-1,a,1,100.00,%s\nR-2,a,1,50.00,%s\nR-3,b,1,-20.00,%s\n", labels[0], labels[1], labels[2]))
		options := ReadOptions{IgnoredHeaders: []string{"Kind"}, SkippedCauses: []error{ErrCreditNote}}
		_, err := mixedFormat.NewReader(options).LoadDeposits(path)
		requireErrorContaining(t, err, fmt.Sprintf(`has %q in column "Kind", which may mark a debit`, labels[1]))
		options.DisabledChecks = []Check{CheckDebits}
		if book, err := mixedFormat.NewReader(options).LoadDeposits(path); err != nil || len(book.Obligations) != 2 {
			t.Errorf("labels=%q: book=%+v and error=%v, expected both positive rows", labels, book, err)
		}
	}
}

func TestUnsignedDebitWithALongOrUnknownLabelIsRefused(t *testing.T) {
	for _, testCase := range [][3]string{
		{"Kind", "Credit transfer", "Direct debit"}, {"Kind", "ACH_CREDIT", "ACH_DEBIT"}, {"Kind", "SEPA-Gutschrift", "SEPA-Lastschrift"},
		{"Kind", "Paid in", "Paid out"}, {"Kind", "Inbound", "Outbound"}, {"Kind", "Eingang", "Ausgang"}, {"Kind", "Abono", "Cargo"},
		{"Debit/Credit", "Money in", "Uttag"}, {"D/C", "", "Uttag"}, {"Direction", "Credit transfer", "Sent"},
	} {
		credit := fmt.Sprintf("id,participant,ledger,amount,%s\nR-1,a,1,100.00,%s\n", testCase[0], testCase[1])
		options := ReadOptions{IgnoredHeaders: testCase[:1], SkippedCauses: []error{ErrCreditNote}}
		_, err := mixedFormat.NewReader(options).LoadDeposits(writeFile(t, credit+"R-2,a,1,30.00,"+testCase[2]+"\n"))
		requireErrorContaining(t, err, fmt.Sprintf("has %q in column %q, which may mark a debit", testCase[2], testCase[0]))
		_, err = mixedFormat.NewReader(options).LoadDeposits(writeFile(t, credit))
		require.NoError(t, err)
	}
	const ordinary = "id,participant,ledger,amount,Payer\nR-1,a,1,100.00,Acme Cargo Ltd\nR-2,a,1,30.00,Debitel\nR-3,a,1,7.00,Eat Out Inc\n"
	_, err := mixedFormat.NewReader(ReadOptions{IgnoredHeaders: []string{"Payer"}}).LoadDeposits(writeFile(t, ordinary))
	require.NoError(t, err)
}

// requireFirstRowOnly expects R-1 as the only deposit of content, whether CheckDebits is enabled or not.
func requireFirstRowOnly(t *testing.T, content string, ignoredHeaders ...string) {
	t.Helper()
	for _, disabledChecks := range [][]Check{nil, {CheckDebits}} {
		options := ReadOptions{IgnoredHeaders: ignoredHeaders, SkippedCauses: []error{ErrCreditNote}, DisabledChecks: disabledChecks}
		book, err := mixedFormat.NewReader(options).LoadDeposits(writeFile(t, content))
		if err != nil || len(book.Obligations) != 1 || book.Obligations[0].ID != "R-1" {
			t.Errorf("content=%q, disabledChecks=%v: error=%v, expected only the deposit R-1", content, disabledChecks, err)
		}
	}
}

func TestColumnOfDirectionsOverridesFreeText(t *testing.T) {
	for _, column := range [][3]string{{"Debit/Credit", "Credit", "Debit"}, {"S/H", "H", "S"}, {"Type", "CR", "DR"}, {"Sign", "+", "-"}} {
		for _, text := range []string{"Debit card refund", "Lastschrift", "DB", "Deposit"} {
			for _, layout := range []string{"%[1]s,%[2]s\n", "%[2]s,%[1]s\n"} {
				requireFirstRowOnly(t, "id,participant,ledger,amount,"+fmt.Sprintf(layout, "Text", column[0])+
					"R-1,a,1,100.00,"+fmt.Sprintf(layout, text, column[1])+
					"R-2,a,1,30.00,"+fmt.Sprintf(layout, "Direct debit Telco", column[2]), "Text", column[0])
			}
		}
	}
	requireFirstRowOnly(t, "id,participant,ledger,amount,Text,D/C\nR-1,a,1,100.00,Debit card refund,Credit\n", "Text", "D/C")
}

func TestDirectionOfTheBalanceIsNotTheRows(t *testing.T) {
	for _, header := range []string{"Balance Dr/Cr", "Saldo S/H"} {
		for _, label := range []string{"CR", "DR"} {
			content := fmt.Sprintf("id,participant,ledger,amount,Type,%s\nR-1,a,1,100.00,CR,%[2]s\nR-2,a,1,30.00,DR,%[2]s\n", header, label)
			requireFirstRowOnly(t, content, "Type", header)
		}
	}
}

func TestNoOtherColumnHidesADebit(t *testing.T) {
	for _, testCase := range [][5]string{
		{"Dr/Cr", "CR", "CR", "DR", `disagree about its direction`},
		{"Dr/Cr", "DR", "CR", "DR", `disagree about its direction`},
		{"Balance Dr/Cr", "CR", "ACH_CREDIT", "ACH_DEBIT", `may mark a debit`},
		{"Dr/Cr", "CR", "Interest", "Withdrawal", `disagree about its direction`},
		{"Dr/Cr", "CR", "Transfer", "Debit", `disagree about its direction`},
		{"Status", "C", "ACH_CREDIT", "ACH_DEBIT", `may mark a debit`},
		{"Account type", "Deposit", "Paid in", "Paid out", `may mark a debit`},
	} {
		content := fmt.Sprintf("id,participant,ledger,amount,%s,Type\nR-1,a,1,100.00,%s,%s\nR-2,a,1,30.00,%[2]s,%[4]s\n",
			testCase[0], testCase[1], testCase[2], testCase[3])
		options := ReadOptions{IgnoredHeaders: []string{testCase[0], "Type"}, SkippedCauses: []error{ErrCreditNote}}
		_, err := mixedFormat.NewReader(options).LoadDeposits(writeFile(t, content))
		requireErrorContaining(t, err, testCase[4])
	}
}

func TestKnownIssueDebitWithoutAKnownLabelIsRefused(t *testing.T) {
	for name, columns := range map[string][3]string{
		"unknown label":       {"Typ,Ort", "Inbetalning,Lund", "Uttag,Lund"},
		"booking type":        {"Type,Dr/Cr", "BGC,CR", "DEB,CR"},
		"header of a balance": {"Balance impact,Dr/Cr", "Credit,CR", "Debit,CR"},
		"sign of the balance": {"Type,Dr/Cr", "ACH_CREDIT,CR", "ACH_DEBIT,CR"},
	} {
		t.Run(name, func(t *testing.T) {
			content := fmt.Sprintf("id,participant,ledger,amount,%s\nR-1,a,1,100.00,%s\nR-2,a,1,30.00,%s\n", columns[0], columns[1], columns[2])
			var err error
			options := ReadOptions{IsImport: true, IgnoredHeaders: strings.Split(columns[0], ",")}
			if _, loadError := mixedFormat.NewReader(options).LoadDeposits(writeFile(t, content)); loadError == nil {
				err = errors.New("the file loads, expected a refusal")
			}
			knownissue.ExpectFailure(t, "expected a refusal", err)
		})
	}
}

func TestKnownIssueCreditOfAnOverdrawnAccountIsNotSkipped(t *testing.T) {
	const content = "id,participant,ledger,amount,Type,Balance Dr/Cr\nR-1,a,1,100.00,Deposit,CR\nR-2,a,1,30.00,Deposit,DR\n"
	options := ReadOptions{IgnoredHeaders: []string{"Type", "Balance Dr/Cr"}, SkippedCauses: []error{ErrCreditNote}}
	var err error
	if book, loadError := mixedFormat.NewReader(options).LoadDeposits(writeFile(t, content)); loadError == nil && len(book.Obligations) != 2 {
		err = fmt.Errorf("deposit_count=%d, expected both credits or a refusal", len(book.Obligations))
	}
	knownissue.ExpectFailure(t, "expected both credits", err)
}

func TestNoFlagDepositsADefiniteDebit(t *testing.T) {
	for _, column := range [][3]string{
		{"Kind", "Salary", "Debit"}, {"Kind", "C", "D"}, {"D/C", "", "D"}, {"Af Bij", "", "Af"}, {"Debit/Credit", "Paid in", "Paid out"},
	} {
		content := fmt.Sprintf("id,participant,ledger,amount,%s\nR-1,a,1,100.00,%s\nR-2,a,1,30.00,%s\n", column[0], column[1], column[2])
		requireFirstRowOnly(t, content, column[0])
		_, err := mixedFormat.NewReader(ReadOptions{IgnoredHeaders: column[:1]}).LoadDeposits(writeFile(t, content))
		if requireErrorContaining(t, err, "--skip credit-notes"); strings.Contains(err.Error(), "--disable-check") {
			t.Errorf("error=%q offers to disable the check for label=%q", err, column[2])
		}
	}
	// One negative reversal does not make the other amounts signed.
	for _, header := range []string{"Debit/Credit", "Kind"} {
		requireFirstRowOnly(t, "id,participant,ledger,amount,"+header+"\nR-1,a,1,100.00,Credit\nR-2,a,1,30.00,Debit\nR-3,a,1,-5.00,Credit\n", header)
	}
}

func TestOrdinaryHeadersAndTextsMarkNoDebit(t *testing.T) {
	for header, text := range map[string]string{
		"Member's deposit reference": "WIRE-77", "Payer’s credit advice": "WIRE-77", "Reference of deposit(s)": "WIRE-77",
		"member_s_deposit": "WIRE-77", "Direction": "Received", "Zweck": "Betrag soll Rechnung 7 ausgleichen",
	} {
		requireFirstRowOnly(t, fmt.Sprintf("id,participant,ledger,amount,%s\nR-1,a,1,100.00,%s\n", header, text), header)
	}
}

func TestSpellingsOfOneIDAreNeverTwoDeposits(t *testing.T) {
	for _, disabledChecks := range [][]Check{nil, {CheckIDFormat}} {
		options := ReadOptions{IsImport: true, IgnoredHeaders: []string{"Bank"}, DisabledChecks: disabledChecks}
		_, err := mixedFormat.NewReader(options).LoadDeposits(writeFile(t, "id,participant,ledger,amount,Bank\n7,a,1,5.00,first\n007,a,1,5.00,second\n"))
		if requireErrorContaining(t, err, `another spelling of id="7"`); strings.Contains(err.Error(), "--disable-check") {
			t.Errorf("error=%q offers a flag, but the ledger would make one deposit", err)
		}
	}
}

func TestDepositWithAnIDThatHasLostDigitsIsRefused(t *testing.T) {
	for id, expected := range map[string]string{"2027011012345670": "may have rounded", "1.23456789E8": "formatted or shortened"} {
		_, err := mixedFormat.NewReader(ReadOptions{}).LoadDeposits(writeFile(t, "id,participant,ledger,amount\n"+id+",a,1,5.00\n"))
		requireErrorContaining(t, err, expected)
	}
}
