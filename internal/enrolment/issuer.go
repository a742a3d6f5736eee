package enrolment

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/inventory"
)

const (
	// maxPollDuration bounds the time for which a paused control node can delay a revocation.
	maxPollDuration  = 5 * time.Second
	maxTokenLifetime = 30 * 24 * time.Hour
	// maxQueuedRenewals keeps the wait for the trust store's disk below callTimeout, so that no
	// certificate is issued to a caller that has timed out.
	maxQueuedRenewals = 16
)

// issuer serves a control node's credential procedures.
type issuer struct {
	inv      *inventory.Inventory
	control  inventory.Control
	self     *identity.Identity
	feed     *trustFeed
	renewals *semaphore.Weighted
}

// RegisterProcedures serves the credential procedures of control on mux.
func RegisterProcedures(mux *http.ServeMux, inv *inventory.Inventory, control inventory.Control, self *identity.Identity) {
	i := issuer{inv: inv, control: control, self: self, feed: newTrustFeed(self), renewals: semaphore.NewWeighted(maxQueuedRenewals)}
	api.RenewCertificate.Register(mux, i.renewCertificate)
	api.PollTrust.Register(mux, i.pollTrust)
	api.IssueToken.Register(mux, i.issueToken)
	api.RevokeCredentials.Register(mux, i.bindTrustChange(self.RevokeCredentials))
	api.RotateAuthority.Register(mux, i.bindTrustChange(func(_ string, change identity.Change) error { return self.RotateAuthority(change) }))
	api.RetireAuthorities.Register(mux, i.bindTrustChange(func(_ string, change identity.Change) error { return self.RetireAuthorities(change) }))
}

// isFleetRole reports whether a deployment may have thousands of holders of role.
func isFleetRole(role identity.Role) bool {
	return role == identity.RoleAgent || role == identity.RoleProxy
}

func (i issuer) renewCertificate(ctx context.Context, request *api.RenewCertificateRequest) (*identity.Bundle, error) {
	caller := api.GetCaller(ctx)
	if isFleetRole(i.self.GetTrust().Credentials[caller.CredentialID].Role) {
		if !i.renewals.TryAcquire(1) {
			return nil, connect.NewError(connect.CodeResourceExhausted, fmt.Errorf("%d certificates are being issued, which is the limit", maxQueuedRenewals))
		}
		defer i.renewals.Release(1)
	}
	bundle, err := i.self.RenewCertificate(caller, request.PublicKey, i.inv.GetCertificateLifetime())
	if err != nil {
		slog.Warn("refused a certificate", "name", caller.Name, "credential", caller.CredentialID, "error", err)
		return nil, connect.NewError(connect.CodePermissionDenied, err)
	}
	slog.Info("issued a certificate", "name", caller.Name, "credential", caller.CredentialID, "generation", caller.Generation+1)
	return &bundle, nil
}

// pollTrust serves api.PollTrust. Agents and proxies learn of enrolments and renewals only at the timeout.
func (i issuer) pollTrust(ctx context.Context, request *api.PollTrustRequest) (*api.TrustUpdate, error) {
	caller := api.GetCaller(ctx)
	if err := i.self.RecordUse(caller); err != nil {
		slog.Warn("storing the trust store failed", "error", err)
	}
	timeout := time.After(min(maxPollDuration, i.inv.GetCertificateLifetime()/12))
	for isDue := false; !isDue; {
		digest, changed := i.self.GetTrustDigest()
		if digest != request.Digest && (!isFleetRole(caller.Role) || i.feed.hasUrgentChange(request.Cursor)) {
			break
		}
		select {
		case <-changed:
		case <-timeout:
			isDue = true
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	update := i.feed.buildUpdate(request, caller.Role)
	// This change may be the caller's own revocation, which has not closed its connection yet.
	if !i.self.GetTrust().Credentials[caller.CredentialID].Revoked.IsZero() {
		return nil, api.DenyCaller(ctx, "read the trust store, because its credential is revoked")
	}
	return update, nil
}

func (i issuer) issueToken(ctx context.Context, request *api.IssueTokenRequest) (*api.IssuedToken, error) {
	change, err := describeChange(ctx, request.Reason)
	var token identity.Token
	subject := request.Subject
	node, isNode := i.inv.FindSubject(subject.Name)
	subject.Role, subject.Site = cmp.Or(subject.Role, node.Role), cmp.Or(subject.Site, node.Site)
	switch {
	case err != nil:
	case isNode && subject != node:
		err = fmt.Errorf("the inventory lists %s at site %s, so the name cannot have another role or site", node, node.Site)
	case subject.Site != "" && subject.Site != i.inv.SourceSite && subject.Site != i.inv.TargetSite:
		err = fmt.Errorf("site is %q, expected %q or %q", subject.Site, i.inv.SourceSite, i.inv.TargetSite)
	case request.Lifetime <= 0 || request.Lifetime > maxTokenLifetime:
		err = fmt.Errorf("lifetime is %s, expected more than 0 and at most %s", request.Lifetime, maxTokenLifetime)
	default:
		token, err = i.self.IssueToken(subject, listIssuerAddresses(i.control, subject), request.Lifetime, change)
	}
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	return &api.IssuedToken{Subject: subject, Token: token.Encode()}, nil
}

// listIssuerAddresses returns the addresses at which subject may reach control. A person can be at either site.
func listIssuerAddresses(control inventory.Control, subject identity.Subject) []string {
	if subject.Site == "" {
		return slices.Concat([]string{control.API.Address}, control.API.RemoteAddresses)
	}
	return control.API.GetAddresses(subject.Site, control.Site)
}

func describeChange(ctx context.Context, reason string) (identity.Change, error) {
	return identity.NewChange(api.GetCaller(ctx).Name, reason), api.CheckReason(reason)
}

func (i issuer) bindTrustChange(apply func(nameOrID string, change identity.Change) error) func(context.Context, *api.TrustChangeRequest) (*identity.Trust, error) {
	return func(ctx context.Context, request *api.TrustChangeRequest) (*identity.Trust, error) {
		change, err := describeChange(ctx, request.Reason)
		if err == nil {
			err = apply(request.NameOrID, change)
		}
		if err != nil {
			return nil, connect.NewError(connect.CodeInvalidArgument, err)
		}
		return new(i.self.GetTrust()), nil
	}
}
