package session

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"

	"siteshift.example/siteshift/internal/agent/postgres/session/sqlscan"
	"siteshift.example/siteshift/internal/protocol/pgwire"
)

const codeFeatureNotSupported = "0A000"

var errSharedTablespace = errors.New("CREATE TABLESPACE is not allowed while replicas of this resource share a host, since they would share its directory")

// checkTablespaceCreation takes the body of a request of any kind.
func (d *Driver) checkTablespaceCreation(kind byte, body []byte) error {
	if text, hasText := getStatementText(kind, body); hasText && d.HasSharedHost != nil && sqlscan.CreatesLinkedTablespace(text) && d.HasSharedHost() {
		return errSharedTablespace
	}
	return nil
}

func getStatementText(kind byte, body []byte) (text []byte, hasText bool) {
	if kind == pgwire.RequestParse {
		_, body, _ = bytes.Cut(body, []byte{0})
	}
	return body, kind == pgwire.RequestParse || kind == pgwire.RequestQuery
}

// CopyRequests forwards the messages of a direct client. It replaces a statement that a gate would reject by one that raises the same error.
func (d *Driver) CopyRequests(server io.Writer, client io.Reader) error {
	const minPeekSize, maxPeekSize = 64 << 10, 8 << 20
	if !d.HasSharedHost() {
		_, err := io.Copy(server, client)
		return err
	}
	for requests := bufio.NewReaderSize(client, minPeekSize); ; {
		start, size, err := peekRequest(requests)
		if err != nil {
			return err
		}
		destination, kind, body := server, start[0], start[pgwire.HeaderSize:]
		text, hasText := getStatementText(kind, body)
		// Comments can push the command beyond the buffer.
		isUnknown := hasText && len(body) < size && !sqlscan.HasCommandWords(text)
		if isUnknown && requests.Size() < maxPeekSize {
			requests = bufio.NewReaderSize(requests, maxPeekSize)
			continue
		}
		if isUnknown || d.checkTablespaceCreation(kind, body) != nil {
			if _, err := server.Write(buildFailingRequest(kind, body)); err != nil {
				return err
			}
			destination = io.Discard
		}
		if _, err := io.CopyN(destination, requests, int64(pgwire.HeaderSize+size)); err != nil {
			return err
		}
	}
}

// peekRequest returns as much of the next message as the buffer of requests holds.
func peekRequest(requests *bufio.Reader) (start []byte, bodySize int, err error) {
	header, err := requests.Peek(pgwire.HeaderSize)
	if err != nil {
		return nil, 0, err
	}
	if bodySize, err = pgwire.GetBodySize(header); err != nil {
		return nil, 0, err
	}
	start, err = requests.Peek(min(pgwire.HeaderSize+bodySize, requests.Size()))
	return start, bodySize, err
}

// buildFailingRequest returns the replacement of a Query or Parse message.
func buildFailingRequest(kind byte, body []byte) []byte {
	return buildRaisingRequest(kind, body, errSharedTablespace)
}

// buildRaisingRequest returns a message that fails with the text of cause.
func buildRaisingRequest(kind byte, body []byte, cause error) []byte {
	message := strings.NewReplacer("'", "''", `\`, "", "$", "").Replace(cause.Error())
	text := fmt.Appendf(nil, "DO $$ BEGIN RAISE feature_not_supported USING message = '%s'; END $$\x00", message)
	if name, _, _ := bytes.Cut(body, []byte{0}); kind == pgwire.RequestParse {
		text = fmt.Appendf(nil, "%s\x00%s\x00\x00", name, text)
	}
	return pgwire.AppendMessage(nil, kind, text)
}
