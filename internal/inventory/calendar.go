package inventory

import (
	"fmt"
	"strings"
	"time"
)

// Calendar holds the dates and waits from which `plan calendar` schedules the batches, and the times at which they may advance.
type Calendar struct {
	// Start is the day on which seeding begins. The default is the current time.
	Start Date `yaml:"start,omitempty"`
	// Deadline is the last day of the migration.
	Deadline Date `yaml:"deadline,omitempty"`
	// Soak is the time for which a batch stays at each weight. The default is that of the analysis.
	Soak time.Duration `yaml:"soak,omitempty"`
	// No step starts during Freezes, on FrozenWeekdays or, if there are Windows, outside them.
	Freezes        []Freeze       `yaml:"freezes,omitempty"`
	FrozenWeekdays []Weekday      `yaml:"frozen_weekdays,omitempty"`
	Windows        []ChangeWindow `yaml:"windows,omitempty"`
	// TimeZone is the IANA name of the zone of those three. The default is UTC.
	TimeZone string `yaml:"time_zone,omitempty"`
}

// Freeze is a range of days that includes both ends.
type Freeze struct {
	From    Date `yaml:"from"`
	Through Date `yaml:"through"`
}

// Date is a day in UTC, as the Unix time of its start. It is written as 2027-03-31, and 0 means none.
type Date int64

// GetStart returns the first instant of the day.
func (d Date) GetStart() time.Time { return time.Unix(int64(d), 0).UTC() }

// GetEnd returns the first instant of the next day.
func (d Date) GetEnd() time.Time { return d.GetStart().AddDate(0, 0, 1) }

func (d Date) String() string { return d.GetStart().Format(time.DateOnly) }

// MarshalText returns the text that UnmarshalText accepts.
func (d Date) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText parses a date.
func (d *Date) UnmarshalText(text []byte) error {
	day, err := time.Parse(time.DateOnly, string(text))
	if err != nil {
		return fmt.Errorf("the date is %q, expected year-month-day, such as 2027-03-31", text)
	}
	*d = Date(day.Unix())
	return nil
}

// Weekday is written as its English name, in any letter case.
type Weekday time.Weekday

// MarshalText returns the text that UnmarshalText accepts.
func (w Weekday) MarshalText() ([]byte, error) { return []byte(time.Weekday(w).String()), nil }

// UnmarshalText parses a weekday.
func (w *Weekday) UnmarshalText(text []byte) error {
	for day := time.Sunday; day <= time.Saturday; day++ {
		if strings.EqualFold(day.String(), string(text)) {
			*w = Weekday(day)
			return nil
		}
	}
	return fmt.Errorf("the weekday is %q, expected a name such as saturday", text)
}
