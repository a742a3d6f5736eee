package direct

import (
	"io"

	"siteshift.example/siteshift/internal/protocol/pgwire"
)

// replyObserver passes the command tags and the transaction states in a server's output to observe, before its Read returns them.
type replyObserver struct {
	source  io.Reader
	observe func(kind byte, body []byte)
	onReady func()
	framer  pgwire.Framer
	body    []byte
}

func (r *replyObserver) Read(buffer []byte) (int, error) {
	size, err := r.source.Read(buffer)
	for input := buffer[:size]; len(input) > 0; {
		consumedCount, part, err := r.framer.ScanFragment(input)
		if err != nil {
			return 0, err
		}
		input = input[consumedCount:]
		if part.Kind != pgwire.ReplyCommandComplete && part.Kind != pgwire.ReplyReadyForQuery {
			continue
		}
		if part.Kind == pgwire.ReplyReadyForQuery {
			r.onReady()
		}
		if r.body = append(r.body, part.Body...); part.IsLast {
			r.observe(part.Kind, r.body)
			r.body = r.body[:0]
		}
	}
	return size, err
}
