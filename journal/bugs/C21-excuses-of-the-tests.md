# C21: three test tools excused failures (narrowed)

- **Found by:** A model, by reading.

| Excuse | State |
|---|---|
| `testserver` passed over an address that a leaked server held | **Removed.** A test now fails if a process still runs in its server's directory 30 s after its end (`TestARunningServerCountsAsALeak`). No package under `internal` leaked one. An occupied address is still passed over, since an interrupted run can leave a server. |
| The checker omits saturated time from the sum of a session's stalls | **Kept in the short set,** and absent from the long one. On five cores beside the package tests, the short set's longest sum was 4.4 s, where the database's was 3.2 s. A MySQL on three cores reached 4.96 s beside 1.2 s. That queueing leaves no margin for CI on a starved host. The database's sum and each single wait are never excused. |
| `test/stopwatch` omits the time in which the whole process does not run | **Kept** for its three tests. Two have a margin of 200 ms, which a hypervisor's pause exceeds. The lab tests check the same 5 s by the clock. |
