package dayfile

import (
	"fmt"
	"testing"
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

func TestDepositWithAnIDThatHasLostDigitsIsRefused(t *testing.T) {
	for id, expected := range map[string]string{"2027011012345670": "may have rounded", "1.23456789E8": "formatted or shortened"} {
		_, err := mixedFormat.NewReader(ReadOptions{}).LoadDeposits(writeFile(t, "id,participant,ledger,amount\n"+id+",a,1,5.00\n"))
		requireErrorContaining(t, err, expected)
	}
}
