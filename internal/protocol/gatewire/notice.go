package gatewire

import (
	"time"

	"siteshift.example/siteshift/internal/domain"
)

// PurposeWatch subscribes to a gate's notices. The gate sends a Notice at once and after each change,
// and the proxy sends acknowledgements, all with link.WriteFrame. Safety depends on neither.
const PurposeWatch Purpose = "watch"

// NoticeTimeout is the longest time that a gate waits for acknowledgements before it holds. It is
// about what 30 store calls across the link would cost an open call instead.
const NoticeTimeout = 250 * time.Millisecond

// Notice tells a proxy whether to hold the HTTP calls that are pinned to the gate's resource.
type Notice struct {
	// HoldID identifies the hold that is about to begin or has begun. It is 0 if there is none.
	HoldID uint64       `json:"hold_id,omitempty"`
	Route  domain.Route `json:"route"`
}

// Acknowledgement says that a proxy holds new pinned calls and that its open ones have finished.
type Acknowledgement struct {
	HoldID uint64 `json:"hold_id"`
}
