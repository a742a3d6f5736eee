package session

import (
	"bufio"
	"context"
	"io"
	"regexp"
	"strings"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/protocol/pgwire"
)

// startReplicationPattern captures the slot and the position. The replication grammar has no comments.
var startReplicationPattern = regexp.MustCompile(`^\s*START_REPLICATION\s+SLOT\s*"?(\w+)"?\s*LOGICAL\s+([[:xdigit:]]+/[[:xdigit:]]+)`)

// CopyFeedback implements driver.ChangeStreamer. It replaces a START_REPLICATION that Driver.CheckStreamStart rejects by a
// statement that raises that error.
func (s *Session) CopyFeedback(server io.Writer, client io.Reader) error {
	return s.driver.CopyFeedback(s.ctx, server, client)
}

// CopyFeedback is Session.CopyFeedback for a direct client.
func (d *Driver) CopyFeedback(ctx context.Context, server io.Writer, client io.Reader) error {
	for requests := bufio.NewReader(client); ; {
		start, size, err := peekRequest(requests)
		if err != nil {
			return err
		}
		destination := server
		if rejection := d.checkStreamStart(ctx, start[0], start[pgwire.HeaderSize:]); rejection != nil {
			if _, err := server.Write(buildRaisingRequest(pgwire.RequestQuery, nil, rejection)); err != nil {
				return err
			}
			destination = io.Discard
		}
		if _, err := io.CopyN(destination, requests, int64(pgwire.HeaderSize+size)); err != nil {
			return err
		}
	}
}

func (d *Driver) checkStreamStart(ctx context.Context, kind byte, body []byte) error {
	match := startReplicationPattern.FindSubmatch(body)
	if kind != pgwire.RequestQuery || match == nil || d.CheckStreamStart == nil {
		return nil
	}
	start, err := domain.ParseLSN(string(match[2]))
	if err != nil {
		return err
	}
	return d.CheckStreamStart(ctx, strings.ToLower(string(match[1])), start)
}
