package session

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/jackc/pgx/v5"

	"siteshift.example/siteshift/internal/protocol/gatewire"
)

const (
	// advisoryLocksQuery returns the process ID, whether the lock has a waiter, and the fields of advisoryLock. objsubid is 2 for a key of two integers.
	advisoryLocksQuery = `
SELECT pid, is_awaited, classid::int8 << 32 | objid::int8, objsubid = 2, mode = 'ShareLock' FROM (
	SELECT *, bool_or(NOT granted) OVER (PARTITION BY database, classid, objid, objsubid) AS is_awaited FROM pg_lock_status() WHERE locktype = 'advisory') AS locks
WHERE granted AND pid IS NOT NULL ORDER BY 3, 4, 5`
	temporarySlotsQuery = `SELECT active_pid, slot_name::text FROM pg_replication_slots WHERE temporary AND active_pid IS NOT NULL`

	refusedLoginsQuery = `
SELECT * FROM unnest($1::text[], $2::text[]) AS logins(role, database) WHERE NOT EXISTS (
	SELECT FROM pg_authid, pg_database WHERE rolname = role::name AND datname = database::name AND rolcanlogin AND datallowconn
		AND has_database_privilege(pg_authid.oid, pg_database.oid, 'CONNECT'))`
)

type login struct{ User, Database string }

// temporarySlot is a replication slot that ends with its server process.
type temporarySlot struct {
	PID  int
	Name string
}

// survey is what the agent's own connection reads for all sessions at once.
type survey struct {
	locksByPID map[int][]advisoryLock
	// awaitedPIDs is true for the holder of a lock that has a waiter.
	awaitedPIDs map[int]bool
	// refusedLogins have succeeded earlier, and would fail now with any password.
	refusedLogins  []login
	defaults       []scopedDefault
	temporarySlots []temporarySlot
	// privilegeVersions has the one row of privilegeVersionQuery.
	privilegeVersions []struct{ Version string }
}

func (d *Driver) readSurvey() (result survey, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), adminTimeout)
	defer cancel()
	rows, err := d.QueryAsAdmin(ctx, advisoryLocksQuery)
	if err != nil {
		return result, err
	}
	var pid int
	var lock advisoryLock
	var isAwaited bool
	result.locksByPID, result.awaitedPIDs = map[int][]advisoryLock{}, map[int]bool{}
	_, err = pgx.ForEachRow(rows, []any{&pid, &isAwaited, &lock.Key, &lock.IsPair, &lock.IsShared}, func() error {
		result.locksByPID[pid] = append(result.locksByPID[pid], lock)
		result.awaitedPIDs[pid] = result.awaitedPIDs[pid] || isAwaited
		return nil
	})
	if err != nil {
		return result, err
	}
	var users, databases []string
	var logins []login
	for known := range d.logins.Range {
		logins = append(logins, known.(login))
		users, databases = append(users, known.(login).User), append(databases, known.(login).Database)
	}
	rows, err = d.QueryAsAdmin(ctx, refusedLoginsQuery, users, databases)
	if err == nil {
		result.refusedLogins, err = pgx.CollectRows(rows, pgx.RowToStructByPos[login])
	}
	if err == nil {
		result.defaults, err = d.queryDefaults(logins)
	}
	if err == nil {
		result.temporarySlots, err = queryRows[temporarySlot](d, temporarySlotsQuery)
	}
	if err == nil {
		result.privilegeVersions, err = queryRows[struct{ Version string }](d, privilegeVersionQuery)
	}
	return result, err
}

// applySurvey captures the session's locks, and fails if no server would accept its login. It returns the defaults of that login.
func (s *Session) applySurvey(server io.ReadWriter, reads captureReads) ([]setting, error) {
	current, err := reads.awaitSurvey(s.ctx)
	if err != nil {
		return nil, newBlockingError("advisory locks that could not be listed: %s", s.driver.RedactError(err))
	}
	s.surveyedPrivilegeVersion = current.privilegeVersions[0].Version
	s.hasAwaitedLock = current.awaitedPIDs[s.process.getPID()]
	if err := s.captureLocks(server, slices.Clone(current.locksByPID[s.process.getPID()])); err != nil {
		return nil, err
	}
	for _, slot := range current.temporarySlots {
		if slot.PID == s.process.getPID() {
			return nil, newBlockingError("the temporary replication slot %q", slot.Name)
		}
	}
	if own := s.getLogin(); slices.Contains(current.refusedLogins, own) {
		return nil, &gatewire.ImmovableError{Reason: fmt.Sprintf("a role that may no longer connect to database %q", own.Database)}
	}
	return s.selectDefaults(current.defaults), s.checkIdentity(s.selectIdentity(current.defaults))
}

func (s *Session) getLogin() login { return login{s.state.Credential.User, s.state.Database} }
