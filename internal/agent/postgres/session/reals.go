package session

import (
	"errors"
	"io"
	"strconv"

	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/agent/postgres/session/sqlscan"
	"siteshift.example/siteshift/internal/agent/postgres/session/storedcode"
	"siteshift.example/siteshift/internal/protocol/gatewire"
)

// shownDigitCount is the precision with which the server shows a floating-point setting. Only its memory has more.
const shownDigitCount = 6

// markSettingQuery assigns the setting $1 an improbable value within its range for one transaction, and returns that value.
const markSettingQuery = `
SELECT marker, set_config(name, marker, true), set_config('idle_in_transaction_session_timeout', '0', true)
FROM pg_show_all_settings(), LATERAL (SELECT (min_val::numeric + least(max_val::numeric - min_val::numeric, 1) * 0.6180339887131)::text) AS markers(marker)
WHERE name = $1`

// readExactValue returns all digits of the floating-point setting with name, which the server shows as shown.
func (s *Session) readExactValue(server io.ReadWriter, name, shown string) (string, error) {
	var value float64
	address, err := s.findRealAddress(server, name)
	if err == nil {
		value, err = pgdata.ReadFloat(s.process.getPID(), address)
	}
	if errors.Is(err, pgdata.ErrUnreadableMemory) {
		return s.inferExactValue(name, shown)
	}
	if rounded, _ := strconv.ParseFloat(formatShownValue(value), 64); rounded == value {
		return shown, err
	}
	return strconv.FormatFloat(value, 'g', -1, 64), err
}

func formatShownValue(value float64) string {
	return strconv.FormatFloat(value, 'g', shownDigitCount, 64)
}

// findRealAddress caches locateRealSetting. Each process maps a module at an address of its own.
func (s *Session) findRealAddress(server io.ReadWriter, name string) (uintptr, error) {
	if err := s.findLayout(); errors.Is(err, pgdata.ErrUnreadableMemory) {
		return 0, err
	} else if err != nil {
		return 0, newBlockingError("a value of %s that could not be read: %s", name, s.driver.RedactError(err))
	}
	if address := s.process.realAddresses[name]; address != 0 {
		return address, nil
	}
	shared := &s.process.layout.BuiltinAddresses
	if address, isKnown := shared.Load(name); isKnown {
		return address.(uintptr), nil
	}
	address, err := s.locateRealSetting(server, name)
	s.process.realAddresses[name] = address
	if err == nil && storedcode.IsBuiltinSetting(name) {
		shared.Store(name, address)
	}
	return address, err
}

// locateRealSetting returns the address of the variable that takes the value of markSettingQuery.
func (s *Session) locateRealSetting(server io.ReadWriter, name string) (address uintptr, searchErr error) {
	var marking, rollback batch
	marking.addQuery("BEGIN")
	marking.addQuery(disableTimeoutQuery)
	marking.addQuery(isolateCaptureQuery)
	marking.addQuery(markSettingQuery, name)
	result, err := s.runTransaction(server, &marking)
	switch {
	case err != nil && result.err == nil:
		return 0, err
	case err != nil || len(result.rows) == 0:
		searchErr = pgdata.ErrUnreadableMemory // The current role may not assign the setting.
	default:
		marker, _ := strconv.ParseFloat(string(result.rows[0][0]), 64)
		address, searchErr = pgdata.FindStaticFloat(s.process.getPID(), marker)
	}
	rollback.addQuery("ROLLBACK")
	if _, err := s.runBatch(server, &rollback); err != nil {
		return 0, err
	}
	return address, searchErr
}

// inferExactValue replaces readExactValue without the memory. It returns the only literal in the session's SQL that the server
// shows so. Without one, a setting that changes only plans keeps its shown digits, and a threshold cannot move.
func (s *Session) inferExactValue(name, shown string) (string, error) {
	if !sqlscan.IsThreshold(name) {
		return s.state.Effects.restoreDigits(name, shown), nil
	}
	literals := s.state.Effects.Thresholds
	_, isComputed := literals[name]
	if literal := literals[name+"="+shown]; literal != "" && !isComputed && !s.usage.MayHaveAssignedThreshold && len(literals) < maxSettingCount {
		return literal, nil
	}
	return "", &gatewire.ImmovableError{Reason: "a computed value of " + name + ", of which the server shows only six digits"}
}

// restoreDigits returns shown, unless the only literal that the server shows so has more digits.
func (e *sqlEffects) restoreDigits(name, shown string) string {
	literal := e.Thresholds[name+"="+shown]
	number, err := strconv.ParseFloat(literal, 64)
	if rounded, _ := strconv.ParseFloat(shown, 64); err != nil || number == rounded {
		return shown
	}
	return literal
}

// addThreshold keeps the earlier literals, since a rollback can return to any of them.
func (e *sqlEffects) addThreshold(name, literal string) {
	if number, err := strconv.ParseFloat(literal, 64); err == nil {
		name += "=" + formatShownValue(number)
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
