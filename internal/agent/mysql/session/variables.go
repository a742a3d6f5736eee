package session

import (
	"cmp"
	"context"
	"database/sql"
	_ "embed"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
)

// variableClass says what a handoff does with a session variable.
type variableClass string

const (
	// classMoving keeps its value, whatever the next server's default is. A server does not show whether the client has set it.
	classMoving variableClass = "moving"
	// classPrivileged is classMoving, except that a session which lacks the privilege to set it follows a changed default.
	classPrivileged variableClass = "privileged"
	// classLocal moves only if it differs from the default, which belongs to the server. A variable of a plugin has this class too.
	classLocal variableClass = "local"
	// classFixed concerns replication, or what the gate learns of a session. A session that has changed one cannot move.
	classFixed variableClass = "fixed"
	// classDerived is read-only, or shows other state.
	classDerived variableClass = "derived"
)

//go:embed variables.txt
var variableTable string

// referenceValues has the variables of classMoving and classPrivileged.
var variableClasses, referenceValues = func() (map[string]variableClass, map[string]string) {
	classes, values := map[string]variableClass{}, map[string]string{}
	for line := range strings.Lines(variableTable) {
		if fields := append(strings.Fields(line), ""); fields[0] != "#" {
			name, class := fields[0], variableClass(fields[1])
			if classes[name] = class; class == classMoving || class == classPrivileged {
				values[name] = fields[2]
			}
		}
	}
	return classes, values
}()

// alwaysCaptured are the variables that a gate of release 8fd8432b expects in each state.
var alwaysCaptured = []string{"character_set_client", "character_set_connection", "character_set_results", "collation_connection", "sql_mode"}

var numberPattern = regexp.MustCompile(`^-?\d+(\.\d+)?$`)

// ReadDefaults returns the variables of a new session.
func ReadDefaults(ctx context.Context, inspector *sql.DB) (map[string]string, error) {
	defaults := map[string]string{}
	for _, table := range []string{"session_variables", "global_variables"} {
		if err := ReadVariables(ctx, inspector, table, defaults); err != nil {
			return nil, err
		}
	}
	defaults["sql_log_bin"] = "ON" // The inspector's own session differs.
	maps.Copy(defaults, trackers)
	return defaults, nil
}

// ReadVariables stores the content of a table of the Performance Schema in values.
func ReadVariables(ctx context.Context, inspector *sql.DB, table string, values map[string]string) error {
	return scanRows(ctx, inspector, "SELECT '', VARIABLE_NAME, VARIABLE_VALUE FROM performance_schema."+table, func(_, name, value string) { values[name] = value })
}

// storeVariables sets state.Variables and state.Defaults from all the variables of a session at a server with defaults.
func (s *state) storeVariables(variables, defaults map[string]string) {
	s.Variables, s.Defaults, s.HasDefaults = map[string]string{}, map[string]string{}, true
	for name, value := range variables {
		switch class := cmp.Or(variableClasses[name], classLocal); {
		case class == classDerived:
		case value != defaults[name] || slices.Contains(alwaysCaptured, name):
			s.Variables[name] = value
		case class != classLocal && class != classFixed && value != referenceValues[name]:
			s.Defaults[name] = value
		}
	}
}

// expandVariables reverses storeVariables, for the variables that move.
func (s *state) expandVariables() map[string]string {
	variables := map[string]string{}
	if s.HasDefaults {
		maps.Copy(variables, referenceValues)
		maps.Copy(variables, s.Defaults)
	}
	maps.Copy(variables, s.Variables)
	return variables
}

// selectDifferent returns the entries of expected that actual lacks.
func selectDifferent(expected, actual map[string]string) map[string]string {
	different := map[string]string{}
	for name, value := range expected {
		if current, exists := actual[name]; !exists || current != value {
			different[name] = value
		}
	}
	return different
}

// FormatValue returns the literal that gives a system variable value, under any SQL mode and character set.
func FormatValue(value string) string {
	if numberPattern.MatchString(value) {
		return value
	}
	return fmt.Sprintf("_utf8mb4 X'%x'", value)
}

func formatAssignment(name, value string) string {
	if value == "" && slices.Contains([]string{"character_set_results", "innodb_ft_user_stopword_table", "innodb_tmpdir"}, name) {
		return "@@session." + name + " = NULL"
	}
	return "@@session." + name + " = " + FormatValue(value)
}

// formatAssignments sorts each character set before the collation that it resets, and max_join_size before sql_big_selects.
func formatAssignments(variables map[string]string) (assignments []string) {
	for _, name := range slices.Sorted(maps.Keys(variables)) {
		assignments = append(assignments, formatAssignment(name, variables[name]))
	}
	return assignments
}
