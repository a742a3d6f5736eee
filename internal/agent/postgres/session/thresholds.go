package session

import (
	"io"
	"slices"
	"strconv"
	"strings"

	"siteshift.example/siteshift/internal/agent/postgres/session/sqlscan"
	"siteshift.example/siteshift/internal/protocol/gatewire"
)

// shownDigitCount is the precision with which the server shows a floating-point setting.
const shownDigitCount = 6

// showLimitQuery returns the qualified name of pg_trgm's show_limit.
const showLimitQuery = `SELECT oid::regproc::text FROM pg_proc WHERE proname = 'show_limit' AND pronargs = 0 AND probin = '$libdir/pg_trgm'`

// findThresholdLiteral returns the number in the session's SQL that the server shows as captured.Value, or the empty string.
func (s *Session) findThresholdLiteral(captured setting) string {
	literals := s.state.Effects.Thresholds
	if _, isComputed := literals[captured.Name]; isComputed || len(literals) >= maxSettingCount {
		return ""
	}
	return literals[captured.Name+"="+captured.Value]
}

// addThreshold keeps the earlier literals, since a rollback can return to any of them.
func (e *sqlEffects) addThreshold(name, literal string) {
	number, err := strconv.ParseFloat(literal, 64)
	if err == nil {
		name += "=" + strconv.FormatFloat(number, 'g', shownDigitCount, 64)
	}
	if earlier, isAssigned := e.Thresholds[name]; isAssigned && earlier != literal {
		literal = ""
	} else if e.Thresholds == nil {
		e.Thresholds = map[string]string{}
	}
	if len(e.Thresholds) < maxSettingCount {
		e.Thresholds[name] = literal
	}
}

func (s *Session) mayBeRounded(captured setting) bool {
	if !sqlscan.IsThreshold(captured.Name) {
		return false
	}
	if literal := s.findThresholdLiteral(captured); literal != "" {
		return literal != captured.Value
	}
	return len(strings.TrimLeft(captured.Value, "0.")) == shownDigitCount
}

// replaceRoundedThresholds follows replaceSettings. An implicit value is a default, or the exact text for a module that is not loaded.
func (s *Session) replaceRoundedThresholds() error {
	for index, captured := range s.state.Settings {
		if captured.IsImplicit || !s.mayBeRounded(captured) {
			continue
		}
		literal := s.findThresholdLiteral(captured)
		if literal == "" {
			return newRoundingError(captured.Name)
		}
		s.state.Settings[index].Value = literal
	}
	return nil
}

func newRoundingError(name string) error {
	return &gatewire.ImmovableError{Reason: "a computed value of " + name + ", of which the server shows only six digits"}
}

func (s *Session) isComputedSimilarityThreshold(captured setting) bool {
	return captured.Name == "pg_trgm.similarity_threshold" && !captured.IsImplicit && s.findThresholdLiteral(captured) == ""
}

// checkSimilarityThreshold precedes replaceRoundedThresholds. It fails if show_limit, which has the precision of a float4, shows
// that a computed value is not the captured one.
func (s *Session) checkSimilarityThreshold(server io.ReadWriter) error {
	index := slices.IndexFunc(s.state.Settings, s.isComputedSimilarityThreshold)
	if index < 0 {
		return nil
	}
	name, err := s.queryOptionalText(server, showLimitQuery)
	if name == "" {
		return err
	}
	text, err := s.queryOptionalText(server, "SELECT "+name+"()")
	captured := s.state.Settings[index]
	actual, parseErr := strconv.ParseFloat(text, 32)
	if shown, _ := strconv.ParseFloat(captured.Value, 64); parseErr == nil && float32(shown) != float32(actual) {
		return newRoundingError(captured.Name)
	}
	return err
}

// queryOptionalText returns the empty string if query has no row, or the server rejects it.
func (s *Session) queryOptionalText(server io.ReadWriter, query string) (string, error) {
	var requests batch
	beginExactTransaction(&requests)
	requests.addQuery(query)
	switch result, err := s.runTransaction(server, &requests); {
	case result.err != nil:
		return "", nil //nolint:nilerr // The session lacks a privilege.
	case len(result.rows) == 0:
		return "", err
	default:
		return string(result.rows[0][0]), nil
	}
}
