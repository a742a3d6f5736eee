package session

import (
	"cmp"
	"errors"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"siteshift.example/siteshift/internal/agent/postgres/session/sqlscan"
	"siteshift.example/siteshift/internal/agent/postgres/session/storedcode"
)

// These run under the client's search_path, so they qualify every name. $1 lists setting names.
const (
	// listedSettingsQuery includes the names in $2, the floating-point settings, and the defaults that the session may set again.
	listedSettingsQuery = `
SELECT kind, name, pg_catalog.current_setting(name), CASE WHEN is_restored THEN source ELSE 'unchanged' END
	FROM (SELECT CASE WHEN vartype OPERATOR(pg_catalog.=) 'real' THEN 'real' ELSE 'setting' END, name,
		CASE WHEN source OPERATOR(pg_catalog.=) 'session' AND context OPERATOR(pg_catalog.<>) 'user' THEN 'privileged' ELSE source END,
		source OPERATOR(pg_catalog.=) 'session'
		OR source OPERATOR(pg_catalog.=) ANY ('{global,database,user,database user}') AND context OPERATOR(pg_catalog.=) 'user'
		OR name OPERATOR(pg_catalog.=) ANY (pg_catalog.string_to_array($2, ' '))
		FROM pg_catalog.pg_show_all_settings()) AS settings(kind, name, source, is_restored)
	WHERE is_restored OR kind OPERATOR(pg_catalog.=) 'real' OR name OPERATOR(pg_catalog.=) ANY (pg_catalog.string_to_array($1, ' '))`
	namedSettingsQuery = `SELECT 'setting', name, pg_catalog.current_setting(name, true), '' FROM pg_catalog.string_to_table($1, ' ') AS name`
)

// The OIDs of current_setting(text, bool) and set_config, which are the same in every version.
const (
	currentSettingOID = 3294
	setConfigOID      = 2078
)

type setting struct {
	Name, Value string
	// IsImplicit marks a value that may be a default. It is set only if the next server's differs.
	IsImplicit bool
}

var (
	// settingOrder places client_encoding first, since the other values are in that encoding, and the
	// changes of identity last, since they may drop the privilege to change a setting.
	settingOrder = map[string]int{"client_encoding": -1, "session_authorization": 1, "role": 2}
	// reloadableSettings are restored whatever their source, so each capture has to read them: a reload changes them without any SQL.
	reloadableSettings = append(parseSettingNames[:], "search_path", "default_transaction_isolation")
	// analysisSettings decide the constants of a prepared statement, and the server does not report their changes.
	analysisSettings = []string{"timezone_abbreviations", "array_nulls", "transform_null_equals", "lc_monetary"}
	// transactionSettings describe the capture's own transaction.
	transactionSettings = []string{"transaction_isolation", "transaction_read_only", "transaction_deferrable"}
)

func (s setting) followsReloads() bool {
	return s.IsImplicit && slices.Contains(reloadableSettings, s.Name)
}

// mayHaveOverriddenDefault reports whether SQL has named a setting that follows reloads. Only its source shows a SET to the same value.
func (s *Session) mayHaveOverriddenDefault() bool {
	return slices.ContainsFunc(s.state.Settings, func(captured setting) bool {
		return captured.followsReloads() && s.state.Effects.Names[strings.ToLower(captured.Name)]
	})
}

func findSetting(settings []setting, name string) int {
	return slices.IndexFunc(settings, func(candidate setting) bool { return strings.EqualFold(candidate.Name, name) })
}

// listSettingNames returns the names in the client's SQL and in the database's stored code.
func (s *Session) listSettingNames(code *storedcode.Code) []string {
	names := slices.AppendSeq(slices.Clone(code.SettingNames), maps.Keys(s.state.Effects.Names))
	slices.Sort(names)
	return slices.Compact(names)
}

