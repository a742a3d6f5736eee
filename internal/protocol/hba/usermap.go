package hba

import (
	"context"

	"github.com/jackc/pgx/v5/pgxpool"
)

// userMapQuery lets the server evaluate the regular expressions. From version 16 on, the role of a line without \1 can be all, a group or a pattern.
const userMapQuery = `
WITH RECURSIVE memberships(oid) AS (
	SELECT oid FROM pg_authid WHERE rolname = $3::text::name
	UNION SELECT roleid FROM pg_auth_members JOIN memberships ON member = memberships.oid),
lines AS MATERIALIZED (
	SELECT pg_username AS token, CASE WHEN sys_name LIKE '/%' THEN regexp_match($2::text, substr(sys_name, 2)) WHEN sys_name = $2 THEN '{NULL}' END AS groups
	FROM pg_ident_file_mappings WHERE map_name = $1::text AND error IS NULL)
SELECT EXISTS (SELECT FROM lines WHERE groups IS NOT NULL AND CASE
	WHEN strpos(token, '\1') > 0 THEN overlay(token PLACING groups[1] FROM strpos(token, '\1') FOR 2) = $3
	WHEN token = $3 OR current_setting('server_version_num')::int < 160000 THEN token = $3
	WHEN token LIKE '+%' THEN substr(token, 2) IN (SELECT rolname FROM pg_authid JOIN memberships USING (oid))
	WHEN token LIKE '/%' THEN $3 ~ substr(token, 2)
	ELSE token = 'all' END)`

// MatchesUser reports whether the rule lets a client that has proved systemName, a system user or a certificate's name, log in as role.
func (r Rule) MatchesUser(ctx context.Context, admin *pgxpool.Pool, systemName, role string) (isMatch bool, err error) {
	mapName := r.GetOption("map")
	if mapName == "" {
		return systemName == role, nil
	}
	err = admin.QueryRow(ctx, userMapQuery, mapName, systemName, role).Scan(&isMatch)
	return isMatch, err
}
