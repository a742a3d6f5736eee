package enrolment

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/transport/rpc"
)

const (
	// minPollInterval coalesces a burst of changes, and retryInterval follows a failure.
	minPollInterval = 100 * time.Millisecond
	retryInterval   = time.Second
)

// Maintain keeps a node's trust store current and its certificate renewed, until ctx ends. A control
// node follows every other one. Agents and proxies follow one control node of their own site.
func Maintain(ctx context.Context, inv *inventory.Inventory, self *identity.Identity) {
	node, schedule := self.GetSelf(), &renewalSchedule{self: self}
	if node.Role != identity.RoleControl {
		followTrust(ctx, self, inv.ListControlAddresses(node.Site, node.Site), func(address string) {
			schedule.renewIfDue(func() error { return Renew(ctx, self, address) })
		})
		return
	}
	var followers sync.WaitGroup
	defer followers.Wait()
	for _, control := range inv.Controls {
		if control.Name != node.Name {
			followers.Go(func() { followTrust(ctx, self, control.API.GetAddresses(node.Site, control.Site), func(string) {}) })
		}
	}
	for isRunning := true; isRunning; isRunning = clock.Sleep(ctx, retryInterval) == nil {
		schedule.renewIfDue(func() error { return renewOwnCertificate(self, inv.GetCertificateLifetime()) })
	}
}

// followTrust polls one of addresses at a time, and calls afterPoll after each answer.
func followTrust(ctx context.Context, self *identity.Identity, addresses []string, afterPoll func(address string)) {
	client := rpc.NewClient(self)
	defer client.Close()
	presented := self.GetSelf()
	var request rpc.PollTrustRequest
	request.Digest, _ = self.GetTrustDigest()
	for index, delay := rand.IntN(len(addresses)), time.Duration(0); clock.Sleep(ctx, delay) == nil; {
		address := addresses[index%len(addresses)]
		pollContext, cancel := context.WithTimeout(ctx, maxPollDuration+callTimeout)
		update, err := rpc.PollTrust.Call(pollContext, client, address, &request)
		cancel()
		if err == nil && update.Bundle != nil {
			if err = self.Apply(identity.Bundle{Trust: update.Bundle.Trust, AuthorityKeys: update.Bundle.AuthorityKeys}); err != nil {
				slog.Warn("storing the trust store failed", "error", err)
			}
		}
		if err != nil {
			index, delay = index+1, retryInterval
			continue
		}
		request.Digest, request.Cursor, delay = update.Digest, update.Cursor, minPollInterval
		if err := self.SaveRevocations(); err != nil {
			slog.Warn("storing the trust store failed", "error", err)
		}
		afterPoll(address)
		// A control node learns of a renewal from the certificate of the next connection.
		if current := self.GetSelf(); current != presented {
			presented = current
			client.Close()
		}
	}
}

// renewalSchedule decides when a node renews its certificate.
type renewalSchedule struct {
	self          *identity.Identity
	lastRenewalAt time.Time
}

func (s *renewalSchedule) renewIfDue(renew func() error) {
	issuedAt, expiresAt := s.self.GetValidity()
	lifetime := expiresAt.Sub(issuedAt)
	// The second condition reads the monotonic clock, so a wall clock that is far ahead causes no loop.
	isOld := time.Since(issuedAt) > lifetime/3 && time.Since(s.lastRenewalAt) > lifetime/6
	if !isOld && s.self.GetSelf().AuthorityNumber >= s.self.GetTrust().GetNewestAuthority().Number {
		return
	}
	if err := renew(); err != nil {
		slog.Warn("renewing the certificate failed; the present one stays in use", "error", err)
		return
	}
	s.lastRenewalAt = time.Now()
	slog.Info("renewed the certificate", "generation", s.self.GetSelf().Generation, "authority", s.self.GetSelf().AuthorityNumber)
}

// Renew replaces the key and the certificate of self, through the control node at address.
func Renew(ctx context.Context, self *identity.Identity, address string) error {
	privateKey, publicKey, err := identity.GenerateKey()
	if err != nil {
		return err
	}
	// Each call needs a new connection, which presents the certificate of that moment.
	before, after := rpc.NewClient(self), rpc.NewClient(self)
	defer before.Close()
	defer after.Close()
	bundle, err := requestCertificate(ctx, before, address, privateKey, rpc.RenewCertificateRequest{PublicKey: publicKey})
	if err != nil {
		return err
	}
	if err := self.Apply(bundle); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, err = rpc.PollTrust.Call(ctx, after, address, &rpc.PollTrustRequest{})
	return err
}

func renewOwnCertificate(self *identity.Identity, lifetime time.Duration) error {
	privateKey, publicKey, err := identity.GenerateKey()
	if err != nil {
		return err
	}
	bundle, err := self.RenewCertificate(self.GetSelf(), publicKey, lifetime)
	if err != nil {
		return err
	}
	bundle.Key = privateKey
	if err := self.Apply(bundle); err != nil {
		return err
	}
	return self.RecordUse(self.GetSelf())
}
