package calendar_test

import (
	"testing"
	"time"
	_ "time/tzdata"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/settlement/calendar"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func loadZone(t *testing.T, name string) (*time.Location, *pb.TimeZone) {
	location, err := time.LoadLocation(name)
	require.NoError(t, err)
	return location, &pb.TimeZone{Name: name, Offsets: calendar.ListOffsets(location)}
}

func TestConvertLocalTimeAtTransitions(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		name, zone, date string
		timeOfDay        time.Duration
		expected         string
	}{
		{"before a gap", "America/New_York", "2027-03-14", 119 * time.Minute, "2027-03-14T01:59:00-05:00"},
		{"start of a gap", "America/New_York", "2027-03-14", 2 * time.Hour, "2027-03-14T03:00:00-04:00"},
		{"within a gap", "America/New_York", "2027-03-14", 150 * time.Minute, "2027-03-14T03:30:00-04:00"},
		{"end of a gap", "America/New_York", "2027-03-14", 3 * time.Hour, "2027-03-14T03:00:00-04:00"},
		{"gap at midnight", "America/Santiago", "2027-09-04", 24 * time.Hour, "2027-09-05T01:00:00-03:00"},
		{"gap east of UTC", "Europe/Berlin", "2027-03-28", 150 * time.Minute, "2027-03-28T03:30:00+02:00"},
		{"repeated hour", "America/New_York", "2027-11-07", 90 * time.Minute, "2027-11-07T01:30:00-04:00"},
		{"after a repeated hour", "America/New_York", "2027-11-07", 2 * time.Hour, "2027-11-07T02:00:00-05:00"},
		{"before the first transition", "Asia/Tokyo", "2001-01-01", 0, "2001-01-01T00:00:00+09:00"},
		{"after the last transition", "Europe/Berlin", "9999-12-31", 0, "9999-12-31T00:00:00+01:00"},
	} {
		location, zone := loadZone(t, testCase.zone)
		date, _ := swap.ParseDate("date", testCase.date)
		timeMS := calendar.ConvertLocalTime(zone, date, testCase.timeOfDay.Milliseconds())
		if actual := time.UnixMilli(timeMS).In(location).Format(time.RFC3339); actual != testCase.expected {
			t.Errorf("%s: time=%s, expected %s", testCase.name, actual, testCase.expected)
		}
	}
}

func TestEachDateStartsAtItsFirstLocalInstant(t *testing.T) {
	t.Parallel()
	for _, name := range []string{
		"UTC", "America/Los_Angeles", "America/Santiago", "America/Havana", "Africa/Casablanca", "Asia/Kathmandu",
		"Australia/Lord_Howe", "Pacific/Auckland", "Pacific/Kiritimati",
	} {
		location, zone := loadZone(t, name)
		formatDate := func(timeMS int64) string { return time.UnixMilli(timeMS).In(location).Format(time.DateOnly) }
		firstDate, _ := swap.ParseDate("date", "2020-01-02")
		for date := firstDate; swap.FormatDate(date) < "2100"; date++ {
			startMS := calendar.ConvertLocalTime(zone, date, 0)
			if formatDate(startMS) != swap.FormatDate(date) || formatDate(startMS-1) != swap.FormatDate(date-1) {
				t.Fatalf("date=%s starts at %s in %s", swap.FormatDate(date), time.UnixMilli(startMS).In(location), name)
			}
		}
	}
}
