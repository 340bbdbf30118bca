package chaos

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/lab/workload"
	"github.com/cervane/cervane/internal/server/config"
)

func TestSchedulesAreValidRepeatableAndWithinTheFaultModel(t *testing.T) {
	settings := config.NewStandardSettings()
	parameters := workload.NewDefaultParameters()
	parameters.ParticipantCount = 100
	destructionCount := 0
	for parameters.Seed = range 50 {
		day, err := NewDay(parameters, settings, time.Second)
		if err != nil {
			t.Fatal(err)
		}
		if repeated, _ := NewDay(parameters, settings, time.Second); !reflect.DeepEqual(day.Faults, repeated.Faults) {
			t.Fatalf("seed=%d gave two schedules", parameters.Seed)
		}
		damagedGroups, hasDestroyedGroup := map[string]bool{}, false
		for _, drawn := range day.Faults {
			if err := drawn.Validate(settings); err != nil {
				t.Errorf("seed=%d: %s: %v", parameters.Seed, drawn, err)
			}
			isArchive := strings.HasPrefix(drawn.Target, "archive")
			if isArchive && hasDestroyedGroup && slices.Contains(archiveDiskActions, drawn.Action) {
				t.Errorf("seed=%d: %s follows the destruction of a group", parameters.Seed, drawn)
			}
			if !isArchive && drawn.Action == fault.ActionDestroy {
				hasDestroyedGroup = true
				destructionCount++
			}
			if !isArchive && slices.Contains(diskActions, drawn.Action) {
				group := strings.TrimSuffix(strings.TrimSuffix(drawn.Target, "/leader"), "/follower")
				if group == drawn.Target || damagedGroups[group] {
					t.Errorf("seed=%d: %s may destroy the data of a majority", parameters.Seed, drawn)
				}
				damagedGroups[group] = true
			}
		}
	}
	if destructionCount == 0 {
		t.Error("no schedule destroys a group")
	}
}
