package api

// Outcome is the class of a call's result. A gRPC code other than OK is GRPCOutcomePrefix and its name.
type Outcome string

// The outcomes.
const (
	// OutcomeSuccess is a status below 300, with no gRPC code other than OK.
	OutcomeSuccess  Outcome = ""
	OutcomeRedirect Outcome = "3xx"
	OutcomeNotFound Outcome = "404"
	// OutcomeClientError is every other 4xx status.
	OutcomeClientError Outcome = "4xx"
	OutcomeServerError Outcome = "5xx"
	// OutcomeReset is a call without a response, or with a truncated one.
	OutcomeReset Outcome = "reset"
	// OutcomeAbandoned is a response, other than a stream, whose client left before the end of its body.
	OutcomeAbandoned Outcome = "unfinished body"
	// OutcomeNoReply is a TCP connection whose client has sent bytes, and has received none when it leaves or after OverdueAge.
	OutcomeNoReply Outcome = "no reply"
	// OutcomeShed is a call that a proxy has refused under overload. It counts only in CallSample.ShedCount.
	OutcomeShed Outcome = "shed"

	GRPCOutcomePrefix = "gRPC "
)

// IsError reports whether o is a reset, a 5xx status, or a gRPC code that corresponds to one.
func (o Outcome) IsError() bool {
	switch o {
	case OutcomeServerError, OutcomeReset, GRPCOutcomePrefix + "Unknown", GRPCOutcomePrefix + "DeadlineExceeded", GRPCOutcomePrefix + "Unimplemented",
		GRPCOutcomePrefix + "Internal", GRPCOutcomePrefix + "Unavailable", GRPCOutcomePrefix + "DataLoss":
		return true
	default:
		return false
	}
}
