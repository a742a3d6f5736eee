// Package slots keeps a copy of each logical replication slot of a primary on every standby, so that a consumer
// continues after any promotion. A dropped slot stays dropped, since its existence is recorded in the WAL.
//
// # The argument
//
// A slot delivers every transaction that commits after its confirmed position. A copy does the same if:
//
//  1. Its position is not ahead of the consumer. It starts as the primary's state file, and advances only to a
//     position that the consumer has confirmed and that is saved, which every later timeline contains.
//  2. Decoding is consistent at that position. The serialized snapshots of its restart position are copied with it.
//     Without them, PostgreSQL would search for a later consistent point, and silently skip the commits before it.
//  3. The catalog rows that it needs exist. On every replica, the physical slot HorizonSlotName holds a catalog_xmin that
//     is not above that of any copy. It advances only in a round in which all replicas have answered. The mappings of
//     earlier catalog rewrites are copied with the slot.
//  4. The WAL from its restart position exists. That is checked before the installation, and by the first advance.
//
// A replica that lacks a copy at its promotion first takes another replica's, if its own log contains that copy's position.
// The WAL that it cannot fetch in time follows after the promotion. If no replica offers a copy in time, a placeholder takes the name.
// In both cases the consumer gets an error, and skips nothing.
//
// # Limits
//
// Copies advance every second. Standbys restart for a new slot one of each site at a time, as does one that was rewound or
// copied. Its readers move first, for which an open transaction has 2.5 s. A handoff waits up to 15 s for each copy. If no WAL
// sender is left for a standby of the primary's site, the agent closes the newest consumer's connection. Each slot has a row in
// pg_replication_origin, and a drop while that is locked sets the comment on pg_global. A detach drops the copies, and leaves the primary's slots.
package slots
