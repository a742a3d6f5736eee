package mysql

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"siteshift.example/siteshift/internal/agent/mysql/session"
	"siteshift.example/siteshift/internal/agent/mysql/txlog"
	"siteshift.example/siteshift/internal/platform/files"
)

const (
	schedulerName = "event_scheduler"
	// maxShownValueSize is the length at which the Performance Schema cuts a value.
	maxShownValueSize = 1024
)

// actionVariablePattern matches the variables whose assignment starts an action, or concerns only one run of a server.
var actionVariablePattern = regexp.MustCompile(`^(innodb_(monitor_.*|buffer_pool_(dump_now|load_now|load_abort)|fast_shutdown|ft_aux_table)|sql_replica_skip_counter)$`)

// changedGlobal is the result of SET GLOBAL.
type changedGlobal struct {
	Value string `json:"value"`
	// Setting is what the resource's settings had for the variable then. A later change of those takes precedence.
	Setting string `json:"setting,omitempty"`
}

// isCarried reports whether a promotion applies SET GLOBAL of the variable name.
func isCarried(name string) bool {
	return !hostVariablePattern.MatchString(name) && !actionVariablePattern.MatchString(name) && selectRequired([]string{name})[name] == ""
}

func (s *server) readGlobals(ctx context.Context) (map[string]string, error) {
	globals := map[string]string{}
	if err := session.ReadVariables(ctx, s.admin, "global_variables", globals); err != nil {
		return nil, err
	}
	for name, value := range globals {
		if len(value) >= maxShownValueSize && !strings.HasPrefix(name, "gtid_") {
			if err := selectGlobals(ctx, s.admin, []string{name}, globals); err != nil {
				return nil, err
			}
		}
	}
	return globals, nil
}

// setGlobals attempts every assignment. It sorts each character set before the collation that it resets.
func (s *server) setGlobals(ctx context.Context, values map[string]string) error {
	return s.setVariables(ctx, "GLOBAL", values)
}

func (s *server) setVariables(ctx context.Context, scope string, values map[string]string) (err error) {
	for _, name := range slices.Sorted(maps.Keys(values)) {
		// The server shows NULL as "", and some variables accept only one of the two.
		if values[name] != "" || s.runStatements(ctx, "SET "+scope+" "+name+" = NULL") != nil {
			err = errors.Join(err, s.runStatements(ctx, "SET "+scope+" "+name+" = "+session.FormatValue(values[name])))
		}
	}
	return err
}

// assignments describes the SET statements of one run of a server.
type assignments struct {
	// globals has all variables, and changedNames those that have another value than at the start or at the adoption.
	globals      map[string]string
	changedNames []string
	// unloggedAt is the value for assignmentKey. The server records the time of a session's assignment too, wherever that has run.
	unloggedAt string
}

func (s *server) readAssignments(ctx context.Context) (found assignments, err error) {
	baseline := s.baseline.Load()
	if baseline == nil {
		return found, errNotPrimary
	}
	times, err := readPairs(ctx, s.admin, "SELECT VARIABLE_NAME, UNIX_TIMESTAMP(SET_TIME) FROM performance_schema.variables_info WHERE VARIABLE_SOURCE IN ('DYNAMIC', 'PERSISTED')")
	if err != nil {
		return found, err
	}
	found.unloggedAt = s.UUID + " " + times["sql_log_bin"]
	found.globals, err = s.readGlobals(ctx)
	if own := s.ownPacketLimit.Load(); own != nil && found.globals[packetLimitName] == strconv.Itoa(minClonePacketSize) {
		found.globals[packetLimitName] = *own
	}
	for _, name := range slices.Sorted(maps.Keys(times)) {
		value, isGlobal := found.globals[name]
		// A baseline has a long value as the Performance Schema shows it.
		if expected := (*baseline)[name]; isGlobal && value != expected && (len(expected) < maxShownValueSize || !strings.HasPrefix(value, expected)) {
			found.changedNames = append(found.changedNames, name)
		}
	}
	return found, err
}

func (c *capture) readGlobals(ctx context.Context, previous, changes txlog.Properties) error {
	found, err := c.server.readAssignments(ctx)
	if err != nil {
		return err
	}
	names := slices.DeleteFunc(found.changedNames, func(name string) bool { return !isCarried(name) })
	if (found.globals[schedulerName] == "ON") != c.hasScheduler {
		names = append(names, schedulerName)
	}
	values := map[string]string{}
	for _, name := range names {
		changed, isKnown := decodeChangedGlobal(previous[globalPrefix+name])
		if !isKnown || changed.Value != found.globals[name] {
			changed = changedGlobal{Value: found.globals[name], Setting: getSetting(c.settings, name)}
		}
		encoded, _ := json.Marshal(changed) // It has only strings.
		values[name] = string(encoded)
	}
	replacePrefix(changes, previous, globalPrefix, values)
	changes[assignmentKey] = found.unloggedAt
	if known := previous[assignmentKey]; c.needsComparison.Swap(false) || strings.HasPrefix(known, c.server.UUID) && known != found.unloggedAt {
		changes[comparisonPrefix] = newComparisonID()
	}
	for table := range c.uncertainTables.Range {
		c.uncertainTables.Delete(table)
		changes[comparisonPrefix+table.(string)] = newComparisonID()
	}
	return nil
}

