package session

import (
	"errors"
	"slices"

	"siteshift.example/siteshift/internal/protocol/pgwire"
)

// pendingRequest is a message that the server has not finished answering.
type pendingRequest struct {
	kind byte
	// statement is the subject of a Parse, Bind, Describe or Close, if it is known.
	statement *statement
	injection injection
}

// pipeline mirrors the server's progress through the client's messages. Counting Sync against
// ReadyForQuery is not enough: the server ignores Sync during COPY FROM STDIN, and everything but
// Sync after an error in the extended protocol.
type pipeline struct {
	pending []pendingRequest
	// isBusy is false only between transactions, with nothing pending.
	isBusy     bool
	isCopying  bool
	isSkipping bool
	// copySyncCount is the number of Sync messages that the last COPY was expected to ignore. One that fails
	// before it has read them leaves them to be answered, ahead of any later request.
	copySyncCount int
	// isCopyRunning is set from the server's CopyInResponse until its result.
	isCopyRunning bool
	// hasOnlyPrepared is set while the open transaction consists of Parse, Describe and Close messages.
	hasOnlyPrepared bool
}

func isAnsweredByReady(kind byte) bool {
	return kind == pgwire.RequestSync || kind == pgwire.RequestQuery || kind == pgwire.RequestFunctionCall
}

func isCopyEnd(kind byte) bool {
	return kind == pgwire.RequestCopyDone || kind == pgwire.RequestCopyFail
}

// needsRequest reports whether the open transaction cannot end without another message from the
// client. If the last pending message may end it, the answer is false until the server has replied.
func (p *pipeline) needsRequest() bool {
	if len(p.pending) == 0 {
		return p.isBusy
	}
	return p.isCopying || !isAnsweredByReady(p.pending[len(p.pending)-1].kind)
}

func (p *pipeline) observeRequest(request pendingRequest) {
	switch kind := request.kind; {
	case kind == pgwire.RequestFlush || kind == pgwire.RequestCopyData || kind == pgwire.RequestPassword:
	case p.isCopying && kind == pgwire.RequestSync:
		p.copySyncCount++
	case p.isCopying && isCopyEnd(kind):
		p.isCopying = false
	case p.isSkipping && kind != pgwire.RequestSync:
	case isCopyEnd(kind) && len(p.pending) == 0:
	default:
		p.hasOnlyPrepared = (p.hasOnlyPrepared || !p.isBusy) && (kind == pgwire.RequestParse || kind == pgwire.RequestDescribe || kind == pgwire.RequestClose)
		p.isBusy, p.isSkipping = true, false
		p.pending = append(p.pending, request)
	}
}

// attachStatement completes the last observed request, a Parse, unless an error has made the server skip it.
func (p *pipeline) attachStatement(parsed *statement) {
	if len(p.pending) > 0 {
		p.pending[len(p.pending)-1].statement = parsed
	}
}

// getCurrentRequest returns the request that the server is answering, or the zero value.
func (p *pipeline) getCurrentRequest() pendingRequest {
	if len(p.pending) == 0 {
		return pendingRequest{}
	}
	return p.pending[0]
}

// isAtLastRequest reports whether the server will run no pending request after an error in the current one.
func (p *pipeline) isAtLastRequest() bool {
	index := slices.IndexFunc(p.pending, func(request pendingRequest) bool { return isAnsweredByReady(request.kind) })
	return index < 0 || index == len(p.pending)-1
}

func (p *pipeline) observeReply(kind byte, body []byte) error {
	current := p.getCurrentRequest()
	if p.observeCopyReply(kind, current) {
		p.isSkipping, p.isBusy = false, len(p.pending) > 0 || string(body) != pgwire.StatusIdle
		return nil
	}
	switch kind {
	case pgwire.ReplyParseComplete:
		p.finishRequest(pgwire.RequestParse)
	case pgwire.ReplyBindComplete:
		p.finishRequest(pgwire.RequestBind)
	case pgwire.ReplyCloseComplete:
		p.finishRequest(pgwire.RequestClose)
	case pgwire.ReplyRowDescription, pgwire.ReplyNoData:
		p.finishRequest(pgwire.RequestDescribe)
	case pgwire.ReplyCommandComplete, pgwire.ReplyEmptyQuery, pgwire.ReplyPortalSuspended:
		p.finishRequest(pgwire.RequestExecute)
	case pgwire.ReplyCopyIn:
		p.startCopy()
	case pgwire.ReplyError:
		p.failRequest(current)
	case pgwire.ReplyReadyForQuery:
		if !isAnsweredByReady(current.kind) {
			return errors.New("server sent ReadyForQuery with no Sync or Query pending")
		}
		p.finishRequest(current.kind)
		p.isBusy = len(p.pending) > 0 || string(body) != pgwire.StatusIdle
	}
	return nil
}

// observeCopyReply reports whether a reply of kind answers one of the Sync messages in copySyncCount.
func (p *pipeline) observeCopyReply(kind byte, current pendingRequest) bool {
	switch kind {
	case pgwire.ReplyNotice, pgwire.ReplyNotification, pgwire.ReplyParameterStatus:
	case pgwire.ReplyReadyForQuery:
		// Any request other than Sync has another reply first.
		if p.copySyncCount > 0 && current.kind != pgwire.RequestSync {
			p.copySyncCount--
			return true
		}
	default:
		// The server would also run a request that failRequest takes for skipped.
		if !p.isCopyRunning || kind != pgwire.ReplyError || len(p.pending) > 1 && p.pending[1].kind != pgwire.RequestSync {
			p.copySyncCount = 0
		}
		p.isCopyRunning = kind == pgwire.ReplyCopyIn
	}
	return false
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
	for p.isCopying && len(p.pending) > 1 && (p.pending[1].kind == pgwire.RequestSync || isCopyEnd(p.pending[1].kind)) {
		p.isCopying = p.pending[1].kind == pgwire.RequestSync
		if p.isCopying {
			p.copySyncCount++
		}
		p.pending = slices.Delete(p.pending, 1, 2)
	}
}

func (p *pipeline) failRequest(current pendingRequest) {
	p.isCopying = false
	if current.kind == 0 || isAnsweredByReady(current.kind) {
		return
	}
	for len(p.pending) > 0 && p.pending[0].kind != pgwire.RequestSync {
		p.pending = p.pending[1:]
	}
	p.isSkipping = len(p.pending) == 0
}
