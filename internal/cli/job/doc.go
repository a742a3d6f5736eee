// Package job runs a command only while its site is the active site of a job. It reads the signal
// from a local proxy, and ends the command before the lease of the last signal does.
package job
