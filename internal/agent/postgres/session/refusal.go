package session

import (
	"bytes"

	"github.com/jackc/pgx/v5/pgproto3"

	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/agent/postgres/session/sqlscan"
	"siteshift.example/siteshift/internal/protocol/pgwire"
)

// refusalErrors has no quote in any message. Frameworks retry a serialization failure on the same connection.
var refusalErrors = map[driver.RefusalCause]pgproto3.ErrorResponse{
	driver.CauseOverload:     {Code: "40001", Message: "siteshift: " + driver.OverloadMessage},
	driver.CauseCancellation: {Code: "57014", Message: "canceling statement due to user request"},
}

// RefuseRequest implements driver.Refuser. It refuses only a whole round trip with nothing behind it, whose client therefore
// waits for the result. BEGIN never fails, since a client that ignored that would commit each of its statements separately.
func (s *Session) RefuseRequest(input []byte, cause driver.RefusalCause) driver.Refusal {
	failure := refusalErrors[cause]
	if !s.requests.IsAtBoundary() || s.pipeline.isSkipping || s.pipeline.isCopying || s.statementCheck != nil {
		return driver.Refusal{}
	}
	_, first, _ := new(pgwire.Framer).ScanFragment(input)
	class, namesStatement := s.classifyRequest(first, nil)
	switch {
	case class == sqlscan.ClassBegin, !namesStatement && !s.IsIdle():
		return driver.Refusal{Kind: driver.RefusalDeferred}
	case !s.isDataRoundTrip(input), cause == driver.CauseOverload && isPipelineOrPreparation(input):
		return driver.Refusal{}
	case s.IsIdle():
		failure.Severity, failure.SeverityUnlocalized = "ERROR", "ERROR"
		return driver.Refusal{Kind: driver.RefusalComplete, Reply: pgwire.EncodeMessages(&failure, &pgproto3.ReadyForQuery{TxStatus: pgwire.StatusIdle[0]})}
	}
	// Only an error of the server itself aborts the open transaction.
	query := "DO $$BEGIN RAISE SQLSTATE '" + failure.Code + "' USING MESSAGE = '" + failure.Message + "'; END$$"
	_, output, err := s.ScanRequest(pgwire.EncodeMessages(&pgproto3.Query{String: query}))
	if err != nil {
		return driver.Refusal{} // The client's own request gets the same error.
	}
	return driver.Refusal{Kind: driver.RefusalComplete, Output: output}
}

// isDataRoundTrip reports whether input is exactly one round trip, all of whose statements are of sqlscan.ClassData.
func (s *Session) isDataRoundTrip(input []byte) (hasStatement bool) {
	parsedNames := map[string]bool{}
	for requests := new(pgwire.Framer); len(input) > 0; {
		size, request, err := requests.ScanFragment(input)
		class, namesStatement := s.classifyRequest(request, parsedNames)
		if err != nil || !request.IsLast || namesStatement && class != sqlscan.ClassData || request.Kind == pgwire.RequestFlush {
			return false
		}
		input, hasStatement = input[size:], hasStatement || namesStatement
		if isAnsweredByReady(request.Kind) {
			return hasStatement && len(input) == 0
		}
	}
	return false
}

// isPipelineOrPreparation reports whether the round trip in input has several Executes, or the Parse of a named statement. No server
// fails a valid Parse with 40001, so a driver may go on using that name.
func isPipelineOrPreparation(input []byte) bool {
	for requests, executeCount := new(pgwire.Framer), 0; len(input) > 0; {
		size, request, err := requests.ScanFragment(input)
		if request.Kind == pgwire.RequestExecute {
			executeCount++
		}
		if err != nil || executeCount > 1 || request.Kind == pgwire.RequestParse && !bytes.HasPrefix(request.Body, []byte{0}) {
			return true
		}
		input = input[size:]
	}
	return false
}

// classifyRequest adds the name of a Parse to parsedNames, unless that is nil. A Bind of one of those counts as sqlscan.ClassData.
func (s *Session) classifyRequest(request pgwire.Fragment, parsedNames map[string]bool) (class sqlscan.StatementClass, namesStatement bool) {
	first, rest, _ := bytes.Cut(request.Body, []byte{0})
	second, _, _ := bytes.Cut(rest, []byte{0})
	switch {
	case !request.IsLast:
	case request.Kind == pgwire.RequestDescribe, request.Kind == pgwire.RequestExecute, request.Kind == pgwire.RequestSync, request.Kind == pgwire.RequestFlush:
		return class, false
	case request.Kind == pgwire.RequestQuery:
		class = sqlscan.ClassifyStatement(first)
	case request.Kind == pgwire.RequestParse:
		class = sqlscan.ClassifyStatement(second)
		if parsedNames != nil {
			parsedNames[string(first)] = true
		}
	case request.Kind == pgwire.RequestBind && parsedNames[string(second)]:
		class = sqlscan.ClassData
	case request.Kind == pgwire.RequestBind && s.findStatement(second) != nil:
		class = sqlscan.ClassifyStatement([]byte(s.findStatement(second).Text))
	}
	return class, true
}
