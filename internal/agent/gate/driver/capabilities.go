package driver

// Capabilities lists the optional interfaces of one Session. A nil field is a capability that the engine does not have.
// An engine assigns each field by name, so that a missing or misspelled method fails to compile.
type Capabilities struct {
	// These concern the login.
	Authenticator   Authenticator
	ChangeStreamer  ChangeStreamer
	ErrorClassifier ErrorClassifier
	SlotUser        SlotUser

	// These concern the forwarding of requests and replies.
	Canceler       Canceler
	CommitReporter CommitReporter
	KeyPeeker      KeyPeeker
	Listener       Listener
	Refuser        Refuser
	ReplyDelayer   ReplyDelayer
	ReplyRewriter  ReplyRewriter
	Terminator     Terminator

	// These concern the drain of a hold.
	EmptyTransactionEnder EmptyTransactionEnder
	Expirer               Expirer
	LockHolder            LockHolder
	Unblocker             Unblocker

	// These concern the transfer to another server.
	CapturePredictor CapturePredictor
	Describer        Describer
	LockReleaser     LockReleaser
	Preparer         Preparer
	ScriptLoader     ScriptLoader
	StandbyReader    StandbyReader
	Subscriber       Subscriber
}
