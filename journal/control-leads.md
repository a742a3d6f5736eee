# Leads on control nodes and the HTTP proxy

A model tried each on separate processes. The bugs among them have their own entries: H92, S20 and T23.

## A control node whose writes fail

A fault test found one exited after its file writes had failed for 0.76 s. That is intended: etcd stops the process at a failed write, and the packaged unit restarts it.

| Fault | Outcome |
|---|---|
| `RLIMIT_FSIZE` 0 on an idle node, for 3 s | It keeps running, since it writes nothing. |
| The same, with a write to the store | `failed to save Raft hard state and entries`, and exit status 1 within 9 to 19 ms, in three runs. A log file under the same limit loses that line. |
| A full tmpfs under one node | It served about 60 more commands from its preallocated log. Then a snapshot failed, and it exited with a panic and status 2. |
| A full tmpfs under all three | Two exited with status 1 at `failed to commit tx`. The third named them as needed. |
| A start on the full disk | Exit status 1, with the free and the required bytes. |
| A start after space was freed | The nodes rejoined, with the last acknowledged plan. |
| `fsfreeze` of the leader's disk, three times | Another node led, and a rollback took 1.9 to 2.0 s. `status` listed the node as unavailable until the thaw. |

No node kept answering from a store that it could not write. The one state that outlived a full disk was an unsaved revocation (S20).
By reading, etcd reports a failed preallocation only when it next needs a log file, so a node can exit long after space was freed.

## Other leads

| Lead | Outcome |
|---|---|
| An early 401 becomes a broken pipe | Python's `http.client` got one while it sent 50 MB, and then read the 401, five times in five. With 1 MB it got none, and curl got the 401 at both sizes. A rejecting status ends the upload, as the manual says. Not changed. |
| A paused HTTP/1.1 instance without `health_path` is not ejected | By reading, it cannot be told from a slow one without a request that the service has not offered. The manual now says so. |

## One failure of the upgrade test

On four cores at a load average of 187, a probe of `TestAClusterIsUpgradedFromTheReleasedVersionUnderLoad` waited 5.19 s, against a limit of 5 s. No answer was wrong.
The last agent of release d60c6e8 was stopping. That release starts an election as soon as it has sealed, without waiting for a standby to receive its whole log. The stopping agent won that
election, which it does only with the longest log, and stepped down again. The two promotions took 1.3 and 2.4 s. The current agent holds no election when it stops, and `evacuate` waits for the standby.
The released code cannot be changed, and the test is unchanged. In three further runs, the slowest probe of that phase took 0.6 to 2.5 s.
