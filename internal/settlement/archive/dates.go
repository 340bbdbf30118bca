package archive

import (
	"cmp"
	"slices"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// SelectDates returns the range of closedDates, which is sorted, from fromDate through throughDate. Either defaults
// to the other, and both to the latest date. It refuses a range that is empty, or that a later close could extend.
func SelectDates(closedDates []string, fromDate, throughDate string) (first, end int, err *pb.Error) {
	const codeNotFound = pb.ErrorCode_ERROR_CODE_NOT_FOUND
	if len(closedDates) == 0 {
		return 0, 0, pb.NewError(codeNotFound, "no day has been closed")
	}
	latestDate := closedDates[len(closedDates)-1]
	throughDate = cmp.Or(throughDate, fromDate, latestDate)
	fromDate = cmp.Or(fromDate, throughDate)
	first, _ = slices.BinarySearch(closedDates, fromDate)
	end, isFound := slices.BinarySearch(closedDates, throughDate)
	if isFound {
		end++
	}
	switch {
	case fromDate > throughDate:
		return 0, 0, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"from_date=%s is after through_date=%s", fromDate, throughDate)
	case throughDate > latestDate:
		return 0, 0,
			pb.NewError(codeNotFound, "%s is not closed yet; the latest closed day is %s", throughDate, latestDate)
	case first == end:
		return 0, 0, pb.NewError(codeNotFound, "no day from %s through %s was closed; the next closed day is %s",
			fromDate, throughDate, closedDates[end])
	}
	return first, end, nil
}
