package httpproxy

import (
	"errors"
	"fmt"
	"net/http"

	"siteshift.example/siteshift/internal/domain"
)

// maxSpilloverCount limits the spilled calls to one service that await response headers, so that
// one failed service cannot fill the link.
const maxSpilloverCount = 256

// errNotSent marks a failure that provably came before any instance received the request.
var errNotSent = errors.New("the request was not sent")

var errRetryBudget = fmt.Errorf("%w: the retry budget is exhausted", errNotSent)

// dispatchRequest tries the selected site, then the other site if spill-over is allowed, then the
// selected site's ejected upstreams, since an ejection may be out of date.
func (p *Proxy) dispatchRequest(request *http.Request) (*http.Response, error) {
	c := getCall(request)
	c.outbound = request
	c.service.openCount.Add(1)
	defer c.finishDispatch()
	site, otherSite := c.decision.Site, p.inv.GetOtherSite(c.decision.Site)
	canSpill := c.decision.AllowsSpillover && p.getUpstreamGroup(c.service, otherSite).hasUsableUpstream()

	response, err := p.sendToSite(request, site, attemptOptions{hasFallback: canSpill})
	if canSpill && c.canRetry(err) {
		if c.service.spilloverCount.Add(1) <= maxSpilloverCount {
			response, err = p.sendToSite(request, otherSite, attemptOptions{hasFallback: true})
			if !errors.Is(err, errNotSent) {
				c.servingSite = otherSite
			}
		}
		c.service.spilloverCount.Add(-1)
	}
	if !c.callerHasFallback && c.canRetry(err) {
		response, err = p.sendToSite(request, site, attemptOptions{isLastResort: true})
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
	return errors.Is(err, errNotSent) && !errors.Is(err, errRetryBudget) && c.body.isIntact()
}

func (c *call) finishDispatch() {
	if c.service.openCount.Add(-1); c.isRetry {
		c.service.retryCount.Add(-1)
	}
}

func (p *Proxy) getUpstreamGroup(service *service, site domain.Site) upstreamGroup {
	if site == p.node.Site {
		return service.getInstances()
	}
	return p.peers
}

// sendToSite tries the upstreams that lead to site until one may have received the request.
func (p *Proxy) sendToSite(request *http.Request, site domain.Site, options attemptOptions) (*http.Response, error) {
	c, isRemote := getCall(request), site != p.node.Site
	if isRemote {
		request = request.WithContext(request.Context())
		request.Header = request.Header.Clone()
		setPeerHeaders(request.Header, c.service.Name, options.hasFallback)
	}
	lastError := errNotSent
	for upstream := range p.getUpstreamGroup(c.service, site).iterateUpstreams(options.isLastResort) {
		if c.hasFailedAttempt && !c.isRetry {
			if c.isRetry = c.service.reserveRetry(); !c.isRetry {
				return nil, errRetryBudget
			}
		}
		response, err := upstream.sendRequest(request, c.body)
		c.hasFailedAttempt = true
		if err == nil && isRemote && response.Header.Get(notSentHeader) != "" {
			// The peer is healthy and has no instance. Other peers know the same instances.
			if c.body.stream != nil {
				// The transport may still read the stream, so no other attempt can have it.
				c.body.stream.isStarted.Store(true)
				c.cancel()
			}
			_ = response.Body.Close()
			return nil, errNotSent
		}
		if !c.canRetry(err) {
			return response, err
		}
		lastError = err
	}
	return nil, lastError
}
