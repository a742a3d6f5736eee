package inventory

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

// resourceAgents need no restart before the resource's adoption.
const resourceAgents = "its agents"

// restartedNodes maps a key that nodes read only at their start to those nodes. Every other key applies at once.
var restartedNodes = map[string]string{
	"controls.api":                   "every node",
	"controls.peer_address":          "the site's control nodes",
	"controls.otlp_addresses":        "this control node",
	"controls.state_directory":       "this control node",
	"agents.api.address":             "this agent",
	"agents.gate.address":            "this agent",
	"agents.replication.address":     "this agent",
	"agents.state_directory":         "this agent",
	"agents.socket_directory":        "this agent",
	"agents.postgres_bin_directory":  "this agent",
	"agents.mysql_server_path":       "this agent",
	"agents.redis_server_path":       "this agent",
	"proxies.state_directory":        "this proxy",
	"resources.client_tls":           "the proxies",
	"resources.queue_timeout":        resourceAgents,
	"resources.refill_rate":          resourceAgents,
	"resources.admin_user":           resourceAgents,
	"resources.settings":             resourceAgents,
	"resources.auto_adopt":           resourceAgents,
	"security.credentials_directory": "every node, with the new directory in its own file or flag",
}

// replicaRestartKeys are the keys of a replica that its agent reads only at its start.
var replicaRestartKeys = []string{"config_file", "wal_directory", "tablespace_directory"}

// secretKeys may hold a credential, so a Difference omits their values.
var secretKeys = []string{"url", "requirepass", "masterauth", "primaryauth", "sentinel_password"}

// Difference describes the change of one Entry.
type Difference struct {
	Key string `json:"key"`
	// Action is add, change or remove.
	Action string `json:"action"`
	// Fields is set for a change.
	Fields []FieldDifference `json:"fields,omitempty"`
}

// FieldDifference is a key of an entry, with its values as JSON. An absent value is empty.
type FieldDifference struct {
	Key string `json:"key"`
	Old string `json:"old,omitempty"`
	New string `json:"new,omitempty"`
	// RestartOf names the nodes that use the new value only after their next start.
	RestartOf string `json:"restart_of,omitempty"`
}

// Summarize names the entry and its changed keys, without their values.
func (d Difference) Summarize() string {
	words := []string{d.Action, d.Key}
	for _, field := range d.Fields {
		words = append(words, field.Key)
	}
	return strings.Join(words, " ")
}

// ListDifferences describes what update changes in d.
func (d *Document) ListDifferences(update *Update, isUnadopted AdoptionTest) (differences []Difference) {
	values := d.indexValues()
	addDifference := func(key, value string) {
		section, name, isItem := strings.Cut(key, "/")
		switch {
		case isItem && value == "":
			differences = append(differences, Difference{Key: key, Action: "remove"})
		// The fields of a new control node say which nodes need a restart.
		case isItem && values[key] == "" && section != "controls":
			differences = append(differences, Difference{Key: key, Action: "add"})
		default:
			fields := compareFields(section, values[key], value)
			for index, field := range fields {
				if field.RestartOf == resourceAgents && isUnadopted(name) {
					fields[index].RestartOf = ""
				}
			}
			differences = append(differences, Difference{Key: key, Action: "change", Fields: fields})
		}
	}
	for _, entry := range update.Entries {
		addDifference(entry.Key, entry.Value)
	}
	for _, key := range update.RemovedKeys {
		addDifference(key, "")
	}
	return differences
}

func compareFields(section, oldYAML, newYAML string) (fields []FieldDifference) {
	oldValues, newValues := flattenYAML(section, oldYAML), flattenYAML(section, newYAML)
	union := maps.Clone(oldValues)
	maps.Copy(union, newValues)
	for _, key := range slices.Sorted(maps.Keys(union)) {
		field := FieldDifference{Key: strings.TrimPrefix(key, section+"."), Old: oldValues[key], New: newValues[key]}
		if field.Old == field.New {
			continue
		}
		segments := strings.Split(key, ".")
		for length := range segments {
			field.RestartOf = cmp.Or(field.RestartOf, restartedNodes[strings.Join(segments[:length+1], ".")])
		}
		lastSegment := segments[len(segments)-1]
		addressKey := strings.TrimSuffix(key, lastSegment) + "address"
		if slices.Contains(replicaRestartKeys, lastSegment) && oldValues[addressKey] == newValues[addressKey] {
			field.RestartOf = resourceAgents
		}
		if slices.Contains(secretKeys, lastSegment) {
			field.Old, field.New = "(hidden)", "(hidden)"
		}
		fields = append(fields, field)
	}
	return fields
}

// flattenYAML maps the dotted path of each value in text to its JSON.
func flattenYAML(root, text string) map[string]string {
	var value any
	_ = yaml.Unmarshal([]byte(text), &value) // The entry has been decoded before.
	values := map[string]string{}
	flattenValue(values, root, value)
	return values
}

// flattenValue treats a list of named items, such as replicas or hooks, as a mapping.
func flattenValue(values map[string]string, path string, value any) {
	if named := indexNamedItems(value); named != nil {
		value = named
	}
	if mapping, isMapping := value.(map[string]any); isMapping {
		for key, child := range mapping {
			flattenValue(values, path+"."+key, child)
		}
	} else if value != nil {
		encoded, _ := json.Marshal(value) // An inventory holds only strings, numbers, lists and mappings.
		values[path] = string(encoded)
	}
}

func indexNamedItems(value any) map[string]any {
	items, _ := value.([]any)
	named := map[string]any{}
	for _, item := range items {
		mapping, _ := item.(map[string]any)
		for _, key := range []string{"name", "agent"} {
			if name, found := mapping[key].(string); found {
				delete(mapping, key)
				named[name] = mapping
			}
		}
	}
	if len(named) == 0 {
		return nil
	}
	return named
}
