package httpproxy

import (
	"context"
	"encoding/json"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/proxy/fallback"
	"siteshift.example/siteshift/internal/proxy/httpmessage"
)

const (
	// fallbackPath takes a fallbackMessage and answers 202.
	fallbackPath           = "/fallback/v1"
	maxFallbackMessageSize = 4 << 20
)

// fallbackMessage carries counts to the proxy that runs the detector, or its notices to all the others.
type fallbackMessage struct {
	Report  []fallback.Counts `json:"report,omitempty"`
	Notices []fallback.Notice `json:"notices,omitempty"`
}

// fallbackExchange is one proxy's part in the fallback that all proxies share.
type fallbackExchange struct {
	detector fallback.Detector

	mutex sync.Mutex
	// unreported holds the breakers with counts. timer sends them at reportDueAt, which is zero while none is due.
	unreported              []*fallbackBreaker
	timer                   *time.Timer
	reportDueAt, reportedAt time.Time
	// receiptTimes holds the recent notices, so that each is forwarded once.
	receiptTimes map[fallback.Notice]time.Time
}

// countSharedCall schedules a report of c: at once if it failed after the cutover, and otherwise with the next regular one.
func (p *Proxy) countSharedCall(c *call, breaker *fallbackBreaker, kind fallback.FailureKind) {
	isFirst := breaker.countCall(c.breakerRole, c.servingSite == p.inv.TargetSite, kind)
	isUrgent := kind != fallback.NoFailure && c.breakerRole != roleNone
	if !isFirst && !isUrgent {
		return
	}
	exchange := &p.exchange
	exchange.mutex.Lock()
	defer exchange.mutex.Unlock()
	if isFirst {
		exchange.unreported = append(exchange.unreported, breaker)
	}
	minInterval, interval := fallback.GetReportIntervals(len(p.configuration.Load().Proxies))
	// The random delay spreads the reports of a surge, so the detector sees its rate early.
	dueAt := slices.MaxFunc([]time.Time{exchange.reportedAt.Add(interval), time.Now().Add(rand.N(interval))}, time.Time.Compare)
	if isUrgent {
		dueAt = exchange.reportedAt.Add(minInterval)
	}
	if exchange.reportDueAt.IsZero() || dueAt.Before(exchange.reportDueAt) {
		exchange.reportDueAt = dueAt
		exchange.timer.Reset(time.Until(dueAt))
	}
}

func (e *fallbackExchange) takeReport() (report []fallback.Counts) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, breaker := range e.unreported {
		report = append(report, breaker.takeCounts())
	}
	e.unreported, e.reportDueAt, e.reportedAt = nil, time.Time{}, time.Now()
	return report
}

// sendFallbackReport gives the counts to the first detector that accepts them. Without one, each breaker decides alone.
func (p *Proxy) sendFallbackReport() {
	message := fallbackMessage{Report: p.exchange.takeReport()}
	if len(message.Report) == 0 || p.lifetime.Err() != nil {
		return
	}
	peers := p.configuration.Load().fallbackPeers
	for _, paths := range peers.detectors {
		if p.sendFallbackMessage(paths, message) {
			return
		}
	}
	if peers.isDetector {
		p.applyFallbackMessage(message)
	}
}

// sendFallbackMessage reports whether the proxy that paths lead to has accepted message.
func (p *Proxy) sendFallbackMessage(paths []*upstream, message fallbackMessage) bool {
	for _, path := range paths {
		// getHealth starts the probe that readmits an ejected path.
		if path.isEjected.Load() && path.getHealth() == ejected {
			continue
		}
		status, err := path.postMessage(p.lifetime, message)
		if err == nil || p.lifetime.Err() != nil {
			return status == http.StatusAccepted
		}
		path.startProbe()
	}
	return false
}

func (u *upstream) postMessage(ctx context.Context, message fallbackMessage) (status int, err error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	body, err := json.Marshal(message)
	if err != nil {
		return 0, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+u.address+fallbackPath, nil)
	if err != nil {
		return 0, err
	}
	request.ContentLength = int64(len(body))
	response, err := u.sendRequest(httpmessage.Outbound{Request: request, BufferedBody: body})
	if err != nil {
		return 0, err
	}
	return response.StatusCode, response.Body.Close()
}

func (p *Proxy) serveFallbackMessage(writer http.ResponseWriter, request *http.Request) {
	var message fallbackMessage
	if err := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxFallbackMessageSize)).Decode(&message); err != nil {
		writeError(writer, http.StatusBadRequest, "decode the fallback message: %v", err)
		return
	}
	p.applyFallbackMessage(message)
	writer.WriteHeader(http.StatusAccepted)
}

// applyFallbackMessage applies the new notices that message holds or causes, and forwards them.
func (p *Proxy) applyFallbackMessage(message fallbackMessage) {
	notices := p.applyNotices(append(message.Notices, p.exchange.detector.AddReport(message.Report, time.Now())...))
	if len(notices) == 0 {
		return
	}
	for _, paths := range p.configuration.Load().fallbackPeers.recipients {
		go p.sendFallbackMessage(paths, fallbackMessage{Notices: notices})
	}
}

// applyNotices returns those of notices that are new.
func (p *Proxy) applyNotices(notices []fallback.Notice) (applied []fallback.Notice) {
	if len(notices) == 0 {
		return nil
	}
	exchange, now := &p.exchange, time.Now()
	exchange.mutex.Lock()
	defer exchange.mutex.Unlock()
	maps.DeleteFunc(exchange.receiptTimes, func(_ fallback.Notice, receivedAt time.Time) bool { return now.Sub(receivedAt) > fallback.MaxDuration })
	for _, notice := range notices {
		_, isKnown := exchange.receiptTimes[notice]
		_, isCancelled := exchange.receiptTimes[fallback.Notice{Key: notice.Key, ID: notice.ID}]
		if isKnown || isCancelled {
			continue
		}
		exchange.receiptTimes[notice] = now
		p.getBreaker(notice.Key).setSharedExpiry(now.Add(min(notice.Duration, fallback.MaxDuration)))
		slog.Warn("the shared fallback of a pinned operation has changed", "operation", notice.Key, "duration", notice.Duration)
		applied = append(applied, notice)
	}
	return applied
}
