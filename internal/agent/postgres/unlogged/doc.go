// Package unlogged takes the contents of unlogged relations through a handoff, page by page. It changes nothing at the source.
//
// # The argument
//
//  1. The source reads pages through the buffer manager, and keeps a hash of each that it has sent. It repeats that with writes flowing.
//  2. After the drain it locks out every writer and vacuum, and sends the pages whose hashes differ. The locks outlast the seal.
//  3. Every transaction that has written to those pages has then logged its end. The source flushes those records before the seal, so the target knows each status.
//  4. Every voting replica of both sites stages the pages. It installs them only in a promotion whose log ends at the sealed position,
//     by its recovery_end_command. That runs after PostgreSQL has emptied the unlogged relations, and before any process may read one.
//  5. A primary, whether promoted or reopened after an abort, answers no client until a new marker is on a majority. No later election
//     can choose a log that ends at the sealed position, so an installation never reverts an acknowledged change.
//
// # Limits
//
// Each site's primary passes the pages on to the voting replicas of its site, and the handoff does not wait for those copies. The
// rows therefore survive a refused release, and a failure at the target before its promotion, but not the election of a replica
// without a complete copy. A replica keeps its copy for 10 minutes in pgsql_tmp_siteshift, under base or the tablespace, and
// discards the part in a dropped tablespace at once.
//
// The command warns if no primary confirms the contents within 1 s. After "no result from agent", that warning is only in the log
// of the source's agent, and absent if that agent has failed. A waived relation is neither counted nor transferred. The next
// VACUUM rebuilds the free space and visibility maps.
package unlogged
