package session

import (
	"regexp"

	"siteshift.example/siteshift/internal/protocol/pgwire"
)

// definitionTagPattern matches the tags of the commands that can define stored code.
var definitionTagPattern = regexp.MustCompile(`^(CREATE|ALTER|DO)\b`)

// NewDefinitionObserver returns the observer of the CommandComplete and ReadyForQuery messages of a direct connection to database.
// Without the server's memory, only the catalog has the names of custom settings. The observer then reads it after each transaction
// with DDL, before the client can drop that code again.
func (d *Driver) NewDefinitionObserver(database string, isMemoryReadable func() bool) func(kind byte, body []byte) {
	hasDefinition := false
	return func(kind byte, body []byte) {
		if kind == pgwire.ReplyCommandComplete {
			hasDefinition = hasDefinition || definitionTagPattern.Match(body)
		} else if hasDefinition && string(body) == pgwire.StatusIdle {
			if hasDefinition = false; !isMemoryReadable() {
				d.Catalogs.SampleCatalog(database)
			}
		}
	}
}
