// Package pgdata is the only code that knows PostgreSQL's file formats and memory layout. It reads a data
// directory without a running server, and refuses a major version that it was not made for.
// docs/design/postgresql-internals.md lists every such dependency.
package pgdata
