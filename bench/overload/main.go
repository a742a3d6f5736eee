// Command overload measures a database's goodput and its clients' waits at several shares of its capacity, under open-loop
// TPC-B load and without a command. It checks every write. It has the flags of bench/stall.
package main

import "siteshift.example/siteshift/bench/internal/handoffbench"

func main() { handoffbench.RunOverloadCommand() }
