package inventory

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"
	_ "time/tzdata" // A host may lack the time zone database.

	"siteshift.example/siteshift/internal/domain"
)

const (
	minutesPerDay  = 24 * 60
	daysPerWeek    = 7
	maxWindowCount = 64
	maxFreezeCount = 1000
)

// ChangeWindow is a time of day at which steps may start. It ends on the next day if Until is before From.
type ChangeWindow struct {
	// Days are those on which the window opens. The default is every day.
	Days  []Weekday `yaml:"days,omitempty"`
	From  TimeOfDay `yaml:"from"`
	Until TimeOfDay `yaml:"until"`
}

// TimeOfDay counts minutes from midnight. It is written as 09:30, up to 24:00.
type TimeOfDay int

// MarshalText returns the text that UnmarshalText accepts.
func (t TimeOfDay) MarshalText() ([]byte, error) {
	return fmt.Appendf(nil, "%02d:%02d", t/60, t%60), nil
}

// UnmarshalText parses a time of day.
func (t *TimeOfDay) UnmarshalText(text []byte) error {
	parsed, err := time.Parse("15:04", string(text))
	switch {
	case string(text) == "24:00":
		*t = minutesPerDay
	case err != nil:
		return fmt.Errorf("the time of day is %q, expected hours and minutes from 00:00 to 24:00", text)
	default:
		*t = TimeOfDay(parsed.Hour()*60 + parsed.Minute())
	}
	return nil
}

// Check returns an error that names the first invalid key.
func (c Calendar) Check() error {
	if len(c.Freezes) > maxFreezeCount || len(c.Windows) > maxWindowCount {
		return fmt.Errorf("planning.calendar has %d freezes and %d windows, expected at most %d and %d", len(c.Freezes), len(c.Windows), maxFreezeCount, maxWindowCount)
	}
	for index, freeze := range c.Freezes {
		if freeze.From == 0 || freeze.Through < freeze.From {
			return fmt.Errorf("planning.calendar.freezes[%d] needs the dates from and through, in this order", index)
		}
	}
	for index, window := range c.Windows {
		if window.From == window.Until || window.From == minutesPerDay {
			return fmt.Errorf("planning.calendar.windows[%d] needs two different times from and until, such as 00:00 and 24:00", index)
		}
	}
	if c.Soak < 0 {
		return fmt.Errorf("planning.calendar.soak is %v, expected a positive duration", c.Soak)
	}
	if _, err := time.LoadLocation(c.TimeZone); err != nil || c.TimeZone == "Local" {
		return fmt.Errorf("planning.calendar.time_zone is %q, expected a name such as Europe/Berlin", c.TimeZone)
	}
	if len(slices.Compact(slices.Sorted(slices.Values(c.FrozenWeekdays)))) == daysPerWeek {
		return errors.New("planning.calendar.frozen_weekdays lists every day, expected at most six")
	}
	if opening, _ := (Calendar{FrozenWeekdays: c.FrozenWeekdays, Windows: c.Windows}).FindOpening(time.Unix(0, 0)); opening.IsZero() {
		return errors.New("planning.calendar.windows are all on frozen_weekdays, expected one that opens")
	}
	return nil
}

// FindOpening returns the first time from earliest on at which a step may start, in the calendar's zone, or the zero time if
// there is none. restriction says what forbids a step at earliest, and is empty if nothing does.
func (c Calendar) FindOpening(earliest time.Time) (opening time.Time, restriction string) {
	opening, restriction = c.skipRestriction(earliest.In(c.getLocation()))
	// Between two freezes, a week has at most one frozen day and one closed period for each day.
	for range (len(c.Freezes) + 1) * 4 * daysPerWeek {
		next, remaining := c.skipRestriction(opening)
		if remaining == "" {
			return opening, restriction
		}
		opening = next
	}
	return time.Time{}, restriction
}

