package postgres

// privateLogSettings keep statements and values out of the server's log. An error's text, its detail
// and its statement all quote them, and the client receives the error anyway. For log_min_messages,
// LOG ranks above ERROR, so checkpoints, replication and fatal errors remain. The resource's settings
// override these.
var privateLogSettings = map[string]string{"log_min_messages": "log", "log_min_error_statement": "panic", "log_error_verbosity": "terse"}
