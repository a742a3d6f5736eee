package pgwire

import (
	"errors"
	"slices"
)

// pendingRequest is a message that the server has not finished answering.
type pendingRequest struct {
	kind byte
	// unnamed is set if the message is a Parse of the unnamed statement.
	unnamed *unnamedStatement
}

// unnamedStatement is the one prepared statement that pg_prepared_statements does not list.
type unnamedStatement struct {
	// ParseBody is nil if the Parse message exceeded maxInspectedSize.
	ParseBody []byte
}

// pipeline mirrors the server's progress through the client's messages. Counting Sync against
// ReadyForQuery is not enough: the server ignores Sync during COPY FROM STDIN, and everything but
// Sync after an error in the extended protocol.
type pipeline struct {
	pending []pendingRequest
	unnamed *unnamedStatement
	// isBusy is false only between transactions, with nothing pending.
	isBusy     bool
	isCopying  bool
	isSkipping bool
}

func isAnsweredByReady(kind byte) bool {
	return kind == requestSync || kind == requestQuery || kind == requestFunctionCall
}

func isCopyEnd(kind byte) bool { return kind == requestCopyDone || kind == requestCopyFail }

// needsRequest reports whether the open transaction cannot end without another message from the
// client. If the last pending message may end it, the answer is false until the server has replied.
func (p *pipeline) needsRequest() bool {
	if len(p.pending) == 0 {
		return p.isBusy
	}
	return p.isCopying || !isAnsweredByReady(p.pending[len(p.pending)-1].kind)
}

func (p *pipeline) observeRequest(kind byte) {
	switch {
	case kind == requestFlush || kind == requestCopyData || kind == requestPassword:
	case p.isCopying && (kind == requestSync || isCopyEnd(kind)):
		p.isCopying = kind == requestSync
	case p.isSkipping && kind != requestSync:
	case isCopyEnd(kind) && len(p.pending) == 0:
	default:
		p.isBusy, p.isSkipping = true, false
		p.pending = append(p.pending, pendingRequest{kind: kind})
	}
}

// observeUnnamedParse marks the last observed request as a Parse of the unnamed statement.
func (p *pipeline) observeUnnamedParse(statement *unnamedStatement) {
	if len(p.pending) > 0 {
		p.pending[len(p.pending)-1].unnamed = statement
	}
}

func (p *pipeline) observeReply(kind byte, body []byte) error {
	var current pendingRequest
	if len(p.pending) > 0 {
		current = p.pending[0]
	}
	switch kind {
	case replyParseComplete:
		if current.unnamed != nil {
			p.unnamed = current.unnamed
		}
		p.finishRequest(requestParse)
	case replyBindComplete:
		p.finishRequest(requestBind)
	case replyCloseComplete:
		p.finishRequest(requestClose)
	case replyRowDescription, replyNoData:
		p.finishRequest(requestDescribe)
	case replyCommandComplete, replyEmptyQuery, replyPortalSuspended:
		p.finishRequest(requestExecute)
	case replyCopyIn:
		p.startCopy()
	case replyError:
		p.failRequest(current)
	case replyReadyForQuery:
		if !isAnsweredByReady(current.kind) {
			return errors.New("server sent ReadyForQuery with no Sync or Query pending")
		}
		if current.kind == requestQuery {
			p.unnamed = nil
		}
		p.finishRequest(current.kind)
		p.isBusy = len(p.pending) > 0 || string(body) != statusIdle
	}
	return nil
}

// finishRequest removes the oldest pending request if it has the given kind, along with any
// CopyDone or CopyFail behind it, which the server ignores outside COPY.
func (p *pipeline) finishRequest(kind byte) {
	if len(p.pending) == 0 || p.pending[0].kind != kind {
		return
	}
	p.pending = p.pending[1:]
	for len(p.pending) > 0 && isCopyEnd(p.pending[0].kind) {
		p.pending = p.pending[1:]
	}
}

// startCopy removes the messages that the running COPY FROM STDIN reads.
func (p *pipeline) startCopy() {
	p.isCopying = true
	for p.isCopying && len(p.pending) > 1 && (p.pending[1].kind == requestSync || isCopyEnd(p.pending[1].kind)) {
		p.isCopying = p.pending[1].kind == requestSync
		p.pending = slices.Delete(p.pending, 1, 2)
	}
}

func (p *pipeline) failRequest(current pendingRequest) {
	p.isCopying = false
	if current.kind == 0 || isAnsweredByReady(current.kind) {
		return
	}
	if current.unnamed != nil {
		p.unnamed = nil
	}
	for len(p.pending) > 0 && p.pending[0].kind != requestSync {
		p.pending = p.pending[1:]
	}
	p.isSkipping = len(p.pending) == 0
}
