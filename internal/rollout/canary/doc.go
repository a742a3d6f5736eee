// Package canary decides whether the calls that the target site serves end differently, or take
// longer, than comparable calls at the source site. Its tests remain valid however often they are
// repeated on a growing sample, so a caller may act on the first failure. It performs no I/O.
package canary
