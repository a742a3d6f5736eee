package gatewire

import (
	"net/netip"
	"time"
)

// Client describes a session's connection to the proxy, which the server cannot see.
type Client struct {
	Address netip.Addr `json:"address"`
	IsTLS   bool       `json:"is_tls,omitempty"`
	// ChannelBinding is the tls-server-end-point of RFC 5929, if the proxy's certificate has one.
	ChannelBinding []byte `json:"channel_binding,omitempty"`
	// HasCertificate is set if the proxy has verified a client certificate, which has CommonName.
	HasCertificate bool   `json:"has_certificate,omitempty"`
	CommonName     string `json:"common_name,omitempty"`
	// Age is the time since the client connected.
	Age time.Duration `json:"age,omitempty"`
	// KeepsBaseState is set by a proxy that accepts a FrameBaseState.
	KeepsBaseState bool `json:"keeps_base_state,omitempty"`
	// CountsUnanswered is set by a proxy that accepts a FrameUnanswered.
	CountsUnanswered bool `json:"counts_unanswered,omitempty"`
	// CanReconnectAtOnce is set by a proxy that obeys Transfer.ReconnectsAtOnce.
	CanReconnectAtOnce bool `json:"can_reconnect_at_once,omitempty"`
}
