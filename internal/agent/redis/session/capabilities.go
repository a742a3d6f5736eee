package session

import "siteshift.example/siteshift/internal/agent/gate/driver"

// GetCapabilities implements driver.Session.
func (s *Session) GetCapabilities() driver.Capabilities {
	return driver.Capabilities{KeyPeeker: s, Listener: s, Refuser: s, ReplyRewriter: s, Expirer: s, Unblocker: s, Describer: s, ScriptLoader: s, Subscriber: s}
}

// GetCapturePreparer implements driver.Driver.
func (*Driver) GetCapturePreparer() driver.CapturePreparer { return nil }
