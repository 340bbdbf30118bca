package swap

import (
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A date is a number of days from 1970-01-01, and 0 stands for none.
const (
	// MaxDate is 9999-12-31.
	MaxDate = 2_932_896
	// DayMS is the length of a day in UTC.
	DayMS int64 = 24 * 3_600_000
)

// CloseOperator is the operator of the payments that the close of a day makes.
const CloseOperator = "$close"

// IntradayOperator is the operator of the payments that a ledger makes during the day.
const IntradayOperator = "$intraday"

// ParseDate returns the date of text, which is YYYY-MM-DD or empty.
func ParseDate(field, text string) (uint32, *pb.Error) {
	if text == "" {
		return 0, nil
	}
	start, err := time.Parse(time.DateOnly, text)
	if err != nil || start.UnixMilli() < DayMS {
		return 0, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"%s=%.32q, expected a date after 1970-01-01 as YYYY-MM-DD", field, text)
	}
	return uint32(start.UnixMilli() / DayMS), nil
}

// FormatDate is the inverse of ParseDate.
func FormatDate(date uint32) string {
	if date == 0 {
		return ""
	}
	return time.UnixMilli(int64(date) * DayMS).UTC().Format(time.DateOnly)
}

// ValidateAmendment checks a new total and a new value date, one of which may be 0 to keep the present one.
func ValidateAmendment(amount int64, valueDate uint32) *pb.Error {
	if valueDate > MaxDate {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"value_date=%d, expected at most %d days from 1970-01-01", valueDate, MaxDate)
	}
	if valueDate != 0 && amount == 0 {
		return nil
	}
	return ValidateAmount("amount", amount)
}
