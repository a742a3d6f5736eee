// Package health decides whether a host is slow, and which of its primaries leave. It performs no I/O and reads no clock.
//
// A slow server proves nothing about its host: an overloaded database is as slow on any other, and a move only costs it
// its warm buffers. The model therefore never judges a server's speed. It compares what the hosts of one resource offer
// their servers, measured at the same time, with the servers' own load taken out. A host is slow only if a peer offers
// clearly more, so a site where all hosts are alike has no slow host, however busy it is. A primary leaves a slow host
// only while its callers wait, and only for a peer with room.
//
// A server that answers nothing is the concern of package liveness. See journal/host-health.md for the constants.
package health
