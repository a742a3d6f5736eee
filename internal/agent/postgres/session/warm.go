package session

import (
	"bytes"
	"io"
	"strings"

	"github.com/jackc/pgx/v5"

	"siteshift.example/siteshift/internal/protocol/pgwire"
)

const (
	// maxPlannedStatementCount bounds the time that warming one server process takes.
	maxPlannedStatementCount = 64
	// FirstCacheKeepingVersion is the first whose promotion does not discard the caches. An earlier process keeps only their memory, for which
	// minPlannedStatementCount suffices, and each further plan makes the discarding slower.
	FirstCacheKeepingVersion = 18
	minPlannedStatementCount = 2
	// customPlanCount is how often PostgreSQL plans a statement before it considers its generic plan.
	customPlanCount = 5
	// A statement is frequent if it has at least one in frequentShare of a session's uses.
	frequentShare = 8
	maxSampleSize = 1 << 10
)

const beginPlanningQuery = `BEGIN ISOLATION LEVEL READ COMMITTED, READ ONLY; SET LOCAL jit = off; SET LOCAL plan_cache_mode = `

// sampleParameters keeps the parameters of one Bind message, with body, of each frequent statement.
func (s *Session) sampleParameters(body []byte) {
	bound := s.bound
	if bound == nil || bound.Name == "" {
		return
	}
	bound.useCount++
	s.bindCount++
	if bound.SampleParameters == nil && bound.useCount > customPlanCount && bound.useCount*frequentShare >= s.bindCount && len(body) <= maxSampleSize {
		fields := bytes.SplitN(body, []byte{0}, 3)
		bound.SampleParameters, s.hasExportedStatements = bytes.Clone(fields[len(fields)-1]), false
	}
}

// WarmCaches makes a restored server process plan its new statements, which loads the catalog entries and
// statistics that they need. It binds each frequent one, without executing it, until the server has settled on a
// kind of plan, as the previous server had.
func (s *Session) WarmCaches(server io.ReadWriter) error {
	plannedLimit := maxPlannedStatementCount
	if s.process.majorVersion < FirstCacheKeepingVersion {
		plannedLimit = minPlannedStatementCount
	}
	var explanations []string
	var requests, binds batch
	for _, exported := range s.state.Statements {
		current := s.process.statements[exported.Name]
		if current == nil || current.isDeferred {
			continue
		}
		if !current.isPlanned && (s.process.plannedCount < plannedLimit || current.SampleParameters != nil) {
			// Each has its own transaction, since the standby's replay may have to wait for its end.
			explanations = append(explanations, beginPlanningQuery+"force_generic_plan; "+current.formatExplanation())
			current.isPlanned = true
			s.process.plannedCount++
		}
		for count := 0; count < customPlanCount && current.SampleParameters != nil && !current.isSettled; count++ {
			binds.encoded = pgwire.AppendMessage(binds.encoded, pgwire.RequestBind, append([]byte("\x00"+current.Name+"\x00"), current.SampleParameters...))
		}
		current.isSettled = current.SampleParameters != nil
	}
	if len(explanations) > 0 {
		requests.addSimpleQuery(strings.Join(explanations, "; ROLLBACK; "))
		requests.addSimpleQuery("ROLLBACK")
	}
	if len(binds.encoded) > 0 {
		requests.addSimpleQuery(beginPlanningQuery + "force_custom_plan")
		requests.encoded = append(requests.encoded, binds.encoded...)
		requests.endTransaction()
		requests.addSimpleQuery("ROLLBACK")
	}
	_, err := s.runBatch(server, &requests)
	return err
}

// formatExplanation passes NULL parameters, which only a generic plan ignores. A custom plan for them would cost
// nothing, and so make the server prefer custom plans for the statement.
func (p *preparedStatement) formatExplanation() string {
	query := "EXPLAIN EXECUTE " + pgx.Identifier{p.Name}.Sanitize()
	if count := len(p.ParameterOIDs); count > 0 {
		query += "(NULL" + strings.Repeat(", NULL", count-1) + ")"
	}
	return query
}
