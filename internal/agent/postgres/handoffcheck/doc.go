// Package handoffcheck finds what physical replication does not carry to the other site. A profile describes a replica
// for the preflight's comparison, and a Recheck watches the primary from then until the seal.
package handoffcheck
