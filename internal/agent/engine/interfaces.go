package engine

import (
	"errors"
	"fmt"
	"reflect"

	"siteshift.example/siteshift/internal/domain"
)

// CheckInterfaces returns an error for each optional interface that capabilities require, and server or maintainer lacks.
// A misspelled method would otherwise disable a safety check.
func CheckInterfaces(capabilities domain.Capabilities, server Engine, maintainer Maintainer) error {
	return errors.Join(
		requireInterface[CommitWatcher](server, !capabilities.IsCache()),
		requireInterface[Inspector](server, capabilities.HasOrderedLog()),
		requireInterface[LogMatcher](server, capabilities.HasOrderedLog()),
		requireInterface[Unproven](server, capabilities.Ranking == domain.RankByMarker),
		requireInterface[ReplayMonitor](server, capabilities.ReplaysLate),
		requireInterface[LogExtender](maintainer, capabilities.CanFetchLog),
	)
}

func requireInterface[Interface any](value any, isRequired bool) error {
	if _, isImplemented := value.(Interface); isRequired && !isImplemented {
		return fmt.Errorf("%T does not implement %s", value, reflect.TypeFor[Interface]())
	}
	return nil
}
