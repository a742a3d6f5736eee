// Package job runs a command only while its site is the active site of a job. It reads the signal
// from a local proxy, and ends the command before the lease of the last signal does.
//
// To move a job, the home site revokes it, waits until the active site's store has the revocation, waits 1.25 leases, and grants
// the next epoch. After the loss of both stores, that epoch is at least the seconds since the year 2000, which fits a 32-bit
// column. A process-supervisor traces the command, and its descendants die with it. A machine whose clock stood still while it
// was frozen runs the command for the rest of the lease.
package job
