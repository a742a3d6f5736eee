package httpproxy

import (
	"errors"
	"fmt"
	"net/http"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/proxy/http1"
	"siteshift.example/siteshift/internal/proxy/httpmessage"
)

// maxSpilloverCount limits the spilled calls to one service that await response headers, so that
// one failed service cannot fill the link.
const maxSpilloverCount = 256

// errNotSent marks a failure that provably came before any instance received the request.
var errNotSent = httpmessage.ErrNotSent

var errRetryBudget = fmt.Errorf("%w: the retry budget is exhausted", errNotSent)

// dispatchRequest tries the selected site, then the other site if spill-over is allowed, then the
// selected site's ejected upstreams, since an ejection may be out of date.
func (p *Proxy) dispatchRequest(c *call) (*http.Response, error) {
	c.service.openCount.Add(1)
	defer c.finishDispatch()
	c.credentials, c.privatePool = getConnectionCredentials(c.request.Header), &getClientConnection(c.request.Context()).privatePool
	site, otherSite := c.decision.Site, p.inv.GetOtherSite(c.decision.Site)
	canSpill := c.decision.AllowsSpillover && p.getUpstreamGroup(c.service, otherSite).hasUsableUpstream()

	response, err := p.sendToSite(c, site, attemptOptions{hasFallback: canSpill})
	if canSpill && c.canRetry(err) {
		if c.service.spilloverCount.Add(1) <= maxSpilloverCount {
			response, err = p.sendToSite(c, otherSite, attemptOptions{hasFallback: true})
			if !errors.Is(err, errNotSent) {
				c.servingSite = otherSite
			}
		}
		c.service.spilloverCount.Add(-1)
	}
	if !c.callerHasFallback && c.canRetry(err) {
		response, err = p.sendToSite(c, site, attemptOptions{isLastResort: true})
	}
	return response, err
}

type attemptOptions struct {
	// hasFallback asks a peer to refuse the call instead of trying its ejected instances.
	hasFallback bool
	// isLastResort includes ejected upstreams.
	isLastResort bool
}

func (c *call) canRetry(err error) bool {
	return errors.Is(err, errNotSent) && !errors.Is(err, errRetryBudget) && !errors.Is(err, errShed) && c.body.isIntact()
}

// confirmClient keeps a delayed request from starting once its client has left, since it could overwrite a later one.
func (c *call) confirmClient() error {
	if !c.wasDelayed {
		return nil
	}
	c.wasDelayed = false
	ctx, checkClient := c.request.Context(), http1.GetClientCheck(c.writer)
	confirm := func() error {
		checkClient()
		return ctx.Err()
	}
	if c.body.stream != nil {
		c.body.stream.confirmClient.Store(&confirm)
	}
	return confirm()
}

func (c *call) finishDispatch() {
	c.service.openCount.Add(-1)
	if c.isRetry {
		c.service.retryCount.Add(-1)
	}
}

func (p *Proxy) getUpstreamGroup(service *service, site domain.Site) upstreamGroup {
	if site == p.node.Site {
		return service.getInstances()
	}
	return p.configuration.Load().peers
}

// sendToSite tries the upstreams that lead to site until one may have received the request.
func (p *Proxy) sendToSite(c *call, site domain.Site, options attemptOptions) (*http.Response, error) {
	if c.body.abortCall != nil && c.origin != originPeer {
		p.addStream(c, site, c.body.abortCall)
	}
	if site == p.node.Site {
		return p.sendAdmitted(c, options)
	}
	defer deletePeerHeaders(c.request.Header)
	setPeerHeaders(c.request.Header, c.service.Name, c.caller, options.hasFallback)
	if c.request.ProtoMajor == 1 && c.writer != nil {
		// The reset of an HTTP/2 client's stream reaches the peer without a check.
		c.request.Header.Set(shedHeader, "notify")
	}
	return p.tryUpstreams(c, site, options)
}

func (p *Proxy) tryUpstreams(c *call, site domain.Site, options attemptOptions) (*http.Response, error) {
	if err := c.confirmClient(); err != nil {
		return nil, err
	}
	isRemote := site != p.node.Site
	lastError, group := errNotSent, p.getUpstreamGroup(c.service, site)
	var preferred *upstream
	if c.privateConnection = c.privatePool.takeConnection(c, group); c.privateConnection != nil {
		preferred = c.privateConnection.upstream
	}
	for upstream := range group.iterateFrom(preferred, options.isLastResort) {
		if c.hasFailedAttempt && !c.isRetry && c.privateConnection == nil {
			c.isRetry = c.service.reserveRetry()
			if !c.isRetry {
				return nil, errRetryBudget
			}
		}
		upstream.openCallCount.Add(1)
		response, err := upstream.sendCall(c)
		upstream.openCallCount.Add(-1)
		c.hasFailedAttempt = true
		if c.privateConnection != nil {
			c.privateConnection.closeConnection()
			c.privateConnection = nil
		}
		if err == nil && isRemote && response.Header.Get(notSentHeader) != "" {
			// The peer is healthy and has no instance. Other peers know the same instances.
			_ = response.Body.Close()
			return nil, errNotSent
		}
		if err == nil && isRemote && response.Header.Get(shedHeader) != "" {
			_ = response.Body.Close()
			return nil, errShed
		}
		if !c.canRetry(err) {
			return response, err
		}
		lastError = err
	}
	return nil, lastError
}
