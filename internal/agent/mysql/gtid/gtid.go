// Package gtid holds MySQL's global transaction identifiers and their sets.
package gtid

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"sort"
	"strconv"
	"strings"
)

// Source is a server's UUID in lower case, followed by a colon and a tag if it has one.
type Source string

// GetUUID returns the source without its tag.
func (s Source) GetUUID() string {
	uuid, _, _ := strings.Cut(string(s), ":")
	return uuid
}

// ID identifies one transaction.
type ID struct {
	Source Source
	Number uint64
}

func (id ID) String() string { return fmt.Sprintf("%s:%d", id.Source, id.Number) }

type interval struct{ first, last uint64 }

// Set maps each source to intervals that are sorted, and neither overlap nor touch.
type Set map[Source][]interval

var (
	uuidPattern = regexp.MustCompile(`^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$`)
	tagPattern  = regexp.MustCompile(`^[a-z_][a-z0-9_]{0,31}$`)
)

// Parse reads the format of gtid_executed.
func Parse(text string) (Set, error) {
	set := Set{}
	for group := range strings.FieldsFuncSeq(strings.ToLower(text), func(r rune) bool { return r == ',' || r == '\n' || r == ' ' }) {
		fields := strings.Split(group, ":")
		if !uuidPattern.MatchString(fields[0]) {
			return nil, fmt.Errorf("a GTID set has %q, expected a UUID", fields[0])
		}
		source := Source(fields[0])
		for _, field := range fields[1:] {
			if tagPattern.MatchString(field) {
				source = Source(fields[0] + ":" + field)
				continue
			}
			firstText, lastText, isRange := strings.Cut(field, "-")
			if !isRange {
				lastText = firstText
			}
			first, firstErr := strconv.ParseUint(firstText, 10, 63)
			last, lastErr := strconv.ParseUint(lastText, 10, 63)
			if firstErr != nil || lastErr != nil || first == 0 || last < first {
				return nil, fmt.Errorf("a GTID set has %q, expected a tag or an interval", field)
			}
			set.addInterval(source, interval{first, last})
		}
	}
	return set, nil
}

// Add inserts id.
func (s Set) Add(id ID) { s.addInterval(id.Source, interval{id.Number, id.Number}) }

func (s Set) addInterval(source Source, added interval) {
	intervals := s[source]
	start := sort.Search(len(intervals), func(index int) bool { return intervals[index].last+1 >= added.first })
	end := start
	for ; end < len(intervals) && intervals[end].first <= added.last+1; end++ {
		added = interval{min(added.first, intervals[end].first), max(added.last, intervals[end].last)}
	}
	s[source] = slices.Replace(intervals, start, end, added)
}

// Contains reports whether id is in s.
func (s Set) Contains(id ID) bool {
	intervals := s[id.Source]
	index := sort.Search(len(intervals), func(index int) bool { return intervals[index].last >= id.Number })
	return index < len(intervals) && intervals[index].first <= id.Number
}

// Subtract returns the transactions of s that other lacks.
func (s Set) Subtract(other Set) Set {
	excess := Set{}
	for source, intervals := range s {
		removed := other[source]
		for _, kept := range intervals {
			for len(removed) > 0 && removed[0].last < kept.first {
				removed = removed[1:]
			}
			for _, gap := range removed {
				if gap.first > kept.last {
					break
				}
				if gap.first > kept.first {
					excess[source] = append(excess[source], interval{kept.first, gap.first - 1})
				}
				kept.first = gap.last + 1
			}
			if kept.first <= kept.last {
				excess[source] = append(excess[source], kept)
			}
		}
	}
	return excess
}

// Covers reports whether other is a subset of s.
func (s Set) Covers(other Set) bool { return len(other.Subtract(s)) == 0 }

// Clone returns a deep copy, which is never nil.
func (s Set) Clone() Set { return s.Subtract(nil) }

func (s Set) String() string {
	var groups []string
	for _, source := range slices.Sorted(maps.Keys(s)) {
		group := []byte(source)
		for _, numbers := range s[source] {
			if group = fmt.Append(group, ":", numbers.first); numbers.last > numbers.first {
				group = fmt.Append(group, "-", numbers.last)
			}
		}
		groups = append(groups, string(group))
	}
	return strings.Join(groups, ",")
}

// MarshalText implements encoding.TextMarshaler.
func (s Set) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Set) UnmarshalText(text []byte) (err error) {
	*s, err = Parse(string(text))
	return err
}
