package driver

// CapturePredictor is a Session whose Capture changes what its client can see. A dry run then makes none.
type CapturePredictor interface {
	// PredictCapture returns the *gatewire.ImmovableError that Capture would, or nil. It does not use the session's server connection.
	PredictCapture() error
}
