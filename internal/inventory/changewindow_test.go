package inventory

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"
)

func parseCalendar(t *testing.T, text string) (calendar Calendar) {
	require.NoError(t, yaml.Unmarshal([]byte(text), &calendar))
	return calendar
}

func TestOpeningSkipsFreezesAndClosedHoursInTheCalendarsZone(t *testing.T) {
	calendar := parseCalendar(t, `{time_zone: Europe/Berlin, freezes: [{from: 2027-03-22, through: 2027-03-28}], frozen_weekdays: [Saturday],
windows: [{days: [monday, friday], from: 22:00, until: 04:00}, {days: [wednesday], from: 9:30, until: 24:00}]}`)
	require.NoError(t, calendar.Check())
	for now, expected := range map[string][2]string{
		"2027-03-15T21:00:00Z": {"2027-03-15T21:00:00Z", ""},
		"2027-03-16T02:59:00Z": {"2027-03-16T02:59:00Z", ""},
		"2027-03-16T03:00:00Z": {"2027-03-17T08:30:00Z", "no change window is open"},
		"2027-03-19T23:00:00Z": {"2027-03-29T20:00:00Z", "a freeze covers every Saturday"},
		"2027-03-22T21:30:00Z": {"2027-03-29T20:00:00Z", "a freeze lasts from 2027-03-22 through 2027-03-28"},
	} {
		instant, err := time.Parse(time.RFC3339, now)
		require.NoError(t, err)
		opening, restriction := calendar.FindOpening(instant)
		require.Equal(t, expected, [2]string{opening.UTC().Format(time.RFC3339), restriction}, now)
	}
}

// allowsStep reads the calendar's rules from the clock on the wall.
func allowsStep(calendar Calendar, local time.Time) bool {
	day, minute := local.Format(time.DateOnly), TimeOfDay(local.Hour()*60+local.Minute())
	isFrozen := func(freeze Freeze) bool { return freeze.From.String() <= day && day <= freeze.Through.String() }
	isOpen := func(window ChangeWindow) bool {
		today, yesterday := slices.Contains(window.Days, Weekday(local.Weekday())), slices.Contains(window.Days, Weekday((local.Weekday()+6)%7))
		if window.From < window.Until {
			return today && window.From <= minute && minute < window.Until
		}
		return today && window.From <= minute || yesterday && minute < window.Until
	}
	return !slices.ContainsFunc(calendar.Freezes, isFrozen) && !slices.Contains(calendar.FrozenWeekdays, Weekday(local.Weekday())) && slices.ContainsFunc(calendar.Windows, isOpen)
}

// The clocks of these zones skip an hour in March 2027, those of Havana at midnight.
func TestOpeningEqualsThatOfAScanOfEachHalfHour(t *testing.T) {
	random, start := rand.New(rand.NewPCG(1, 0)), time.Date(2027, time.March, 8, 0, 0, 0, 0, time.UTC)
	drawWeekday := func() Weekday { return Weekday(random.IntN(7)) }
	for range 2000 {
		from := Date(start.AddDate(0, 0, random.IntN(20)).Unix())
		calendar := Calendar{
			TimeZone: []string{"", "America/Havana", "Europe/Berlin", "America/New_York", "Asia/Kolkata"}[random.IntN(5)],
			Freezes:  []Freeze{{from, from + Date(random.IntN(9)*24*3600)}}, FrozenWeekdays: []Weekday{drawWeekday()},
		}
		for range 2 {
			window := ChangeWindow{[]Weekday{drawWeekday(), drawWeekday()}, TimeOfDay(30 * random.IntN(48)), TimeOfDay(30 * random.IntN(49))}
			calendar.Windows = append(calendar.Windows, window)
		}
		if calendar.Check() != nil {
			continue
		}
		location, err := time.LoadLocation(calendar.TimeZone)
		require.NoError(t, err)
		now := start.Add(time.Duration(random.IntN(48*25)) * 30 * time.Minute).In(location)
		expected := now
		for !allowsStep(calendar, expected) {
			expected = expected.Add(30 * time.Minute)
		}
		opening, restriction := calendar.FindOpening(now)
		require.Equal(t, expected.String(), opening.String(), "%+v at %s", calendar, now)
		require.Equal(t, expected.Equal(now), restriction == "")
	}
}

func TestInvalidCalendarIsRefusedWithItsKey(t *testing.T) {
	for text, expected := range map[string]string{
		"time_zone: Berlin":             "time_zone is",
		"time_zone: Local":              "time_zone is",
		"windows: [{days: [monday]}]":   "windows[0] needs two different times",
		"freezes: [{from: 2027-01-02}]": "freezes[0] needs the dates",
		"{frozen_weekdays: [monday], windows: [{days: [monday], from: 01:00, until: 02:00}]}": "all on frozen_weekdays",
	} {
		require.ErrorContains(t, parseCalendar(t, text).Check(), expected)
	}
	require.ErrorContains(t, yaml.Unmarshal([]byte("windows: [{from: 9am}]"), new(Calendar)), `the time of day is "9am"`)
}
