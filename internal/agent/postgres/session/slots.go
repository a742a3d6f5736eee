package session

import (
	"bytes"
	"slices"

	"siteshift.example/siteshift/internal/agent/gate/driver"
)

// connectionLimitsQuery returns the fields of connectionLimit. It counts the agent's own connections, and the slots of superusers as taken.
const connectionLimitsQuery = `
WITH clients AS MATERIALIZED (SELECT usesysid, datid FROM pg_stat_get_activity(NULL) WHERE backend_type = 'client backend')
SELECT NULL::bytea, NULL::bytea, current_setting('max_connections')::int - current_setting('superuser_reserved_connections')::int
	- coalesce(current_setting('reserved_connections', true)::int, 0) - count(*) FROM clients
UNION ALL SELECT decode(replace(rolname, E'\\', E'\\\\'), 'escape'), NULL, rolconnlimit - (SELECT count(*) FROM clients WHERE usesysid = oid)
	FROM pg_authid WHERE rolconnlimit >= 0
UNION ALL SELECT NULL, decode(replace(datname, E'\\', E'\\\\'), 'escape'), datconnlimit - (SELECT count(*) FROM clients WHERE datid = oid)
	FROM pg_database WHERE datconnlimit >= 0`

// connectionLimit applies to the sessions of Role and Database, of which nil matches all.
type connectionLimit struct {
	Role, Database []byte
	FreeCount      int
}

func (l connectionLimit) matchesKey(slotKey []byte) bool {
	role, database, _ := bytes.Cut(slotKey, []byte{0})
	return (l.Role == nil || bytes.Equal(l.Role, role)) && (l.Database == nil || bytes.Equal(l.Database, database))
}

var _ driver.SlotUser = (*Session)(nil)

// GetSlotKey implements driver.SlotUser.
func (s *Session) GetSlotKey() []byte {
	return slices.Concat(truncateName([]byte(s.state.Credential.User)), []byte{0}, truncateName([]byte(s.state.Database)))
}

// HasSpareSlot implements driver.SlotUser.
func (s *Session) HasSpareSlot(keptKeys [][]byte) (bool, error) {
	limits, err := s.driver.limitReads.Run(s.ctx, func() ([]connectionLimit, error) { return queryRows[connectionLimit](s.driver, connectionLimitsQuery) })
	ownKey := s.GetSlotKey()
	return !slices.ContainsFunc(limits, func(limit connectionLimit) bool {
		if !limit.matchesKey(ownKey) {
			return false
		}
		keptCount := len(keptKeys) - len(slices.DeleteFunc(slices.Clone(keptKeys), limit.matchesKey))
		return keptCount > 0 && limit.FreeCount <= keptCount
	}), err
}
