package driver

import (
	"context"
	"io"
	"time"
)

// Authenticator is a Session whose client logs in at the gate.
type Authenticator interface {
	// IsLoggedIn reports whether a server has accepted the session. Until then, input goes to Authenticate.
	IsLoggedIn() bool
	// Authenticate handles one message of the login. After an error other than *RefusalError, it may be retried.
	Authenticate(ctx context.Context, input []byte) (LoginStep, error)
}

// LoginStep is the result of Authenticate.
type LoginStep struct {
	// ConsumedCount is zero if the message is incomplete.
	ConsumedCount int
	// Challenge is the request for the client, and State the session's encoded state after it. Both are
	// nil once the client is accepted. Restore then logs in, and TakeDeferredReplies has the answer.
	Challenge, State []byte
}

// RefusalError ends a login. The client is sent Reply.
type RefusalError struct {
	Cause error
	Reply []byte
}

func (e *RefusalError) Error() string { return e.Cause.Error() }

func (e *RefusalError) Unwrap() error { return e.Cause }

// ChangeStreamer is an Authenticator whose client can ask for a stream of the server's changes.
type ChangeStreamer interface {
	// IsChangeStream reports whether it has. The gate then relays the connection after its login without parsing it.
	IsChangeStream() bool
	// CopyFeedback forwards the requests of such a connection until a read or a write fails.
	CopyFeedback(server io.Writer, client io.Reader) error
}

// Canceler is a Session whose running request is canceled through a second connection.
type Canceler interface {
	// MatchesCancelKey reports whether key is the one that the client received when it logged in.
	MatchesCancelKey(key []byte) bool
	// EncodeCancelRequest returns the packet that cancels the running request on the current server.
	EncodeCancelRequest() []byte
}

// CommitReporter is a Session whose barrier is stricter at the end of a transaction than within it.
type CommitReporter interface {
	// TakeCommitConfirmation reports whether the replies since the last call can confirm a commit.
	TakeCommitConfirmation() bool
}

// Unblocker is a Session with commands that wait for data without limit.
type Unblocker interface {
	// PrepareInterruption returns nil unless the oldest unanswered command can block, and otherwise a function
	// that makes it time out. clientAddress is the local address of the session's server connection.
	PrepareInterruption(clientAddress string) func() error
	// DelaysNextRequest reports whether the next request has to stay in the gate until a blocking command is answered.
	DelaysNextRequest() bool
	// HasInterruptedRequest reports whether the client still waits for a command that was made to time out.
	HasInterruptedRequest() bool
	// ResumeRequest returns the bytes that repeat that command. They precede any other request.
	ResumeRequest() []byte
	// RefreshCapture encodes the captured state again, with what remains of that command's timeout.
	RefreshCapture() ([]byte, error)
}

// Preparer is a Session whose connection to the next primary is opened before the hold.
type Preparer interface {
	Session
	// GetID returns a value that stays the same across servers, and is empty before the login.
	GetID() string
	// CaptureEarly is a cheaper Capture whose result may be incomplete. It serves only for StagePrepared.
	CaptureEarly(server io.ReadWriter) ([]byte, error)
	// GetDefinitionKey changes with the part of the captured state that takes long to apply.
	GetDefinitionKey() uint64
	// NeedsReservation reports whether the captured state affects other sessions, as a lock does.
	NeedsReservation() bool
	// Connect logs in on a connection from dial. Restore is Connect and then ApplyState with StageActive.
	Connect(dial Dialer) (io.ReadWriter, error)
	// AdoptServer continues on the connection of previous, which came from another capture of the session.
	AdoptServer(previous Preparer) error
	// ApplyState gives the connection the part of the state that belongs to stage.
	ApplyState(server io.ReadWriter, stage Stage) error
	// WarmCaches makes the first transactions on a prepared connection as fast as later ones.
	WarmCaches(server io.ReadWriter) error
	// PingServer reads all that the server has for the session by now, and fails if the connection has ended.
	PingServer(server io.ReadWriter) error
	// ComputeTransactionKey identifies the kind of transaction that input starts. It consumes nothing.
	ComputeTransactionKey(input []byte) uint64
}