func (s *Session) addSettingQueries(requests *batch, code *storedcode.Code) {
	names := s.listSettingNames(code)
	requests.addQuery(listedSettingsQuery, strings.Join(names, " "), strings.Join(reloadableSettings, " "))
	unlisted := append(slices.DeleteFunc(names, storedcode.IsBuiltinSetting), "session_authorization", "role")
	requests.addQuery(namedSettingsQuery, strings.Join(unlisted, " "))
}

func (s *Session) replaceSettings(server io.ReadWriter, rows []captureRow) (err error) {
	if s.process.realAddresses == nil {
		s.process.realAddresses = map[string]uintptr{}
	}
	s.state.Settings, s.defaultValues, s.privilegedNames = nil, map[string]string{}, map[string]bool{}
	for _, row := range rows {
		if _, isKnown := s.process.realAddresses[row.name]; row.kind == "real" && !isKnown {
			s.process.realAddresses[row.name] = 0
		}
		_, isDefault := s.defaultValues[row.name]
		switch {
		case row.value == nil || isDefault || slices.Contains(transactionSettings, row.name) || findSetting(s.state.Settings, row.name) >= 0:
		case row.detail == "unchanged":
			s.defaultValues[row.name] = string(row.value)
		default:
			s.privilegedNames[row.name] = row.detail == "privileged"
			isImplicit := row.detail != "session" && !s.privilegedNames[row.name]
			captured := setting{Name: row.name, Value: string(row.value), IsImplicit: isImplicit}
			// The next login gives a default all its digits.
			if row.kind == "real" && !isImplicit {
				if captured.Value, err = s.readExactValue(server, row.name, captured.Value); err != nil {
					return err
				}
			}
			s.state.Settings = append(s.state.Settings, captured)
			// The next server does not list the setting of a module until it has loaded that module.
			if !storedcode.IsBuiltinSetting(row.name) {
				s.state.Effects.addName(row.name)
			}
		}
	}
	return nil
}

// readSettingValues asks the server only for those of names that current, which may be nil, lacks. An undefined
// setting is nil. values is nil if the server rejects a query.
func (s *Session) readSettingValues(server io.ReadWriter, names []string, current *stateSnapshot) (values [][]byte, err error) {
	var requests batch
	var requestedIndexes []int
	for index, name := range names {
		if values = append(values, current.findValue(name)); values[index] != nil {
			continue
		}
		requestedIndexes = append(requestedIndexes, index)
		if !s.process.isReadOnlyByDefault {
			requests.addFunctionCall(currentSettingOID, name, "true")
			continue
		}
		// A function call takes its snapshot under the session's defaults.
		s.disableDeferrable(&requests)
		requests.addQuery("SELECT pg_catalog.current_setting($1, true)", name)
		requests.endTransaction()
	}
	results, err := s.runBatch(server, &requests)
	if err != nil {
		return nil, err
	}
	for resultIndex, result := range results {
		if len(result.rows) == 0 {
			return nil, nil
		}
		values[requestedIndexes[resultIndex]] = result.rows[0][0]
	}
	return values, nil
}

// updateNamedSettings reads only the settings with names, which takes a small fraction of the time
// that listing all takes. isCurrent is false if the server has to list them after all.
func (s *Session) updateNamedSettings(server io.ReadWriter, names []string, current *stateSnapshot) (isCurrent bool, err error) {
	values, err := s.readSettingValues(server, names, current)
	if values == nil {
		return false, err
	}
	for nameIndex, value := range values {
		name := names[nameIndex]
		defaultValue, isDefault := s.defaultValues[name]
		index := findSetting(s.state.Settings, name)
		_, isReal := s.process.realAddresses[name]
		if isReal {
			exact, err := s.readExactValue(server, name, string(value))
			if err != nil {
				return false, nil //nolint:nilerr // The listing shows whether the session has assigned the setting.
			}
			value = []byte(exact)
		} else if value != nil && sqlscan.IsBuiltinReal(name) {
			value = []byte(s.state.Effects.restoreDigits(name, string(value)))
		}
		switch {
		case value == nil || slices.Contains(transactionSettings, name) || isDefault && defaultValue == string(value):
		case index < 0 || name == "session_authorization" || sqlscan.IsThreshold(name) && !isReal: // The module may have been loaded since.
			return false, nil
		case s.state.Settings[index].Value == string(value):
		case name == "client_encoding" || isReal && s.state.Settings[index].IsImplicit:
			return false, nil
		default:
			s.state.Settings[index].Value, s.encodedState = string(value), nil
		}
	}
	return true, nil
}

