package session

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/protocol/pgwire"
)

// ALTER ROLE and ALTER DATABASE change the defaults of later logins only, and a move is such a login. The gate
// undoes those changes with startup options, which unlike a SET also give RESET its value.

const (
	// defaultsQuery returns the fields of scopedDefault for the roles in $1, weakest first, and the OIDs of those and of the
	// databases in $2. The catalog is shared between databases, so its text has no fixed encoding.
	defaultsQuery = `
WITH roles AS (SELECT oid, decode(replace(rolname, E'\\', E'\\\\'), 'escape') AS name FROM pg_authid WHERE rolname = ANY ($1::text[]::name[])),
databases AS (SELECT oid, decode(replace(datname, E'\\', E'\\\\'), 'escape') AS name FROM pg_database)
(SELECT roles.name, databases.name, decode(replace(assignment, E'\\', E'\\\\'), 'escape'), 0::oid
	FROM pg_db_role_setting JOIN (TABLE roles UNION ALL SELECT 0::oid, NULL) AS roles ON roles.oid = setrole
		LEFT JOIN databases ON databases.oid = setdatabase, unnest(setconfig) AS assignment
	ORDER BY setrole <> 0, setdatabase <> 0)
UNION ALL SELECT name, NULL, NULL, oid FROM roles
UNION ALL SELECT NULL, name, NULL, oid FROM databases WHERE name = ANY ($2::bytea[])`

	// serverSettingsQuery returns the fields of serverSetting. The agent's own session may override a value of the files.
	serverSettingsQuery = `
SELECT name, '', coalesce(CASE WHEN source IN ('default', 'environment variable', 'configuration file', 'command line') THEN reset_val END, configured, boot_val),
	CASE WHEN context NOT IN ('user', 'backend') THEN array(SELECT rolname::text FROM pg_authid WHERE rolsuper) END
FROM (SELECT lower(name) AS name, source, reset_val, boot_val, context FROM pg_settings) AS listed
	FULL JOIN (SELECT lower(name) AS name, setting AS configured FROM pg_file_settings WHERE applied) AS files USING (name)
WHERE name <> 'client_encoding' OR configured IS NOT NULL
UNION ALL SELECT 'client_encoding', datname::text, pg_encoding_to_char(encoding)::text, NULL FROM pg_database
UNION ALL SELECT 'role', '', 'none', NULL
ORDER BY 2`
)

// privilegedResultSettings are the settings of superusers that change the result of a statement. The others control
// logging, statistics and resources, for which a moved session takes the new default.
var privilegedResultSettings = []string{"session_replication_role", "lo_compat_privileges", "allow_system_table_mods", "event_triggers"}

// objectSettings name an object. If that is missing, a login ignores the default, but fails on the startup option.
var objectSettings = []string{"default_tablespace", "temp_tablespaces", "default_text_search_config", "default_table_access_method", "role"}

