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
		{date: "Sept. 15, 2027", expected: "2027-09-15"},
		{date: "15-SEPT-27", expected: "2027-09-15"},
		{date: "28-Mar-15", order: OrderYearFirst, expected: "2028-03-15"},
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
		{date: "11.01.2028", otherDate: "10.25.2028", expectedError: "ambiguous"},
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

func TestValueDateOfARowWithoutOneIsTheDefault(t *testing.T) {
	for date, expected := range map[string]string{"": "2027-05-01", "2027-04-01": "2027-04-01"} {
		options := ReadOptions{Now: testNow, HasAttributes: true, DefaultValueDate: "2027-05-01"}
		if actual, err := loadValueDate(t, options, date, ""); actual != expected {
			t.Errorf("cell=%q: value_date=%q with error=%v, expected %q", date, actual, err, expected)
		}
	}
	_, err := loadValueDate(t, ReadOptions{Now: testNow, DefaultValueDate: "2027-05-01"}, "", "")
	requireErrorContaining(t, err, "--due 2027-05-01: the date is after today")
	_, err = loadValueDate(t, ReadOptions{DefaultValueDate: "01/05/2027"}, "", "")
	requireErrorContaining(t, err, "YYYY-MM-DD")
}
