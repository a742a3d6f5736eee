package session

import (
	"io"
	"strings"

	"siteshift.example/siteshift/internal/protocol/gatewire"
)

// A conversion to the client's encoding and back can change text: in SJIS, the yen sign returns as a backslash. Temporary tables and
// cursors therefore move in the server's encoding. Settings and channels move in the client's, if they survive that.

const (
	// serverEncodingQuery lasts for one transaction, so the server reports no change to the client.
	serverEncodingQuery = `SELECT WHERE pg_catalog.set_config('client_encoding', pg_catalog.current_setting('server_encoding'), true) IS NULL`

	// lossyTextQuery names each setting in $1, and each channel, that the encoding $2 changes.
	lossyTextQuery = `
SELECT 'lossy', description, '', '' FROM (
	SELECT 'setting ' || name, current_setting(name, true) FROM string_to_table($1, ' ') AS name
	UNION ALL SELECT 'LISTEN channel', channel FROM pg_listening_channels() AS channel) AS texts(description, value)
WHERE convert_from(convert_to(value, $2), $2) <> value`
)

// isConvertingText reports whether the server converts the session's text.
func (p *serverProcess) isConvertingText() bool {
	const unconverted = "SQL_ASCII"
	return p.clientEncoding != p.serverEncoding && p.clientEncoding != unconverted && p.serverEncoding != unconverted
}

// useServerEncoding applies to the rest of the transaction of requests.
func (s *Session) useServerEncoding(requests *batch) {
	if s.process.isConvertingText() {
		requests.addQuery(serverEncodingQuery)
	}
}

// checkConvertedText returns a *gatewire.ImmovableError if a captured setting or channel differs from the server's.
func (s *Session) checkConvertedText(server io.ReadWriter) error {
	if !s.process.isConvertingText() {
		return nil
	}
	var names []string
	for _, captured := range s.state.Settings {
		names = append(names, captured.Name)
	}
	rows, err := s.runCaptureQueries(server, func(requests *batch) {
		requests.addQuery(isolateCaptureQuery)
		requests.addQuery(lossyTextQuery, strings.Join(names, " "), s.process.clientEncoding)
	})
	if lossy := rows["lossy"]; len(lossy) > 0 {
		return &gatewire.ImmovableError{Reason: "a " + lossy[0].name + " with a character that client_encoding " + s.process.clientEncoding + " changes"}
	}
	return err
}
