# The structure of the gate's sessions

## Problem

Hundreds of fixes had each added a flag to `session` or a field to `Gate`. Which goroutine could touch a field was known only from its uses. The gate probed a driver for an
optional interface at each use, so an engine with a misspelled method compiled, and silently lacked the feature. Several had no compile-time check.

## Change

| Counted from the syntax tree | Before | After |
|---|---|---|
| Type assertions on a driver | 57 | 0 |
| Direct fields of `session`; with its parts | 42; 42 | 8; 41 |
| Booleans among them | 11 | 9 |
| Direct fields of `Gate`; with its parts | 26; 26 | 6; 28 |
| Methods of `session`; of `Gate` | 93; 84 | 97; 73 |

- An engine assigns its `driver.Capabilities` by name, and the gate resolves them once for each session. A wrapper that overrides a capability's method has to list itself.
- `state.go` has three states, one transition function, the pure choice of the loop's next step, and the reasons for which a request waits. Only the session's loop changes the state.
- A session's fields are grouped by owner: constant, atomic, the loop's own, and those under the mutex. `Gate` is a dialer, admission, the hold and the transfer.

The package's tests passed unchanged, also with the race detector.

## What it does not do

The state is named and grouped, but there is hardly less of it. A session still has a second goroutine for its replies. A single one would have to wait for the barrier, the proxy,
the server's buffer and the status at once, so each of those waits would become a callback. That was judged too risky for a change without new behavior, and was not tried.
The parts are embedded, so the compiler does not stop one from reaching into another.

For a resource on several loops, a request in the steady state shares only `status`, three atomic pointers, and the mutexes of the admission queue and the meter.
