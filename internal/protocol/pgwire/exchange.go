package pgwire

import (
	"fmt"
	"hash/crc32"
	"io"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

// internalStatement names the gate's own queries, which must not replace the client's unnamed statement.
const internalStatement = "siteshift internal"

// batch is a pipeline of the gate's own messages. Each Sync ends one transaction.
type batch struct {
	encoded   []byte
	syncCount int
}

// transactionResult is the server's answer to the messages up to one Sync.
type transactionResult struct {
	rows [][][]byte
	// descriptions has a checksum of the result columns for each Describe.
	descriptions []uint32
	err          *pgconn.PgError
}

func (b *batch) addMessages(messages ...pgproto3.Message) {
	b.encoded = append(b.encoded, encodeMessages(messages...)...)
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
	requests.addMessages(&pgproto3.Sync{})
	// The server stops reading while its replies are unread, so Write must buffer rather than block.
	if _, err := server.Write(requests.encoded); err != nil {
		return nil, err
	}
	results := make([]transactionResult, requests.syncCount+1)
	for index := 0; index < len(results); {
		kind, body, err := readMessage(server)
		if err != nil {
			return nil, err
		}
		result := &results[index]
		switch kind {
		case replyDataRow:
			var row pgproto3.DataRow
			if err := row.Decode(body); err != nil {
				return nil, err
			}
			result.rows = append(result.rows, row.Values)
		case replyRowDescription, replyNoData:
			result.descriptions = append(result.descriptions, computeColumnChecksum(body))
		case replyNotification:
			s.deferredReplies = appendMessage(s.deferredReplies, kind, body)
		case replyError:
			result.err = decodeError(body)
		case replyReadyForQuery:
			index++
		}
	}
	return results[:requests.syncCount], nil
}

// computeColumnChecksum covers what the server compares when it checks that a cached plan keeps its
// result type. body is that of a RowDescription, or empty for NoData. The result is never zero.
func computeColumnChecksum(body []byte) uint32 {
	var description pgproto3.RowDescription
	_ = description.Decode(body)
	checksum := crc32.NewIEEE()
	for _, field := range description.Fields {
		fmt.Fprintln(checksum, string(field.Name), field.DataTypeOID, field.TypeModifier)
	}
	return checksum.Sum32() | 1
}

func decodeError(body []byte) *pgconn.PgError {
	var response pgproto3.ErrorResponse
	if err := response.Decode(body); err != nil {
		return &pgconn.PgError{Code: CodeProtocolViolation, Message: err.Error()}
	}
	return pgconn.ErrorResponseToPgError(&response)
}
