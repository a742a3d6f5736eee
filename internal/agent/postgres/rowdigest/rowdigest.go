// Package rowdigest reduces the output of COPY TO STDOUT to a hash, on the host of the server that produces it.
package rowdigest

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"io"
	"sync"

	"github.com/jackc/pgx/v5/pgconn"

	"siteshift.example/siteshift/internal/agent/budget"
	"siteshift.example/siteshift/internal/agent/engine"
)

const (
	replyCopyOut  = 'H'
	replyCopyData = 'd'
	replyCopyDone = 'c'
	lengthSize    = 4
	// digestPrefix begins the message that replaces the rows. No row in text format contains this byte.
	digestPrefix = 0
	// chargeSize is the number of bytes between two waits for the budget.
	chargeSize = 64 << 10
)

// pacedHash reads no faster than the host's budget allows, until ctx ends.
type pacedHash struct {
	hash.Hash
	ctx            context.Context
	budget         *budget.Budget
	unchargedCount int
}

func (h *pacedHash) Write(data []byte) (int, error) {
	if h.unchargedCount += len(data); h.unchargedCount >= chargeSize {
		// The server notices a cancellation only while its output is read.
		_ = h.budget.WaitForBytes(h.ctx, h.unchargedCount)
		h.unchargedCount = 0
	}
	return h.Hash.Write(data)
}

// NewReplyFilter returns a function that forwards a server's replies, with a digest in place of the rows of each COPY.
func NewReplyFilter(hostBudget *budget.Budget) engine.CopyFunc {
	return func(ctx context.Context, destination io.Writer, source io.Reader) error {
		reader, writer := bufio.NewReaderSize(source, chargeSize), bufio.NewWriter(destination)
		rows := &pacedHash{Hash: sha256.New(), ctx: ctx, budget: hostBudget}
		header := make([]byte, 1+lengthSize)
		for {
			if _, err := io.ReadFull(reader, header); err != nil {
				return err
			}
			// Flush reports the errors of writer.
			var output io.Writer = writer
			switch header[0] {
			case replyCopyOut:
				rows.Reset()
			case replyCopyDone:
				message := binary.BigEndian.AppendUint32([]byte{replyCopyData}, lengthSize+1+sha256.Size)
				_, _ = writer.Write(rows.Sum(append(message, digestPrefix)))
			}
			if header[0] == replyCopyData {
				output = rows
			} else {
				_, _ = writer.Write(header)
			}
			for remaining := int(binary.BigEndian.Uint32(header[1:])) - lengthSize; remaining > 0; {
				chunk, err := reader.Peek(min(remaining, chargeSize))
				if err != nil {
					return err
				}
				_, _ = output.Write(chunk)
				_, _ = reader.Discard(len(chunk))
				remaining -= len(chunk)
			}
			if header[0] == replyCopyOut {
				// An empty row stands for the first one.
				_, _ = writer.Write(binary.BigEndian.AppendUint32([]byte{replyCopyData}, lengthSize))
			} else if reader.Buffered() > 0 {
				continue
			}
			if err := writer.Flush(); err != nil {
				return err
			}
		}
	}
}

// receiver takes the messages of one COPY, which are either its rows or their digest.
type receiver struct {
	rows    pacedHash
	digest  string
	onStart func()
}

func (r *receiver) Write(message []byte) (int, error) {
	r.onStart()
	if len(message) > 0 && message[0] == digestPrefix {
		r.digest = string(message[1:])
		return len(message), nil
	}
	return r.rows.Write(message)
}

// ComputeDigest runs statement, a COPY TO STDOUT in text format. The result is the same with and without NewReplyFilter on the path.
// It calls onStart at the first row, which shows that the server has planned the statement.
func ComputeDigest(ctx context.Context, connection *pgconn.PgConn, statement string, hostBudget *budget.Budget, onStart func()) (rowCount int64, digest string, err error) {
	output := &receiver{rows: pacedHash{Hash: sha256.New(), ctx: ctx, budget: hostBudget}, onStart: sync.OnceFunc(onStart)}
	tag, err := connection.CopyTo(ctx, output, statement)
	if output.digest == "" {
		output.digest = string(output.rows.Sum(nil))
	}
	return tag.RowsAffected(), output.digest, err
}
