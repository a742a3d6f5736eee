package driver

// Refuser is a Session whose requests can fail with an error that leaves the session usable.
type Refuser interface {
	// RefuseRequest takes the whole buffered input of a session that is idle, or whose last result was RefusalDeferred.
	RefuseRequest(input []byte, cause RefusalCause) Refusal
}

// RefusalCause selects the error of a refused request.
type RefusalCause int

// The causes.
const (
	CauseNone RefusalCause = iota
	CauseOverload
	// CauseCancellation is for a Canceler whose client has canceled a request that still waited in the gate.
	CauseCancellation
)

// OverloadMessage is the text of the error for CauseOverload.
const OverloadMessage = "the database is overloaded, and the request has not run; retry it"

// RefusalKind is how a request is refused.
type RefusalKind int

// The kinds of refusal.
const (
	// RefusalImpossible is for a request that the client may not expect to fail, or that other sessions may wait for.
	RefusalImpossible RefusalKind = iota
	// RefusalDeferred is for a request that only opens a transaction. It runs, and the next one is refused instead.
	RefusalDeferred
	// RefusalComplete consumes the whole input.
	RefusalComplete
)

// Refusal is the result of RefuseRequest.
type Refusal struct {
	Kind RefusalKind
	// With RefusalComplete, either the client is sent Reply, or the server is sent Output and answers with the error.
	Reply, Output []byte
}