// CapturePreparer is a Driver whose sessions share reads for their captures.
type CapturePreparer interface {
	// PrepareCaptures makes those reads quick for a hold that is about to begin.
	PrepareCaptures()
	// PrepareFirstCapture does the work for which the first captures on a server would wait with their sessions parked.
	PrepareFirstCapture(ctx context.Context)
}

// Stage is how much of a session's state its server connection has. Each includes the earlier ones.
type Stage int

// The stages.
const (
	StageConnected Stage = iota
	// StagePrepared has what a standby accepts and no other session can notice.
	StagePrepared
	// StageReserved has the locks too.
	StageReserved
	// StageActive has everything, and needs a primary.
	StageActive
)

// Describer is a Session that can identify itself to an operator.
type Describer interface {
	Describe() Description
}

// Description is the result of Describe.
type Description struct {
	User, Application string
	// Activity completes "the session", as in "is idle in a transaction". It is empty between transactions.
	Activity string
	// Interruption, if set, says what an idle session has to repeat after a handoff.
	Interruption string
	// IsInterruptionUnlikely is set if the session has never sent a request of the kind that would fail.
	IsInterruptionUnlikely bool
	// ProcessID is that of the server's process or thread for the session, or 0.
	ProcessID int
}

// ReplyDelayer is a Session whose requests can start work that has to end before their reply is released.
type ReplyDelayer interface {
	// TakeReplyDelays returns a channel for each such task since the last call, which is closed at its end.
	TakeReplyDelays() []<-chan struct{}
}

// ReplyRewriter is a Session that changes or drops replies.
type ReplyRewriter interface {
	// TakeRewrittenReplies returns what the client is sent for input, the argument of the last ScanReplies.
	// The result may be empty, and is valid until the next ScanReplies.
	TakeRewrittenReplies(input []byte) []byte
}

// Subscriber is a Session to which the server can send messages without a request. While it is subscribed,
// it keeps its server connection through a seal, and is restored at the next gate without waiting for a
// request, before the promotion if it arrives in time. Restore must fail if it may have missed a message.
type Subscriber interface {
	IsSubscribed() bool
	// IsReceivingOnlyMessages reports whether nothing but such messages can be in flight.
	IsReceivingOnlyMessages() bool
	// ReadFinalMessages returns what a sealed server has sent since the session was parked.
	ReadFinalMessages(server io.ReadWriter) ([]byte, error)
}

// Expirer is a Session that can become idle with no request or reply.
type Expirer interface {
	// GetIdleTime returns when that happens, or the zero time.
	GetIdleTime() time.Time
}

// EmptyTransactionEnder is a Session whose client can leave a transaction open that has run nothing.
type EmptyTransactionEnder interface {
	// HasEmptyTransaction reports whether only such a transaction keeps the session from being idle.
	HasEmptyTransaction() bool
	// EndEmptyTransaction returns the request that ends it. The client gets no reply to that request.
	EndEmptyTransaction() []byte
}

// LockReleaser is a Session whose locks can outlast the close of its server connection.
type LockReleaser interface {
	// EncodeLockRelease returns the request that should precede that close, or nil.
	EncodeLockRelease() []byte
}

// KeyPeeker is a Session of a cache.
type KeyPeeker interface {
	// PeekKeys returns those keys of the next command that are complete in input, and consumes nothing.
	PeekKeys(input []byte) (Access, [][]byte)
}

// Access is how a command uses the keys of a cache.
type Access int

// The kinds of access.
const (
	AccessNone Access = iota
	AccessRead
	AccessFill
	// AccessScript may do either.
	AccessScript
)

// Terminator is a Session whose client announces its close with a message that has no reply.
type Terminator interface {
	// IsTermination reports whether input is that message alone, sent between two transactions.
	IsTermination(input []byte) bool
}

// ScriptLoader is a Session whose client can rely on a script that it has loaded for as long as its connection lasts.
// Only a planned change of the primary carries the scripts.
type ScriptLoader interface {
	HasLoadedScript() bool
	// CheckScripts returns an error if a script may have been evicted, which can happen after the capture too.
	CheckScripts() error
}
