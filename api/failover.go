package api

import "siteshift.example/siteshift/internal/domain"

// AllowFailover lets the running election of a Redis that holds data promote a replica that may lack
// confirmed writes. The control nodes of the owning site serve it. It is idempotent.
var AllowFailover = NewUnary[AllowFailoverRequest, Empty]("/siteshift.v1.Control/AllowFailover", Operator)

// AllowFailoverRequest is the request of AllowFailover.
type AllowFailoverRequest struct {
	Resource string `json:"resource"`
	// Epoch is the election that the operator has seen. No later one is affected.
	Epoch  domain.Epoch `json:"epoch"`
	Reason string       `json:"reason,omitempty"`
}
