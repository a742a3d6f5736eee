// Package gate is the only entrance to a resource's server. It admits the sessions of one epoch,
// releases no reply before the data in it is saved, holds new transactions during a handoff, and
// sends idle sessions with their state to the next primary. No gate operation waits for a proxy.
package gate
