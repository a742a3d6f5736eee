package session

import (
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"siteshift.example/siteshift/internal/protocol/pgwire"
)

// internalStatement names the gate's own queries, which must not replace the client's unnamed statement.
const internalStatement = "siteshift internal"

// batch is a pipeline of the gate's own messages. Each Sync ends one transaction.
type batch struct {
	encoded   []byte
	syncCount int
	// endedSize is the size of encoded after the last message that needs no Sync.
	endedSize int
}

// transactionResult is the server's answer to the messages up to one Sync.
type transactionResult struct {
	rows [][][]byte
	// descriptions has the body of the RowDescription for each Describe, and tags each CommandComplete.
	descriptions [][]byte
	tags         []pgconn.CommandTag
	err          *pgconn.PgError
}

func (b *batch) addMessages(messages ...pgproto3.Message) {
	b.encoded = append(b.encoded, pgwire.EncodeMessages(messages...)...)
}

// addQuery runs one statement with text parameters.
func (b *batch) addQuery(text string, parameters ...string) {
	bind := &pgproto3.Bind{PreparedStatement: internalStatement}
	for _, parameter := range parameters {
		bind.Parameters = append(bind.Parameters, append([]byte{}, parameter...))
	}
	b.addMessages(&pgproto3.Parse{Name: internalStatement, Query: text}, bind, &pgproto3.Execute{})
	b.closeInternalStatement()
}

// addSimpleQuery has a result of its own, and closes the unnamed statement.
func (b *batch) addSimpleQuery(text string) {
	b.addMessages(&pgproto3.Query{String: text})
	b.syncCount++
}

// addFunctionCall is a transaction of its own, which the server neither parses nor plans.
func (b *batch) addFunctionCall(functionOID uint32, arguments ...string) {
	call := &pgproto3.FunctionCall{Function: functionOID}
	for _, argument := range arguments {
		call.Arguments = append(call.Arguments, append([]byte{}, argument...))
	}
	b.addMessages(call)
	b.syncCount++
	b.endedSize = len(b.encoded)
}

func (b *batch) closeInternalStatement() {
	b.addMessages(&pgproto3.Close{ObjectType: 'S', Name: internalStatement})
}

// endTransaction adds a Sync. An error skips the Close of addQuery, so the next transaction repeats it.
func (b *batch) endTransaction() {
	b.addMessages(&pgproto3.Sync{})
	b.syncCount++
	b.closeInternalStatement()
}

// runBatch sends requests and returns one result for each endTransaction call.
func (s *Session) runBatch(server io.ReadWriter, requests *batch) ([]transactionResult, error) {
	if len(requests.encoded) == 0 {
		return nil, nil
	}
	readyCount := requests.syncCount
	if requests.endedSize < len(requests.encoded) {
		requests.addMessages(&pgproto3.Sync{})
		readyCount++
	}
	// The server stops reading while its replies are unread, so Write must buffer rather than block.
	if _, err := server.Write(requests.encoded); err != nil {
		return nil, err
	}
	results := make([]transactionResult, readyCount)
	for index := 0; index < len(results); {
		kind, body, err := pgwire.ReadMessage(server)
		if err != nil {
			return nil, err
		}
		result := &results[index]
		switch kind {
		case pgwire.ReplyDataRow:
			var row pgproto3.DataRow
			if err := row.Decode(body); err != nil {
				return nil, err
			}
			result.rows = append(result.rows, row.Values)
		case pgwire.ReplyRowDescription, pgwire.ReplyNoData:
			result.descriptions = append(result.descriptions, body)
		case pgwire.ReplyFunctionResult:
			var response pgproto3.FunctionCallResponse
			if err := response.Decode(body); err != nil {
				return nil, err
			}
			result.rows = append(result.rows, [][]byte{response.Result})
		case pgwire.ReplyCommandComplete:
			result.tags = append(result.tags, pgconn.NewCommandTag(strings.TrimSuffix(string(body), "\x00")))
		case pgwire.ReplyParameterStatus:
			s.process.observeParameterStatus(body)
		case pgwire.ReplyNotification:
			s.deferredReplies = pgwire.AppendMessage(s.deferredReplies, kind, body)
		case pgwire.ReplyError:
			result.err = pgwire.DecodeError(body)
		case pgwire.ReplyReadyForQuery:
			index++
		}
	}
	return results[:requests.syncCount], nil
}

// disableDeferrable starts a transaction of the gate. Under the defaults SERIALIZABLE, READ ONLY and DEFERRABLE, its snapshot
// would wait for the serializable transactions of other sessions. The server reports only the second of those defaults.
func (s *Session) disableDeferrable(requests *batch) {
	if s.process.isReadOnlyByDefault {
		requests.closeInternalStatement()
		requests.addQuery("SET transaction_deferrable = off")
	}
}

// runTransaction sends requests as one transaction, unless there are none. It returns a failure of that
// transaction as a *pgconn.PgError.
func (s *Session) runTransaction(server io.ReadWriter, requests *batch) (transactionResult, error) {
	if len(requests.encoded) == 0 {
		return transactionResult{}, nil
	}
	var prefix batch
	s.disableDeferrable(&prefix)
	requests.encoded = slices.Insert(requests.encoded, 0, prefix.encoded...)
	requests.endTransaction()
	results, err := s.runBatch(server, requests)
	if err != nil {
		return transactionResult{}, err
	}
	if len(prefix.encoded) > 0 && len(results[0].tags) > 0 {
		results[0].tags = results[0].tags[1:]
	}
	if results[0].err != nil {
		return results[0], results[0].err
	}
	return results[0], nil
}

// computeColumnChecksum covers what the server compares when it checks that a cached plan keeps its
// result type. body is that of a RowDescription, or empty for NoData. The result is never zero.
func computeColumnChecksum(body []byte) uint32 {
	var description pgproto3.RowDescription
	_ = description.Decode(body)
	checksum := crc32.NewIEEE()
	for _, field := range description.Fields {
		// The bytes from the first character outside ASCII on depend on client_encoding.
		if index := slices.IndexFunc(field.Name, func(character byte) bool { return character >= utf8.RuneSelf }); index >= 0 {
			field.Name = field.Name[:index]
		}
		fmt.Fprintln(checksum, string(field.Name), field.DataTypeOID, field.TypeModifier)
	}
	return checksum.Sum32() | 1
}

// readSurplusReplies defers the ReadyForQuery messages that a failed COPY may still cause, so that they precede the gate's own replies.
func (s *Session) readSurplusReplies(server io.ReadWriter) error {
	if s.pipeline.copySyncCount == 0 {
		return nil
	}
	if _, err := server.Write(pgwire.EncodeMessages(&pgproto3.Close{ObjectType: 'S', Name: internalStatement}, &pgproto3.Flush{})); err != nil {
		return err
	}
	s.pipeline.copySyncCount = 0
	for {
		kind, body, err := pgwire.ReadMessage(server)
		if err != nil || kind == pgwire.ReplyCloseComplete {
			return err
		}
		s.deferredReplies = pgwire.AppendMessage(s.deferredReplies, kind, body)
	}
}
