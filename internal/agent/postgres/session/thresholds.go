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
	literal := s.state.Effects.Thresholds[captured.Name]
	if number, err := strconv.ParseFloat(literal, 64); err != nil || strconv.FormatFloat(number, 'g', shownDigitCount, 64) != captured.Value {
		return ""
	}
	return literal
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
