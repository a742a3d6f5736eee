package session

// fixedSettings has the value that a session must keep for each of these tracked variables, and the error for any other.
// Driver.RewriteRequest refuses such a change before it runs, unless it is dynamic SQL.
var fixedSettings = map[string]struct{ value, refusal string }{
	"binlog_format": {"ROW", "a statement can have another result on a replica; leave binlog_format = ROW"},
	"sql_log_bin":   {"ON", "a write with sql_log_bin = 0 would not be replicated; if this is a dump, create it with --set-gtid-purged=OFF"},
}

// GetRefusal returns the error for a session that changes sql_log_bin or binlog_format.
func GetRefusal(name string) string { return fixedSettings[name].refusal }

// findRefusal returns "" unless the session must end because the variable name has value.
func (*Session) findRefusal(name, value string) string {
	if fixed := fixedSettings[name]; value != fixed.value {
		return fixed.refusal
	}
	return ""
}
