package closing_test

import (
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/settlement/closing"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestScheduleRefusesZoneOfHost(t *testing.T) {
	for _, zone := range []string{"localtime", "posixrules", "posix/UTC"} {
		if closing.ValidateSchedule(&pb.CloseSchedule{Time: "17:00", TimeZone: zone}) == nil {
			t.Errorf("time_zone=%s is accepted, expected an error", zone)
		}
	}
}

func TestUnreadableScheduleIsAnErrorAndBoundsTheOpenDay(t *testing.T) {
	f := newFixture(t)
	f.closeDay(monday)
	f.timeMS += 8 * swap.DayMS
	f.applyText(1, `day {set_schedule {request_id: "daily" schedule {time: "17:00" time_zone: "Only/Elsewhere"}}}`)
	var err *pb.Error
	for range 10 {
		_, err = f.closer.AdvanceCloses(t.Context())
	}
	if date := f.closer.GetClosedDate(); date != monday+6 || !strings.Contains(err.GetMessage(), "Only/Elsewhere") {
		t.Errorf("closed date = %d with error=%v, expected %d and an error for the zone", date, err, monday+6)
	}
}
