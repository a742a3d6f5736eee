// Package mysql is the engine for MySQL 8.4 with InnoDB and GTIDs.
//
// The servers do not replicate from each other. The primary's agent is its only replica: it copies each transaction from the binary
// log into a transaction log (package txlog), which the agents replicate byte for byte. A standby's agent is the source of its
// server. So an LSN is a byte offset, the timeline is the epoch, and no promise depends on a relay log.
//
// No confirmed write is lost, and no reply shows data that could be:
//
//  1. A transaction is in the binary log before it is visible. A reply is released only once all that the binary log had
//     after the reply was produced is saved, or the server's memory shows that point 3 has held throughout the epoch (barrier.go).
//  2. The log is saved up to an LSN once this agent and a standby's agent have flushed it (downstream.go, follow.go).
//  3. The agent acknowledges only saved transactions to the semi-synchronous primary, which keeps the others prepared and
//     invisible. Before it restarts a crashed server, it cuts them from the binary log, and recovery rolls them back (rewind.go).
//  4. A standby's server is given only what its agent has flushed (replay.go). So its GTID set is a subset of the log's, and any
//     other transaction is errant: the replica then promises as an empty one, and is copied or left to the operator.
//  5. Each run of a server has a new UUID, so a GTID never names two transactions.
//  6. A transaction enters the log only once the primary's redo log has it, whatever a client has set (guard.go).
//  7. A standby that cannot repeat a statement cannot win, and is copied (applier.go). Its promise bounds the saved writes.
//
// The gate ends a session that sets a variable with which the replicas would differ, such as sql_log_bin=0. A client can hide that
// from it, as in a stored procedure.
//
// An adopted primary keeps its process and its own listeners (unmanaged.go, adoption.go). The next run of an agent takes over a
// running server, and continues its capture at the last saved position (resume.go). verify.go and snapshot.go compare the replicas.
package mysql
