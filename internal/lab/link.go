package lab

import (
	"context"
	"fmt"
	"net"
	"os"
	"time"

	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/lab/linkemulator"
)

const (
	// inheritedClaimVariable is set if the link emulator has inherited the listener that reserves
	// the lab's loopback range.
	inheritedClaimVariable = "SITESHIFT_LAB_CLAIM_INHERITED"
	claimDescriptor        = markerDescriptor + 1
	linkCallTimeout        = 10 * time.Second
)

// ChangeLink applies change to the emulated link, and returns the link's settings and counters.
func (l *Lab) ChangeLink(ctx context.Context, change linkemulator.Change) (*linkemulator.State, error) {
	ctx, cancel := context.WithTimeout(ctx, linkCallTimeout)
	defer cancel()
	client, err := l.NewAPIClient(string(RoleLink))
	if err != nil {
		return nil, err
	}
	defer client.Close()
	linkState, err := linkemulator.ApplyChange.Call(ctx, client, l.state.Loopback.GetClaimAddress(), &change)
	if err != nil {
		return nil, fmt.Errorf("link emulator of %s: %w", l.directory, err)
	}
	return linkState, nil
}

// CutLink drops the traffic that selector matches. The zero selector matches everything.
func (l *Lab) CutLink(ctx context.Context, selector linkemulator.Selector) error {
	_, err := l.ChangeLink(ctx, linkemulator.Change{Cut: &selector})
	return err
}

// HealLink ends every cut, and keeps the RTT and the bandwidth.
func (l *Lab) HealLink(ctx context.Context) error {
	_, err := l.ChangeLink(ctx, linkemulator.Change{Heal: &linkemulator.Selector{}})
	return err
}

// ServeLink runs the lab's link emulator in this process until ctx ends.
func (l *Lab) ServeLink(ctx context.Context) (err error) {
	var listener net.Listener
	if os.Getenv(inheritedClaimVariable) != "" {
		listener, err = net.FileListener(os.NewFile(claimDescriptor, "claim"))
	} else {
		listener, err = l.state.Loopback.Claim()
	}
	if err != nil {
		return err
	}
	credential, err := identity.Load(l.GetCredentialDirectory(string(RoleLink)))
	if err != nil {
		return err
	}
	return linkemulator.Serve(ctx, listener, credential, l.state.Link)
}
