// Package storedcode follows the functions, views, triggers and other stored code of a PostgreSQL server,
// and decides what the code that a session can have run may have done to that session. The server does not
// record a session's calls.
package storedcode
