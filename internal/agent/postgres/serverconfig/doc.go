// Package serverconfig builds a PostgreSQL server's command line and edits its configuration files. The settings that
// safety depends on go on the command line. An adopted server keeps its own files, and passes them on to its copies.
//
// A server that the agent has attached to has those settings in pgsql_tmp_siteshift.conf instead, which backup tools omit.
// The last line of postgresql.auto.conf includes that file, and the agent undoes a change within 0.5 s.
//
// A copy gets one postgresql.conf, pg_hba.conf and pg_ident.conf in its data directory. It is reachable at its own address,
// and at the adopted server's loopback addresses and at those socket directories that it can write. "*" counts as
// localhost.
package serverconfig
