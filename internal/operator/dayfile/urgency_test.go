package dayfile

import (
	"testing"
	"time"

	"github.com/cervane/cervane/internal/base/require"
)

func loadUrgency(t *testing.T, options ReadOptions, urgent, deadline string) (Attributes, error) {
	options.HasAttributes, options.Now = true, testNow
	content := "id;debtor;creditor;ledger;amount;Urgent;Deadline\nx;alice;bob;1;5;" + urgent + ";" + deadline + "\n"
	book, err := newStandardReader(options).LoadObligations(writeFile(t, content))
	if err != nil {
		return Attributes{}, err
	}
	return book.Obligations[0].GetAttributes(), nil
}

func TestUrgencyAndDeadlineAreStoredAsMeant(t *testing.T) {
	t.Parallel()
	expectedMS := time.Date(2027, time.March, 15, 14, 0, 0, 0, time.UTC).UnixMilli()
	for deadline, urgent := range map[string]string{
		"2027-03-15T14:00:00Z": "yes", "2027-03-15 15:00+01:00": "TRUE", "15.03.2027 14:00 utc": "x",
		"3/15/2027 9:00\u202fAM\u00a0-0500": "1", "15 Mar 2027 2:00:00 pm GMT": "Y", "2027-03-15T14:00:00.000Z": "Urgent",
	} {
		actual, err := loadUrgency(t, ReadOptions{}, urgent, deadline)
		if expected := (Attributes{DeadlineMS: expectedMS, IsUrgent: true}); err != nil || actual != expected {
			t.Errorf("urgent=%q and deadline=%q give %+v and err=%v, expected %+v", urgent, deadline, actual, err, expected)
		}
	}
}

func TestUrgencyOrDeadlineWithoutOneReadingIsRefused(t *testing.T) {
	t.Parallel()
	for _, testCase := range [][3]string{
		{"maybe", "", "expected yes or no"}, {"no", "2027-03-15", "--column value_date=HEADER"},
		{"", "2027-03-15 14:00", "its zone"}, {"", "2027-03-15 25:00Z", "its zone"}, {"", "03/04/2027 14:00Z", "ambiguous"},
		{"", "1999-03-15 14:00Z", "deadline_ms="},
	} {
		_, err := loadUrgency(t, ReadOptions{}, testCase[0], testCase[1])
		requireErrorContaining(t, err, testCase[2])
	}
}

func TestDeadlineHeaderCanHoldValueDates(t *testing.T) {
	t.Parallel()
	actual, err := loadUrgency(t, ReadOptions{HeaderNames: map[string]string{"value_date": "Deadline"}}, "No", "2027-03-15")
	require.NoError(t, err)
	if expected := (Attributes{ValueDate: "2027-03-15"}); actual != expected {
		t.Errorf("attributes=%+v, expected %+v", actual, expected)
	}
}
