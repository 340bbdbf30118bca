package swap

// IsDueInClose reports whether the close of date, at timeMS, covers a debt that is due from dueAtMS.
// A close that runs after its date has ended in UTC leaves out the later value dates.
func IsDueInClose(dueAtMS int64, date uint32, timeMS int64) bool {
	return dueAtMS <= timeMS && dueAtMS < (int64(date)+1)*DayMS
}
