// Command stall measures the write stall of database handoffs, alternately in both directions, under
// open-loop TPC-B load from the source site, for siteshift or for Patroni with PgBouncer. It checks every
// write, and its last line holds the figures as name=value pairs.
package main
