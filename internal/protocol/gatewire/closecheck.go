package gatewire

import (
	"math"
	"time"
)

// A client's close stays in its own kernel while the proxy reads none of the input before it. So a proxy that leaves input unread says
// so with a CloseReport. Before the gate starts a delayed request of that session, it sends a CloseCheck. The proxy then reads ahead,
// announces the end of the input if it finds one, and repeats the check's ID in a report. Both are signals of the session's stream.

// FeatureCloseChecks is set in the Frame.ConsumedCount that answers PurposeMultiplex, by a gate that accepts signals.
const FeatureCloseChecks = 1 << 0

// CloseCheck asks a proxy whether the client has closed its connection.
type CloseCheck struct {
	ID uint16
	// Delay is how long the gate has not taken input. It is truncated to milliseconds, and to about a minute.
	Delay time.Duration
}

// EncodeSignal is the inverse of DecodeCloseCheck.
func (c CloseCheck) EncodeSignal() uint32 {
	return uint32(c.ID)<<16 | uint32(min(max(c.Delay.Milliseconds(), 0), math.MaxUint16))
}

// DecodeCloseCheck decodes a gate's signal.
func DecodeCloseCheck(signal uint32) CloseCheck {
	return CloseCheck{ID: uint16(signal >> 16), Delay: time.Duration(uint16(signal)) * time.Millisecond}
}

// CloseReport is the state of a proxy's upload.
type CloseReport struct {
	// CheckID is that of the last CloseCheck that the proxy has finished.
	CheckID uint16
	// HasBacklog is set if a close may be hidden behind input.
	HasBacklog bool
}

// EncodeSignal is the inverse of DecodeCloseReport.
func (r CloseReport) EncodeSignal() uint32 {
	if r.HasBacklog {
		return uint32(r.CheckID)<<16 | 1
	}
	return uint32(r.CheckID) << 16
}

// DecodeCloseReport decodes a proxy's signal.
func DecodeCloseReport(signal uint32) CloseReport {
	return CloseReport{CheckID: uint16(signal >> 16), HasBacklog: signal&1 != 0}
}
