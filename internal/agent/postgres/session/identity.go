package session

import (
	"fmt"

	"siteshift.example/siteshift/internal/protocol/gatewire"
)

// loginIdentity holds the objects behind the names of a login. A server process keeps them, whereas a new login resolves the names
// again. A zero field is unknown.
type loginIdentity struct{ RoleOID, DatabaseOID uint32 }

// selectIdentity returns the objects that the names of the session's login have in rows.
func (s *Session) selectIdentity(rows []scopedDefault) (identity loginIdentity) {
	for _, row := range rows {
		switch {
		case row.Assignment != nil || !s.isInScope(row):
		case row.Role != nil:
			identity.RoleOID = row.OID
		default:
			identity.DatabaseOID = row.OID
		}
	}
	return identity
}

// checkIdentity returns a *gatewire.ImmovableError if a name of the session's login has passed to another object.
func (s *Session) checkIdentity(current loginIdentity) error {
	isReplaced := func(original, current uint32) bool { return original != 0 && current != 0 && original != current }
	switch original := s.state.Identity; {
	case isReplaced(original.RoleOID, current.RoleOID):
		return &gatewire.ImmovableError{Reason: fmt.Sprintf("a role whose name %q now belongs to another role", s.state.Credential.User)}
	case isReplaced(original.DatabaseOID, current.DatabaseOID):
		return &gatewire.ImmovableError{Reason: fmt.Sprintf("a database whose name %q now belongs to another database", s.state.Database)}
	}
	return nil
}
