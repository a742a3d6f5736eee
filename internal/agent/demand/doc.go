// Package demand measures how long the clients of a resource wait, and how much headroom they have. It performs no I/O and
// reads no clock.
//
// A session sends one request at a time, so most of a backlog waits inside the clients, where no gate sees it. A client with
// a queue sends its next request as soon as it has a reply. The requests between two pauses form a busy period. Within one,
// each request is taken to have been due one mean interval after its predecessor. That interval is learned from completed
// busy periods only, so it is the rate at which requests become due, and no backlog changes it.
//
// A closed-loop client has no queue. Without a think time it never completes a busy period, and so has no interval. With one, its
// pauses do not shorten when the server slows. A wait is therefore passed on only once the pauses, of the session or
// of all sessions together, have been too short for chance.
//
// A pause that is long beside the measured waits ends a busy period, whatever the estimate says: a pool's connection makes such pauses at any rate.
//
// A busy gate reads requests late, which looks like a pause. Replies that leave together share that delay, so a pause is also
// compared with the shortest one of its cohort. Think times far below that delay cannot be told from a queue,
// so the estimate for such a session is only reported.
//
// A Status decides cutovers, moves and alerts. It includes the estimates only while a measurement agrees: the mean pause of the
// busy sessions has fallen to a third of the usual one. Otherwise it has only the waits that the gates have seen.
//
// If demand rises above the capacity, its new rate is not observable. The waits are then lower bounds, and
// Status.SaturationDuration shows it. See journal/client-delay.md for the constants.
package demand
