package dayfile

import (
	"fmt"
	"testing"
	"time"
)

// loadValueDate returns the value date of the first of two rows.
func loadValueDate(t *testing.T, options ReadOptions, date, otherDate string) (string, error) {
	t.Helper()
	content := fmt.Sprintf("%s,value_date\n1,a,b,1,5,%q\n2,a,b,1,5,%s\n", commaHeader, date, otherDate)
	book, err := mixedFormat.NewReader(options).LoadObligations(writeFile(t, content))
	if err != nil {
		return "", err
	}
	return book.Obligations[0].GetAttributes().ValueDate, nil
}

func TestValueDateIsStoredAsMeant(t *testing.T) {
	const march10 = "2027-03-10"
	testCases := []struct {
		date, otherDate string
		order           DateOrder
		expected        string
	}{
		{date: "2027-03-10", order: OrderMonthFirst, expected: march10},
		{date: "2027/3/10", expected: march10},
		{date: "20270310", expected: march10},
		{date: "10.03.2027", expected: march10},
		{date: "10-MAR-27", expected: march10},
		{date: "March 10th, 2027", expected: march10},
		{date: "Wed, 10 Mar 2027", expected: march10},
		{date: "2027-03-10T08:00:00Z", expected: march10},
		{date: "46456", expected: march10},
		{date: "46456.75", expected: march10},
		{date: "3/3/2027 9:30 AM", expected: "2027-03-03"},
		{date: "1/31/27", expected: "2027-01-31"},
		{date: "03/04/2026", otherDate: "25/04/2026", expected: "2026-04-03"},
		{date: "03/04/2026", otherDate: "04/25/2026", expected: "2026-03-04"},
		{date: "03/04/2026", order: OrderMonthFirst, expected: "2026-03-04"},
		{date: "03.04.2026", order: OrderMonthFirst, expected: "2026-03-04"},
		{date: "28/03/01", order: OrderYearFirst, expected: "2028-03-01"},
		{date: "28/03/01", otherDate: "1/03/27", order: OrderDayFirst, expected: "2001-03-28"},
		{date: "27-01-31", otherDate: "35-01-31", expected: "2027-01-31"},
	}
	for _, testCase := range testCases {
		options := ReadOptions{Now: testNow, HasAttributes: true, DateOrder: testCase.order}
		actual, err := loadValueDate(t, options, testCase.date, testCase.otherDate)
		if err != nil || actual != testCase.expected {
			t.Errorf("%+v: value_date=%q with error=%v", testCase, actual, err)
		}
	}
}

func TestValueDateWithoutOneReadingIsRefused(t *testing.T) {
	testCases := []struct {
		date, otherDate string
		order           DateOrder
		expectedError   string
	}{
		{date: "03/04/2026", expectedError: "ambiguous; write 2026-04-03 or 2026-03-04"},
		{date: "03/04/2026", otherDate: "25.04.2026", expectedError: "ambiguous"},
		{date: "28/03/01", expectedError: "ambiguous; write 2001-03-28 or 2028-03-01"},
		{date: "27-01-31", otherDate: "25/04/2026", expectedError: "ambiguous; write 2031-01-27 or 2027-01-31"},
		{date: "31/02/27", expectedError: "ambiguous"},
		{date: "44994", expectedError: "ambiguous; write 2023-03-09 or 2027-03-10"},
		{date: "31/02/27", order: OrderDayFirst, expectedError: "expected a date"},
		{date: "25/04/2026", order: OrderMonthFirst, expectedError: "in the order of --date-order"},
		{date: "31/12/99", expectedError: "expected a date"},
		{date: "2027-02-30", expectedError: "expected a date"},
		{date: "270310", expectedError: "expected a date"},
	}
	for _, testCase := range testCases {
		options := ReadOptions{Now: testNow, HasAttributes: true, DateOrder: testCase.order}
		_, err := loadValueDate(t, options, testCase.date, testCase.otherDate)
		requireErrorContaining(t, err, testCase.expectedError)
	}
}

func TestReaderWithoutAttributesRequiresDebtsToBeDueInUTC(t *testing.T) {
	for _, offsetHours := range []int{-12, 0, 14} {
		options := ReadOptions{Now: testNow.In(time.FixedZone("", offsetHours*3600))}
		if _, err := loadValueDate(t, options, "2027-03-10", "01/02/2027"); err != nil {
			t.Errorf("offset_hours=%d: %v, expected no error for dates that are due in every reading", offsetHours, err)
		}
		_, err := loadValueDate(t, options, "2027-03-11", "")
		requireErrorContaining(t, err, "is after today (2027-03-10)")
		_, err = loadValueDate(t, options, "02/04/2027", "")
		requireErrorContaining(t, err, "ambiguous")
	}
}

func TestUnusedColumnOfFutureDatesNeedsAMapping(t *testing.T) {
	path := writeFile(t, commaHeader+",Invoice date,Invoice,Fällig\n1,a,b,1,5,01.03.27,46999,31.03.2027\n")
	options := ReadOptions{Now: testNow, HasAttributes: true}
	_, err := mixedFormat.NewReader(options).LoadObligations(path)
	requireErrorContaining(t, err, `the column "Fällig" has the future date "31.03.2027"`)
	for headerName, expected := range map[string]string{"Fällig": "2027-03-31", "": ""} {
		options.HeaderNames = map[string]string{"value_date": headerName}
		book, err := mixedFormat.NewReader(options).LoadObligations(path)
		if err != nil || book.Obligations[0].GetAttributes().ValueDate != expected {
			t.Errorf("value_date=%q: book = %+v, %v; expected the date %q", headerName, book, err, expected)
		}
	}
}
