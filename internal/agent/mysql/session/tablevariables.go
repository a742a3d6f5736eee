package session

import "siteshift.example/siteshift/internal/protocol/mysqlwire"

// tableVariableNames are the variables that the server reads when it opens a table with a generated column, a default expression or a
// CHECK. The open table then serves other sessions too, and a standby evaluates those expressions again under its global values.
var tableVariableNames = []string{"default_week_format", "div_precision_increment"}

// findTableVariableRefusal returns "" unless ok ends a request that has left one of tableVariableNames changed. A migration can set one
// and set it back, since a schema change reaches the standbys with its session's values.
func (s *Session) findTableVariableRefusal(ok mysqlwire.OK) string {
	if !s.hasChangedTableVariable || ok.Status&mysqlwire.StatusMoreResults != 0 {
		return ""
	}
	s.hasChangedTableVariable = false
	for _, name := range tableVariableNames {
		if value, isKnown := s.settings[name]; isKnown && value != s.server.Defaults[name] {
			return "under a session's own " + name + ", generated columns and checks have other results on a replica; set it in the resource's settings instead"
		}
	}
	return ""
}
