package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"siteshift.example/siteshift/internal/control/enrolment"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/transport/rpc"
)

// credentialCallTimeout limits an enrolment and each call that concerns credentials.
const credentialCallTimeout = 10 * time.Second

// ErrSiteNotReached reports a revocation that only one site has received.
var ErrSiteNotReached = errors.New("the revocation reaches the other site once the link and one of its control nodes are up")

// GetTrust returns the trust store of one control node, which becomes the preferred one.
func (c *Client) GetTrust(ctx context.Context) (identity.Trust, error) {
	update, err := callWithTimeout(ctx, credentialCallTimeout, c.allNodes, rpc.PollTrust, &rpc.PollTrustRequest{})
	if err != nil {
		return identity.Trust{}, describeCallError(err)
	}
	return update.Bundle.Trust, nil
}

// CallOnce finds a control node that answers, and sends request to that one alone. It is for
// procedures that are not idempotent.
func CallOnce[Request, Response any](ctx context.Context, c *Client, procedure rpc.Unary[Request, Response], request *Request) (*Response, error) {
	if _, err := c.GetTrust(ctx); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, credentialCallTimeout)
	defer cancel()
	response, err := procedure.Call(ctx, c.api, c.allNodes.GetPreferredAddress(), request)
	if err != nil {
		return nil, describeCallError(err)
	}
	return response, nil
}

// RenewCredential replaces the client's key and certificate.
func (c *Client) RenewCredential(ctx context.Context) (identity.Peer, error) {
	if _, err := c.GetTrust(ctx); err != nil {
		return identity.Peer{}, err
	}
	err := enrolment.Renew(ctx, c.self, c.allNodes.GetPreferredAddress())
	return c.self.GetSelf(), err
}

// RevokeCredentials revokes at each site separately, so that a cut link cannot delay it.
func (c *Client) RevokeCredentials(ctx context.Context, request rpc.TrustChangeRequest) (trust identity.Trust, err error) {
	var failure error
	for _, site := range slices.Sorted(maps.Keys(c.siteNodes)) {
		if changed, err := callWithTimeout(ctx, credentialCallTimeout, c.siteNodes[site], rpc.RevokeCredentials, &request); err == nil {
			trust = trust.Merge(*changed)
		} else if !c.IsSiteClosed(ctx, site) {
			failure = fmt.Errorf("site %s: %w", site, describeCallError(err))
		}
	}
	if failure != nil && len(trust.Credentials) > 0 {
		failure = fmt.Errorf("%w; %w", failure, ErrSiteNotReached)
	}
	return trust, failure
}