// applySettings gives the server process the modules and the settings of the state.
func (s *Session) applySettings(server io.ReadWriter) error {
	var loads batch
	if err := s.loadMissingModules(&loads); err != nil {
		return err
	}
	expected, current := s.state.Settings, s.process.settings
	changed := slices.DeleteFunc(slices.Clone(expected), func(candidate setting) bool { return slices.Contains(current, candidate) })
	isRemoved := func(candidate setting) bool { return findSetting(expected, candidate.Name) < 0 }
	// A change that may need the login's privileges, resets another setting, or must yield to the next reload starts from the defaults.
	startsOver := len(current) > 0 && (len(loads.encoded) > 0 || slices.ContainsFunc(current, isRemoved) ||
		findSetting(changed, "session_authorization") >= 0 || slices.ContainsFunc(changed, setting.followsReloads))
	var err error
	if len(current) > 0 && !startsOver {
		err = s.callSetConfig(server, changed)
	} else {
		err = s.setAllSettings(server, loads, startsOver)
	}
	if _, isFromServer := errors.AsType[*pgconn.PgError](err); isFromServer && len(current) > 0 && !startsOver {
		err = s.setAllSettings(server, loads, true)
	}
	// The process may have prepared statements under an earlier capture.
	if err == nil && len(current) > 0 && !slices.Equal(selectSettings(current, analysisSettings), selectSettings(expected, analysisSettings)) {
		var discard batch
		discard.addQuery("DISCARD PLANS")
		_, err = s.runTransaction(server, &discard)
	}
	s.process.settings, s.process.modules = slices.Clone(expected), s.state.Modules
	return err
}

func selectSettings(settings []setting, names []string) []setting {
	return slices.DeleteFunc(slices.Clone(settings), func(candidate setting) bool { return !slices.Contains(names, candidate.Name) })
}

func compareSettingOrder(left, right setting) int {
	return cmp.Compare(settingOrder[left.Name], settingOrder[right.Name])
}

// callSetConfig is the cheap way to update a prepared server process inside the write stall.
func (s *Session) callSetConfig(server io.ReadWriter, changed []setting) error {
	var requests batch
	slices.SortStableFunc(changed, compareSettingOrder)
	for _, setting := range changed {
		requests.addFunctionCall(setConfigOID, setting.Name, setting.Value, "false")
	}
	results, err := s.runBatch(server, &requests)
	for _, result := range results {
		if result.err != nil {
			return result.err
		}
	}
	return err
}

func (s *Session) setAllSettings(server io.ReadWriter, loads batch, startsOver bool) error {
	var requests batch
	s.beginRestoreTransaction(&requests)
	if startsOver {
		requests.addQuery("RESET SESSION AUTHORIZATION")
		requests.addQuery("RESET ROLE")
		requests.addQuery("RESET ALL")
	}
	requests.encoded = append(requests.encoded, loads.encoded...)
	for _, setting := range slices.SortedStableFunc(slices.Values(s.state.Settings), compareSettingOrder) {
		query := `SELECT pg_catalog.set_config($1, $2, false)`
		if setting.IsImplicit {
			query += ` WHERE (pg_catalog.current_setting($1, true) OPERATOR(pg_catalog.=) $2) IS NOT TRUE`
		}
		requests.addQuery(query, setting.Name, setting.Value)
	}
	_, err := s.runTransaction(server, &requests)
	return err
}
