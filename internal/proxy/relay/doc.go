// Package relay carries database client sessions from a proxy to the gate of a resource's primary,
// and follows the gates' redirects. It does not parse the client's protocol. It sends a request to
// a second gate only if the first has said that none of it reached the server.
package relay
