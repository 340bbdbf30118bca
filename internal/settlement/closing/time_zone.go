package closing

import (
	"context"
	"slices"
	"time"
	_ "time/tzdata" // Every gateway must know the calendar's zone, whatever its machine has installed.
	"unicode"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/calendar"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// validateTimeZone accepts the empty name, which stands for UTC.
func validateTimeZone(name string) *pb.Error {
	// A host's database also has names such as localtime and posix/UTC, which differ between machines.
	if name != "" && !unicode.IsUpper(rune(name[0])) {
		return newTimeZoneError(name)
	}
	_, err := loadTimeZone(name)
	return err
}

func newTimeZoneError(name string) *pb.Error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
		"time_zone=%.64q, expected a name such as Europe/London", name)
}

// loadTimeZone returns the zone with name, without a revision, from this machine's data.
func loadTimeZone(name string) (*pb.TimeZone, *pb.Error) {
	if name == "" {
		return &pb.TimeZone{}, nil
	}
	location, err := time.LoadLocation(name)
	if err != nil || name == "Local" {
		return nil, newTimeZoneError(name)
	}
	return &pb.TimeZone{Name: name, Offsets: calendar.ListOffsets(location)}, nil
}

// getTimeZone returns the calendar's zone: as ledger 1 stores it in state, or else from this machine's data.
func getTimeZone(state *pb.DayState) (*pb.TimeZone, *pb.Error) {
	if name := state.GetTimeZoneName(); name != state.GetTimeZone().GetName() {
		return loadTimeZone(name)
	}
	return state.GetTimeZone(), nil
}

// IsTimeZonePublished takes the state of ledger 1, and reports whether every ledger has stored the calendar's zone.
func IsTimeZonePublished(first *pb.DayState) bool {
	return first.GetTimeZoneName() == first.GetTimeZone().GetName() && !first.GetTimeZone().GetIsPartial()
}

// publishTimeZone has ledger 1 store the calendar's offsets and paying schedule, and copies their revision to each other
// ledger that has answered. Unless reloadsOffsets, it keeps stored offsets that differ from this machine's data.
func (c *Calendar) publishTimeZone(ctx context.Context, environment Environment, reloadsOffsets bool) *pb.Error {
	first := c.States[0]
	if first == nil || c.minVersion < machine.VersionCalendarTimeZone {
		return nil
	}
	storeZone := func(ledger uint32, zone *pb.TimeZone) (isReplaced bool, err *pb.Error) {
		command := pb.NewDayCommand(&pb.DayCommand{Kind: &pb.DayCommand_StoreTimeZone{StoreTimeZone: zone}})
		result, err := environment.ExecuteOnLedger(ctx, ledger, command)
		return result.GetDuplicate(), err
	}
	zone := first.TimeZone
	current := &pb.TimeZone{Name: zone.GetName(), Offsets: zone.GetOffsets()}
	if name := first.GetTimeZoneName(); reloadsOffsets || name != zone.GetName() {
		// findDueDate reports a zone that this machine lacks.
		if loaded, err := loadTimeZone(name); err == nil {
			current = loaded
		}
	}
	if c.minVersion >= machine.VersionAwaitedCloses {
		lacksRevision := func(state *pb.DayState) bool { return state.GetTimeZone().GetRevision() != zone.GetRevision() }
		current.IsPartial = current.Name != zone.GetName() || zone.GetIsPartial() && slices.ContainsFunc(c.States, lacksRevision)
		if first.Schedule.GetPayDue() {
			current.PayingSchedule = first.Schedule
		}
	}
	if !calendar.HasEqualRules(current, zone) {
		for _, state := range c.States {
			current.Revision = max(current.Revision, state.GetTimeZone().GetRevision()+1)
		}
		if isReplaced, err := storeZone(1, current); err != nil {
			return err
		} else if isReplaced {
			return newUnavailableError("another gateway has stored revision=%d of the time zone", current.Revision)
		}
		zone = current
	}
	return forEachGroup(environment, len(c.States), len(c.States), func(ledger uint32) (err *pb.Error) {
		if state := c.States[ledger-1]; ledger > 1 && state != nil && state.TimeZone.GetRevision() < zone.GetRevision() {
			_, err = storeZone(ledger, zone)
		}
		return err
	})
}
