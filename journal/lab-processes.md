# Finding a lab's processes

## Problem

`lab down` has to end every process of one lab and no other, from a process that started none of them. Agents
start PostgreSQL and Redis in sessions of their own, and faults leave them paused or without a parent.

## Options

These were compared on paper; only the last was built.

| Identity | Why not |
|---|---|
| Process group or session | Every PostgreSQL backend calls `setsid`. |
| Descendants of recorded pids | A server outlives its agent, and a paused backend its postmaster. |
| An environment variable | PostgreSQL and Redis overwrite that memory with their process titles. |
| Working directory | It also matches an operator's shell. |
| cgroup or pid namespace | Needs root or user namespaces, and a namespace changes the pids in pid files. |
| An inherited descriptor | Chosen. |

Each node starts with descriptor 3 open on a memfd that is named after the lab. Descendants inherit it, and
`/proc/PID/fd/3` shows the name. No unrelated process opens it by accident, as it could a file. Signals go through a
pidfd after the start time has been compared, so a reused pid is never signalled.

PostgreSQL gets SIGQUIT before SIGKILL. After SIGKILL it would leave its System V segment behind, 24 for each
lab against a default limit of 4,096.
