package txlog

import "maps"

// Properties describe the state of the primary that its binary log lacks. A map of this type is never changed once it is shared.
type Properties map[string]string

// PropertyChange is the part of a marker's JSON payload that the log interprets.
type PropertyChange struct {
	// Properties has "" for each key that is removed.
	Properties Properties `json:"properties,omitempty"`
	// IsComplete also removes every key that Properties lacks.
	IsComplete bool `json:"is_complete,omitempty"`
}

// Apply returns the properties after the change.
func (c PropertyChange) Apply(previous Properties) Properties {
	if len(c.Properties) == 0 && !c.IsComplete {
		return previous
	}
	merged := Properties{}
	if !c.IsComplete {
		maps.Copy(merged, previous)
	}
	maps.Copy(merged, c.Properties)
	maps.DeleteFunc(merged, func(_, value string) bool { return value == "" })
	return merged
}

// GetProperties returns those of the published entries.
func (l *Log) GetProperties() Properties {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.state.Properties
}
