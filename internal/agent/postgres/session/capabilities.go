package session

import "siteshift.example/siteshift/internal/agent/gate/driver"

// GetCapabilities implements driver.Session.
func (s *Session) GetCapabilities() driver.Capabilities {
	return driver.Capabilities{
		Authenticator: s, ChangeStreamer: s, ErrorClassifier: s, SlotUser: s,
		Canceler: s, CommitReporter: s, Listener: s, Refuser: s, ReplyDelayer: s, ReplyRewriter: s, Terminator: s,
		EmptyTransactionEnder: s, LockHolder: s,
		Describer: s, LockReleaser: s, Preparer: s,
	}
}

// GetCapabilities also routes the methods that a readerSession overrides to it.
func (s *readerSession) GetCapabilities() driver.Capabilities {
	capabilities := s.Session.GetCapabilities()
	capabilities.Preparer, capabilities.StandbyReader = s, s
	capabilities.Refuser = nil // Its replacement of a request would bypass ScanRequest.
	return capabilities
}

// GetCapturePreparer implements driver.Driver.
func (d *Driver) GetCapturePreparer() driver.CapturePreparer { return d }
