package session

import (
	"io"
	"slices"

	"siteshift.example/siteshift/internal/protocol/gatewire"
)

// privilegeVersionQuery returns a value that changes with any role, membership, or privilege on a database or a setting.
const privilegeVersionQuery = `
SELECT concat_ws(' ', count(*), sum(xmin::text::int8)) FROM (
	SELECT xmin FROM pg_authid UNION ALL SELECT xmin FROM pg_auth_members UNION ALL SELECT xmin FROM pg_database
	UNION ALL SELECT xmin FROM pg_parameter_acl) AS versions`

// renamedRoleQuery returns a row if the role of SET ROLE or SET SESSION AUTHORIZATION no longer has the name that the setting holds.
const renamedRoleQuery = `
SELECT 'renamed' WHERE pg_catalog.current_setting('role') OPERATOR(pg_catalog.<>) ALL (ARRAY['none', current_user::pg_catalog.text])
	OR pg_catalog.current_setting('session_authorization') OPERATOR(pg_catalog.<>) session_user::pg_catalog.text`

const (
	codeInsufficientPrivilege = "42501"
	codeUndefinedObject       = "42704"
)

// checkPrivileges fails if the session has lost a privilege that its restore needs. It repeats the assignments for one
// transaction, once for each version, a result of privilegeVersionQuery.
func (s *Session) checkPrivileges(server io.ReadWriter, version string) error {
	isAssigned := func(captured setting) bool {
		return s.privilegedNames[captured.Name] || captured.Name == "role" && captured.Value != "none" ||
			captured.Name == "session_authorization" && captured.Value != s.state.Credential.User
	}
	if version == s.checkedPrivilegeVersion || !slices.ContainsFunc(s.state.Settings, isAssigned) && !s.hasTemporaryTables {
		return nil
	}
	const assignQuery = "SELECT WHERE pg_catalog.set_config($1, $2, true) IS NULL"
	var requests batch
	requests.closeInternalStatement()
	s.beginRestoreTransaction(&requests)
	requests.addQuery(renamedRoleQuery)
	for _, name := range []string{"session_authorization", "role"} {
		requests.addQuery("SELECT WHERE pg_catalog.set_config($1, NULL, true) IS NULL", name)
	}
	for _, captured := range slices.SortedStableFunc(slices.Values(s.state.Settings), compareSettingOrder) {
		if isAssigned(captured) || captured.Name == "role" {
			requests.addQuery(assignQuery, captured.Name, captured.Value)
		}
	}
	if s.hasTemporaryTables {
		requests.addQuery("SELECT WHERE NOT pg_catalog.has_database_privilege(pg_catalog.current_database(), 'TEMPORARY')")
	}
	result, err := s.runTransaction(server, &requests)
	switch {
	case hasErrorCode(err, codeUndefinedObject) || len(result.rows) > 0 && len(result.rows[0]) > 0:
		return &gatewire.ImmovableError{Reason: "a role that has been renamed or dropped since the session assumed it"}
	case hasErrorCode(err, codeInsufficientPrivilege) || len(result.rows) > 0:
		return &gatewire.ImmovableError{Reason: "a role, a setting or temporary tables for which it has lost the privilege, or a setting that only its SET ROLE permits"}
	case result.err != nil:
		err = nil // The restore decides.
	default:
		s.checkedPrivilegeVersion = version
	}
	return err
}
