package api

import (
	"siteshift.example/siteshift/internal/domain"
)

// AwaitRendezvous returns once Count resources have called it for one generation.
var AwaitRendezvous = NewUnary[RendezvousRequest, Empty]("/siteshift.v1.Agent/AwaitRendezvous", Agent)

// RendezvousRequest reports that the preflight of Resource has ended.
type RendezvousRequest struct {
	Generation domain.Generation `json:"generation"`
	Resource   string            `json:"resource"`
	Count      int               `json:"count"`
}