var optionEscaper = strings.NewReplacer(`\`, `\\`, " ", `\ `, "\t", "\\\t", "\n", "\\\n", "\r", "\\\r", "\f", "\\\f", "\v", "\\\v")

// scopedDefault is an assignment of the form name=value. A nil Role or Database matches all.
// Without an Assignment, it gives the OID of its one Role or Database.
type scopedDefault struct {
	Role, Database, Assignment []byte
	OID                        uint32
}

// loginCatalog is what the shared catalogs hold for one login.
type loginCatalog struct {
	defaults []setting
	identity loginIdentity
}

// serverSetting is the value of a setting for a login that has no default for it.
type serverSetting struct {
	// Database is empty if the value is the same in all.
	Name, Database string
	Value          *string
	// PermittedRoles is nil if every role may change the setting.
	PermittedRoles []string
}

func queryRows[T any](d *Driver, query string, arguments ...any) ([]T, error) {
	ctx, cancel := context.WithTimeout(context.Background(), adminTimeout)
	defer cancel()
	rows, err := d.QueryAsAdmin(ctx, query, arguments...)
	if err != nil {
		return nil, err
	}
	return pgx.CollectRows(rows, pgx.RowToStructByPos[T])
}

// queryDefaults runs defaultsQuery for logins.
func (d *Driver) queryDefaults(logins []login) ([]scopedDefault, error) {
	var roles []string
	var databases [][]byte
	for _, each := range logins {
		roles, databases = append(roles, each.User), append(databases, truncateName([]byte(each.Database)))
	}
	return queryRows[scopedDefault](d, defaultsQuery, roles, databases)
}

func (s *Session) isInScope(row scopedDefault) bool {
	matchesName := func(scope []byte, name string) bool {
		return scope == nil || bytes.Equal(scope, truncateName([]byte(name)))
	}
	return matchesName(row.Role, s.state.Credential.User) && matchesName(row.Database, s.state.Database)
}

// selectDefaults returns those of all that a login of the session gets.
func (s *Session) selectDefaults(all []scopedDefault) (defaults []setting) {
	for _, candidate := range slices.Backward(all) {
		if candidate.Assignment == nil || !s.isInScope(candidate) {
			continue
		}
		if name, value, _ := strings.Cut(string(candidate.Assignment), "="); findSetting(defaults, name) < 0 {
			defaults = append(defaults, setting{Name: name, Value: value})
		}
	}
	return defaults
}

func (s *Session) readLoginCatalog() (loginCatalog, error) {
	s.driver.connectingLogins.Store(s, s.getLogin())
	defer s.driver.connectingLogins.Delete(s)
	all, err := s.driver.defaultReads.Run(s.ctx, func() ([]scopedDefault, error) {
		var logins []login
		for _, connecting := range s.driver.connectingLogins.Range {
			logins = append(logins, connecting.(login))
		}
		return s.driver.queryDefaults(logins)
	})
	if err != nil {
		return loginCatalog{}, fmt.Errorf("%w: read the defaults of the role and the database: %w", driver.ErrServerUnavailable, err)
	}
	return loginCatalog{s.selectDefaults(all), s.selectIdentity(all)}, nil
}

// findServerSetting returns the zero value for a custom setting that no configuration file has.
func (s *Session) findServerSetting(settings []serverSetting, name string) serverSetting {
	for _, candidate := range settings {
		if strings.EqualFold(candidate.Name, name) && (candidate.Database == "" || candidate.Database == s.state.Database) {
			return candidate
		}
	}
	return serverSetting{}
}

// formatDefaultOptions returns the startup options that give a login with the current defaults those of the session's
// first login. It returns a *gatewire.ImmovableError if there are no such options.
func (s *Session) formatDefaultOptions(current []setting) (options string, err error) {
	original := s.state.LoginDefaults
	if s.IsLoggedIn() && !s.state.HasLoginDefaults {
		return "", &gatewire.ImmovableError{Reason: "no record of the defaults of its login"}
	}
	if !s.IsLoggedIn() || slices.Equal(original, current) {
		return "", nil
	}
	server, err := s.driver.settingReads.Run(s.ctx, func() ([]serverSetting, error) { return queryRows[serverSetting](s.driver, serverSettingsQuery) })
	if err != nil {
		return "", fmt.Errorf("%w: read the server's settings: %w", driver.ErrServerUnavailable, err)
	}
	for index, changed := range slices.Concat(original, current) {
		isAdded := index >= len(original)
		if isAdded && findSetting(original, changed.Name) >= 0 || !isAdded && slices.Contains(current, changed) {
			continue
		}
		base := s.findServerSetting(server, changed.Name)
		isPermitted := base.PermittedRoles == nil || slices.Contains(base.PermittedRoles, s.state.Credential.User)
		switch {
		case !isPermitted && !slices.Contains(privilegedResultSettings, base.Name):
			continue
		case !isPermitted, isAdded && base.Value == nil && findSetting(s.state.Settings, changed.Name) < 0:
			return "", &gatewire.ImmovableError{Reason: fmt.Sprintf("a default of %s that a new login cannot get", changed.Name)}
		case isAdded && base.Value == nil:
			changed.Value = ""
		case isAdded:
			changed.Value = *base.Value
		}
		options += "-c " + optionEscaper.Replace(changed.Name+"="+changed.Value) + " "
	}
	return options, nil
}

// connectWithLoginDefaults is connectServer with the defaults and the identity of the session's first login, which it records.
func (s *Session) connectWithLoginDefaults(dial driver.Dialer) (server io.ReadWriter, greeting []byte, err error) {
	before, err := s.readLoginCatalog()
	if err == nil {
		err = s.checkIdentity(before.identity)
	}
	if err == nil {
		s.defaultOptions, err = s.formatDefaultOptions(before.defaults)
	}
	if err == nil {
		server, greeting, err = s.connectServer(dial)
	}
	if s.defaultOptions != "" && isInvalidOption(err) && s.removeObjectDefault(before.defaults) {
		return s.connectWithLoginDefaults(dial)
	}
	if err != nil {
		return nil, nil, err
	}
	after, err := s.readLoginCatalog()
	if err == nil && (!slices.Equal(before.defaults, after.defaults) || before.identity != after.identity) {
		err = fmt.Errorf("%w: the role, the database or their defaults changed during the login", driver.ErrServerUnavailable)
	}
	if err == nil && !s.IsLoggedIn() {
		s.state.LoginDefaults, s.state.HasLoginDefaults = after.defaults, true
	}
	if err == nil {
		s.state.Identity = after.identity
	}
	return server, greeting, err
}

func isInvalidOption(err error) bool {
	const codeInvalidParameterValue = "22023"
	return hasErrorCode(err, codeInvalidParameterValue) || hasErrorCode(err, codeUndefinedObject) || hasErrorCode(err, codeInsufficientPrivilege)
}

// removeObjectDefault forgets one of the objectSettings that has needed an option, and reports whether there was one. If the
// first login did apply it, the captured settings still have its value.
func (s *Session) removeObjectDefault(current []setting) bool {
	for _, name := range objectSettings {
		if index := findSetting(s.state.LoginDefaults, name); index >= 0 && !slices.Contains(current, s.state.LoginDefaults[index]) {
			s.state.LoginDefaults = slices.Delete(s.state.LoginDefaults, index, index+1)
			return true
		}
	}
	return false
}

// prependOptions returns the valid startup packet with options before its own, which therefore override them.
func prependOptions(packet []byte, options string) []byte {
	if options == "" {
		return packet
	}
	fields := append([]string{"options", ""}, strings.Split(string(packet[pgwire.StartupHeaderSize:]), "\x00")...)
	// The server uses only the last parameter with this name.
	for index := 0; fields[index] != ""; index += 2 {
		if fields[index] == "options" {
			fields[index+1] = options + fields[index+1]
		}
	}
	packet = append(bytes.Clone(packet[:pgwire.StartupHeaderSize]), strings.Join(fields, "\x00")...)
	binary.BigEndian.PutUint32(packet, uint32(len(packet)))
	return packet
}
