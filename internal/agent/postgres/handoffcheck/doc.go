// Package handoffcheck finds what physical replication does not carry to the other site. A profile describes a replica
// for the preflight's comparison, and a Recheck watches the primary from then until the seal.
//
// A difference at a replica of the owner's own site is reported, and does not block. An empty replica runs the host checks
// against its upstream before it is copied, and waits while one fails. Rules of pg_hba.conf are compared in every field, in their
// user name maps and in their order. The addresses of single replicas count as equal, and rules for physical replication are
// ignored. A replica that still has the copy of a dropped slot blocks as one that lacks a copy does.
//
// The Recheck runs after the drain and again after the seal. Waivers apply to its unlogged relations and slots, but not to ALTER
// SYSTEM. It reads notifications of new files, so its cost does not grow with the logged tables or the sessions. During the hold,
// it connects only to a database that has an unwaived unlogged sequence, or an unlogged table whose rows were deleted and not
// truncated. If a host of the other site lacks a module or locale of the primary's, or has another libc or ICU, it also reads the
// handoff's WAL, and connects to each database whose catalog has changed. After the seal, it asks the target for those that have changed during the hold.
// A table whose name cannot be read is named by its file, such as base/5/16384.
package handoffcheck
