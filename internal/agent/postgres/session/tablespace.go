package session

import (
	"bytes"
	"errors"

	"siteshift.example/siteshift/internal/agent/postgres/session/sqlscan"
	"siteshift.example/siteshift/internal/protocol/pgwire"
)

const codeFeatureNotSupported = "0A000"

var errSharedTablespace = errors.New("CREATE TABLESPACE is not allowed while replicas of this resource share a host, since they would share its directory")

// checkTablespaceCreation takes the body of a request of any kind.
func (d *Driver) checkTablespaceCreation(kind byte, body []byte) error {
	if kind == pgwire.RequestParse {
		_, body, _ = bytes.Cut(body, []byte{0})
	} else if kind != pgwire.RequestQuery {
		return nil
	}
	if d.HasSharedHost != nil && sqlscan.CreatesLinkedTablespace(body) && d.HasSharedHost() {
		return errSharedTablespace
	}
	return nil
}
