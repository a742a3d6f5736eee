# C28: a dry run named a MySQL lock that a finished request was about to release

**Found by** the differential test of package `session`, once, on a busy machine, right after a prepare.

**Cause,** inferred. The server sends its reply before it releases the request's metadata locks, and the agent reads those on another connection.

**Fix.** If it finds a lock, the agent waits until the session's thread is idle, and reads again. There is no test that forces this order.

**Cost.** Two more queries for a session that has a lock.
