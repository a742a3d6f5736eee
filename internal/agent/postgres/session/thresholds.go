package session

import (
	"strconv"
	"strings"

	"siteshift.example/siteshift/internal/agent/postgres/session/sqlscan"
	"siteshift.example/siteshift/internal/protocol/gatewire"
)

// shownDigitCount is the precision with which the server shows a floating-point setting.
const shownDigitCount = 6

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
			return &gatewire.ImmovableError{Reason: "a computed value of " + captured.Name + ", of which the server shows only six digits"}
		}
		s.state.Settings[index].Value = literal
	}
	return nil
}
