// Package lab runs a two-site siteshift cluster on one Linux machine, with an emulated link and the
// sample estate, and injects faults into it. Every node is a detached process, and all state is in
// the lab's directory, so any process can open a running lab.
//
// Each site has 3 control nodes, 3 agents and 2 proxies, and agent N runs replica N of every resource. The size "small" has
// the sample estate, with a plan computed from its traces. The size "minimal" has two empty databases and a cache.
// PostgreSQL runs with fsync, data checksums and 16 MB WAL segments. The analysis soaks for 2 s, needs 3 to 20 shifted
// calls, and takes a fifth of the requests for a trial, so that a stage lasts seconds. Each lab reserves its own
// 127.x.y.0/24.
//
// Starting a running lab changes nothing, and starting one that is down replaces its data. The lab restarts no process, but
// an agent restarts its servers. An agent's data directory does not include its servers' directories.
//
// In the status, direct_url bypasses the proxies, and socket_url bypasses the agent too, so it can show unsaved data. The
// pid of a dead process is 0. The role "shop" owns the database "shop".
//
// The directory has client.yaml, inventory.yaml, credentials/, plan.json, logs/NAME.log and disks/NAME/, and the lab's own
// state in lab.json, pids/ and saved-disks/. Unix sockets are in /tmp/siteshift-ID.
package lab
