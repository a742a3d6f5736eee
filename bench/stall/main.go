package main

import "siteshift.example/siteshift/bench/internal/handoffbench"

func main() { handoffbench.RunStallCommand() }
