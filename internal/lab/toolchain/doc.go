// Package toolchain provides what a local cluster needs from its host: the PostgreSQL and Redis
// executables, an unprivileged account to run them under, and a private loopback address range.
//
// Executables are searched in this order: SITESHIFT_POSTGRES_BIN (the directory of initdb) or SITESHIFT_REDIS_SERVER; PATH;
// /usr/lib/postgresql/*/bin, newest supported version first; and .tools/bin of the checkout.
//
// PostgreSQL refuses to run as root, so a lab that root starts runs as nobody. If nobody cannot reach the directory or an
// executable, it runs in a user namespace that maps nobody onto root. No directory's mode is changed but the lab's own.
package toolchain
