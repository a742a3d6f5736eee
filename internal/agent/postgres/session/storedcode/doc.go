// Package storedcode follows the functions, views, triggers and other stored code of a PostgreSQL server,
// and decides what the code that a session can have run may have done to that session. The server does not
// record a session's calls.
//
// The search follows functions, views, rules, policies, triggers, defaults, constraints, domains, partitions and cascading
// foreign keys. Replaced and dropped definitions count for the sessions that were connected while they existed. A computed table
// name reaches every table and view. Computed SQL behind an operator or a cast closes every session. If reachable code can catch
// the error of currval, its first call after a handoff closes the session too.
//
// While a database has sessions, the agent reads its catalog every 15 s and at each handoff, on a short connection that yields
// its slot to a login. It also reads all DDL that passes through a proxy. When a session calls a function with a new name, its
// reply waits for one more read, for at most 2 s. A read at a hold that takes over 2 s closes the sessions. The code is read
// again only after DDL; BenchmarkCatalogRead measures the cost.
//
// Those reads miss a definition that is created without its text passing through a proxy, used, and removed between two of them.
// The gate therefore also checks the memory of each used session for a seed and for changed settings. An agent that may not, or
// that finds kernel.yama.ptrace_scope set, installs the event trigger siteshift_definition_log. That keeps each new definition in
// pg_description for a day, and detach removes it. A used session that has logged in without the trigger is closed, and the dry
// run lists every other as at_risk.
package storedcode
