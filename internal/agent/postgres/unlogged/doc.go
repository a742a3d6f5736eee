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
package unlogged
