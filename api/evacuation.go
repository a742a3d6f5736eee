package api

import (
	"slices"

	"siteshift.example/siteshift/internal/domain"
)

// EvacuateRequest is the request of Evacuate and MovePrimaries.
type EvacuateRequest struct {
	Agent  string `json:"agent"`
	DryRun bool   `json:"dry_run,omitempty"`
	// TerminateSessions closes the sessions that would otherwise decline the move.
	TerminateSessions bool `json:"terminate_sessions,omitempty"`
}

// Evacuation lists the primaries that an agent had when it was asked to pass them on.
type Evacuation struct {
	Agent     string             `json:"agent"`
	Primaries []EvacuatedPrimary `json:"primaries"`
}

// EvacuatedPrimary is the outcome for one resource. Successor and Problem are empty if its move was not attempted.
type EvacuatedPrimary struct {
	Resource string `json:"resource"`
	// Successor is the agent of the new primary.
	Successor string `json:"successor,omitempty"`
	Problem   string `json:"problem,omitempty"`
	// IsUnsettled is set with Problem if the switchover has begun and not ended, so that the primary may still move.
	IsUnsettled bool `json:"is_unsettled,omitempty"`
	// Sessions are those that do not simply follow the move.
	Sessions []domain.SessionReport `json:"sessions,omitempty"`
}

// HasProblem reports whether a primary cannot move, or has failed to.
func (e *Evacuation) HasProblem() bool {
	return slices.ContainsFunc(e.Primaries, func(primary EvacuatedPrimary) bool { return primary.Problem != "" })
}
