// Package load sends open-loop traffic to the sample estate, records what each client sent and
// received, and checks that record against itself and against the databases.
//
// Arrivals are Poisson, latency counts from the intended start, and a seed determines the schedule. The 10,000 sessions and
// 1,000 products follow Zipf distributions. Half of the sessions use each ingress, and each reads its acknowledged writes
// back at once. The default rate is 20 requests/s for each core beyond two, from 12 to 400.
//
// A probe is a single-row INSERT on a long-lived connection. Each database gets one through each site's proxy, every 10 ms
// with 22 or more cores and every 333 ms with 2, and proportionally less often below the default rate. A stall is
// understated by up to half of that interval.
//
// The history is DIRECTORY/history/RUN.jsonl: a header with format_version, and then one operation a line. Its outcome is
// ok, failed (certainly not committed) or unknown. The checker reports these violations:
//
//   - lost_write: an acknowledged write, or the payment of a confirmed order, has no row or a different one.
//   - doubled_write: a write has several rows. No unique index hides this.
//   - failed_write_applied: a failed write has a row.
//   - stale_read: a read misses a write of any session that was acknowledged before the read started.
//   - unsaved_read: a read returned a version above the key's final one.
//   - wrong_answer: the key, the price, the total or the site is incorrect.
//   - money_not_conserved: the balances do not sum to 0, or a wallet differs from its payments.
//   - counter_mismatch: a key's version differs from its row count.
//   - client_error: an operation failed or is unknown, and errors are not allowed.
//
// The checker does not see the errors of background calls, and does not check that two reads are monotonic while a write is
// in flight.
package load
