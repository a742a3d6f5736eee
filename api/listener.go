package api

// CloseListenerRequest restarts a standby that has its own listeners.
type CloseListenerRequest struct {
	Resource string `json:"resource"`
	// IncludesPrimary also allows the switchover that a primary needs.
	IncludesPrimary bool `json:"includes_primary,omitempty"`
}
