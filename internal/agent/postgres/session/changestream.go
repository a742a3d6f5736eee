package session

import (
	"bufio"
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
	for requests := bufio.NewReader(client); ; {
		start, size, err := peekRequest(requests)
		if err != nil {
			return err
		}
		destination := server
		if rejection := s.checkStreamStart(start[0], start[pgwire.HeaderSize:]); rejection != nil {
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

func (s *Session) checkStreamStart(kind byte, body []byte) error {
	match := startReplicationPattern.FindSubmatch(body)
	if kind != pgwire.RequestQuery || match == nil || s.driver.CheckStreamStart == nil {
		return nil
	}
	start, err := domain.ParseLSN(string(match[2]))
	if err != nil {
		return err
	}
	return s.driver.CheckStreamStart(s.ctx, strings.ToLower(string(match[1])), start)
}
