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
// A replica that is promoted without a copy has no slot of that name, so the consumer gets an error.
package slots
