package session

import "slices"

// fixedSettings has the value that a session must keep for each of these tracked variables, and the error for any other.
var fixedSettings = map[string]struct{ value, refusal string }{
	"binlog_format":           {"ROW", "a statement can have another result on a replica; leave binlog_format = ROW"},
	"sql_log_bin":             {"ON", "a write with sql_log_bin = 0 would not be replicated; if this is a dump, create it with --set-gtid-purged=OFF"},
	"sql_require_primary_key": {"ON", "the replicas would order the rows of a table without a primary key differently; leave sql_require_primary_key = ON"},
}

// unreplicatedNames are the variables that change the result of a schema change, and that the binary log lacks. A session must keep their global values.
var unreplicatedNames = []string{"default_week_format", "div_precision_increment", "innodb_ft_enable_stopword", "innodb_ft_user_stopword_table"}

// findRefusal returns "" unless the session must end because the variable name has value.
func (s *Session) findRefusal(name, value string) string {
	if slices.Contains(unreplicatedNames, name) && value != s.server.Defaults[name] {
		return "a schema change under a session's own " + name + " has another result on a replica; set it in the resource's settings instead"
	}
	if fixed := fixedSettings[name]; value != fixed.value {
		return fixed.refusal
	}
	return ""
}