func decodeChangedGlobal(text string) (changed changedGlobal, isValid bool) {
	err := json.Unmarshal([]byte(text), &changed)
	return changed, err == nil
}

// getSetting returns the value for the variable name in a result of mergeSettings.
func getSetting(settings map[string]string, name string) string {
	if name == "time_zone" {
		name = "default_time_zone"
	}
	return settings[toOptionName(name)] + settings["loose-"+toOptionName(name)]
}

// restoreGlobals gives a new primary the last one's changes, and undoes its own: those of an earlier epoch, and those for its applier.
// It returns the value for assignmentKey.
func (e *Engine) restoreGlobals(ctx context.Context, running *server, properties txlog.Properties) (unloggedAt string, err error) {
	found, err := running.readAssignments(ctx)
	if err != nil {
		return "", err
	}
	values := map[string]string{}
	for _, name := range found.changedNames {
		if value, exists := (*running.baseline.Load())[name]; exists && isCarried(name) {
			values[name] = value
		}
	}
	maps.Copy(values, e.selectChangedGlobals(properties))
	maps.DeleteFunc(values, func(name, value string) bool {
		current, exists := found.globals[name]
		return !exists || current == value || name == schedulerName
	})
	// The server adjusts some values to others, such as innodb_io_capacity to innodb_io_capacity_max.
	for range 2 {
		err = running.setGlobals(ctx, values)
	}
	return found.unloggedAt, err
}

// selectChangedGlobals returns the results of SET GLOBAL that no later change of the resource's settings has replaced.
func (e *Engine) selectChangedGlobals(properties txlog.Properties) map[string]string {
	values, settings := map[string]string{}, e.mergeSettings()
	for name, text := range selectPrefix(properties, globalPrefix) {
		if changed, isValid := decodeChangedGlobal(text); isValid && (isCarried(name) || name == schedulerName) && changed.Setting == getSetting(settings, name) {
			values[name] = changed.Value
		}
	}
	return values
}

// persistChangedGlobals precedes the restart of a detach. It also replaces what the server has persisted as an earlier primary.
func (e *Engine) persistChangedGlobals(ctx context.Context) error {
	if err := e.openLog(); err != nil || e.log.Load() == nil {
		return err
	}
	values := e.selectChangedGlobals(e.log.Load().GetProperties())
	if len(values) == 0 && !files.IsPresent(e.getPath(persistedFileName)) {
		return nil
	}
	running, err := e.getReadyServer()
	if err != nil || running.admin.PingContext(ctx) != nil {
		running, err = e.ensureServer(ctx)
	}
	if err != nil {
		return err
	}
	// A persisted character set conflicts with the option file's collation, so a collation stands for it.
	if charset := values["character_set_server"]; charset != "" && values["collation_server"] == "" {
		var collation string
		if err := running.admin.QueryRowContext(ctx, "SELECT DEFAULT_COLLATE_NAME FROM information_schema.CHARACTER_SETS WHERE CHARACTER_SET_NAME = ?", charset).Scan(&collation); err != nil {
			return err
		}
		values["collation_server"] = collation
	}
	delete(values, "character_set_server")
	names, err := running.listNames(ctx, "SELECT VARIABLE_NAME FROM performance_schema.persisted_variables "+
		"JOIN performance_schema.variables_info USING (VARIABLE_NAME) WHERE SET_TIME IS NOT NULL")
	for _, name := range names {
		if isCarried(name) || name == schedulerName {
			err = errors.Join(err, running.runStatements(ctx, "RESET PERSIST "+name))
		}
	}
	err = errors.Join(err, running.setVariables(ctx, "PERSIST_ONLY", values))
	// A start applies them in the order of their assignment, and limits the capacity to the maximum that it has by then.
	const capacityName = "innodb_io_capacity"
	capacity, _ := strconv.ParseUint(values[capacityName], 10, 64) // It is 0 if it has not changed.
	if previous, _ := strconv.ParseUint(running.Defaults[capacityName], 10, 64); capacity > previous {
		err = errors.Join(err, running.setVariables(ctx, "PERSIST_ONLY", map[string]string{capacityName: values[capacityName]}))
	}
	if isServerError(err) {
		slog.Error("the detached server will lack some values of SET GLOBAL", "resource", e.Resource.Name, "error", err)
		return nil
	}
	return err
}

// needsScheduler reports whether a new primary runs scheduled events.
func (e *Engine) needsScheduler(properties txlog.Properties) bool {
	if value, isChanged := e.selectChangedGlobals(properties)[schedulerName]; isChanged {
		return value == "ON"
	}
	return e.hasEventScheduler()
}
