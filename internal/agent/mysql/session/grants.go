package session

import (
	"cmp"
	"database/sql"
	"errors"
	"regexp"
	"slices"
	"strings"

	mysqldriver "github.com/go-sql-driver/mysql"
)

// An open session keeps a role that has been revoked, and the privileges on its default schema. A new login gets neither.

const codeRoleNotGranted = 3530

var (
	// globalGrantPattern matches a line of SHOW GRANTS that admits to every schema, and schemaGrantPattern one that names a schema.
	globalGrantPattern = regexp.MustCompile(`^GRANT (.*, )?(ALL PRIVILEGES|SELECT|INSERT|UPDATE|DELETE|CREATE|DROP|REFERENCES|INDEX|ALTER|CREATE TEMPORARY TABLES|` +
		`LOCK TABLES|EXECUTE|(CREATE|SHOW) VIEW|(CREATE|ALTER) ROUTINE|EVENT|TRIGGER)(, .*)? ON \*\.\* `)
	schemaGrantPattern = regexp.MustCompile("^GRANT .*? ON (?:PROCEDURE |FUNCTION )?`((?:[^`]|``)*)`\\.")
	wildcardReplacer   = strings.NewReplacer(`\\_`, "_", `\\%`, "%", "_", ".", "%", ".*", "``", "`")
)

func quoteName(name string) string { return "`" + strings.ReplaceAll(name, "`", "``") + "`" }

// findGrantProblem returns "" unless the account has lost a role or the access to the default schema. It goes by the roles of the
// session's last login or capture, since only the session's own connection shows the current ones.
func (s *Session) findGrantProblem() string {
	index := strings.LastIndexByte(s.state.Account, '@')
	if index < 0 {
		return ""
	}
	query := "SHOW GRANTS FOR " + quoteName(s.state.Account[:index]) + "@" + quoteName(s.state.Account[index+1:])
	if roles := cmp.Or(s.state.Roles, s.activeRoles); roles != "NONE" {
		query += " USING " + roles
	}
	if s.findProblemInGrants(query) == "" {
		return ""
	}
	s.server.grants.Delete(query) // The shared read may precede a GRANT.
	return s.findProblemInGrants(query)
}

func (s *Session) findProblemInGrants(query string) string {
	read, _ := s.server.grants.LoadOrStore(query, new(sharedRead[[]string]))
	grants, err := read.(*sharedRead[[]string]).getValue(func([]string) (grants []string, err error) {
		err = scanColumns(s.ctx, s.server.Inspector, query, func(row []sql.RawBytes) { grants = append(grants, string(row[0])) })
		return grants, err
	})
	if failure, isAnswer := errors.AsType[*mysqldriver.MySQLError](err); isAnswer && failure.Number == codeRoleNotGranted {
		return "a role that has been revoked"
	}
	schema := s.state.Context.Schema
	if err != nil || schema == "" || strings.EqualFold(schema, "information_schema") ||
		slices.ContainsFunc(grants, func(grant string) bool { return mayAdmitToSchema(grant, schema) }) {
		return ""
	}
	return "a default schema on which its account no longer has a privilege"
}

// mayAdmitToSchema takes a line of SHOW GRANTS. It is true for any role, which the session may have activated since.
func mayAdmitToSchema(grant, schema string) bool {
	match := schemaGrantPattern.FindStringSubmatch(grant)
	if match == nil {
		return globalGrantPattern.MatchString(grant) || strings.HasPrefix(grant, "GRANT `")
	}
	isMatch, err := regexp.MatchString("(?is)^"+wildcardReplacer.Replace(regexp.QuoteMeta(match[1]))+"$", schema)
	return isMatch || err != nil
}
