// Package history records what clients send to a siteshift cluster and get back, and checks the
// record against the promises. It is a black box: it needs only the URLs of proxies and servers and a
// client configuration, and uses stock drivers. Each recording has its own tables and keys and takes
// all its times from one monotonic clock, so only the rule on stalls needs a common clock for
// recordings from several machines.
package history
