// Command peak measures a database's capacity, and then a cutover at each of several shares of it, under open-loop TPC-B load.
// It checks every write, and prints the clients' longest wait beside the reported one and the exit code. It has the flags of bench/stall.
package main

import "siteshift.example/siteshift/bench/internal/handoffbench"

func main() { handoffbench.RunPeakCommand() }