// skipRestriction returns one restriction that holds at instant, and its end. Without one it returns instant.
func (c Calendar) skipRestriction(instant time.Time) (end time.Time, restriction string) {
	day := Date(time.Date(instant.Year(), instant.Month(), instant.Day(), 0, 0, 0, 0, time.UTC).Unix())
	for _, freeze := range c.Freezes {
		if freeze.From <= day && day <= freeze.Through {
			return freeze.Through.getInstant(minutesPerDay, instant.Location()), fmt.Sprintf("a freeze lasts from %s through %s", freeze.From, freeze.Through)
		}
	}
	if slices.Contains(c.FrozenWeekdays, Weekday(instant.Weekday())) {
		return day.getInstant(minutesPerDay, instant.Location()), fmt.Sprintf("a freeze covers every %s", instant.Weekday())
	}
	if len(c.Windows) == 0 {
		return instant, ""
	}
	for _, window := range c.Windows {
		for offset := -1; offset <= daysPerWeek; offset++ {
			start, until := window.getPeriod(Date(day.GetStart().AddDate(0, 0, offset).Unix()), instant.Location())
			if !instant.Before(start) && instant.Before(until) {
				return instant, ""
			}
			if start.After(instant) && (end.IsZero() || start.Before(end)) {
				end = start
			}
		}
	}
	return end, "no change window is open"
}

// getPeriod returns the times at which the window of day opens and closes, or zero times if it has none.
func (w ChangeWindow) getPeriod(day Date, location *time.Location) (start, end time.Time) {
	if len(w.Days) > 0 && !slices.Contains(w.Days, Weekday(day.GetStart().Weekday())) {
		return start, end
	}
	if w.Until < w.From {
		w.Until += minutesPerDay
	}
	return day.getInstant(w.From, location), day.getInstant(w.Until, location)
}

// getInstant returns the time at which the clocks of location show timeOfDay on the day. If they skip it, that is a later one.
func (d Date) getInstant(timeOfDay TimeOfDay, location *time.Location) time.Time {
	start := d.GetStart()
	instant := time.Date(start.Year(), start.Month(), start.Day(), 0, int(timeOfDay), 0, 0, location)
	if _, offset := instant.Zone(); instant.Unix()+int64(offset) < int64(d)+60*int64(timeOfDay) {
		_, instant = instant.ZoneBounds()
	}
	return instant
}

// ListFreezePeriods returns the start and the end of each of Freezes.
func (c Calendar) ListFreezePeriods() (periods [][2]time.Time) {
	location := c.getLocation()
	for _, freeze := range c.Freezes {
		periods = append(periods, [2]time.Time{freeze.From.getInstant(0, location), freeze.Through.getInstant(minutesPerDay, location)})
	}
	return periods
}

func (c Calendar) getLocation() *time.Location {
	location, _ := time.LoadLocation(c.TimeZone) // Check reports the error.
	return cmp.Or(location, time.UTC)
}

// ScheduleSteps returns the earliest times, in UTC, of the steps from weight to 100, and the end of the last one's soak.
func (inv *Inventory) ScheduleSteps(weight domain.Weight, earliest time.Time) (stepTimes []time.Time, end time.Time) {
	end = earliest
	for _, stage := range inv.GetStages() {
		if stage > weight {
			opening, _ := inv.Planning.Calendar.FindOpening(end)
			stepTimes, end = append(stepTimes, opening.UTC()), opening.UTC().Add(inv.GetPlannedSoak(stage))
		}
	}
	return stepTimes, end
}

// GetPlannedSoak returns the time for which the calendar leaves a batch at weight.
func (inv *Inventory) GetPlannedSoak(weight domain.Weight) time.Duration {
	analysis := inv.Analysis
	if weight < 100 {
		analysis.Watch = 0
	}
	return cmp.Or(inv.Planning.Calendar.Soak, analysis.Watch, analysis.Soak, time.Minute)
}

func (v *validator) checkCalendar() {
	if err := v.inv.Planning.Calendar.Check(); err != nil {
		v.addProblem("planning.calendar", "%v", err)
	}
}
