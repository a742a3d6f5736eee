package proxy

import (
	"cmp"
	"context"
	"crypto/rand"
	"log/slog"
	"maps"
	"slices"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/transport/rpc"
)

const (
	reportTimeout = time.Second
	// instancesRepeatInterval bounds the time for which a delayed report can hide newer instance counts.
	instancesRepeatInterval = 10 * time.Second
)

// reportSender omits from each report what the control node does not need. It is not safe for concurrent use.
type reportSender struct {
	client         *rpc.Client
	sampledBatches []string
	// The control node at address holds instances, which were sent at instancesSentAt.
	address         string
	instances       map[string]api.InstanceCount
	instancesSentAt time.Time
	// undelivered holds the call counts of the reports that have failed since deliveredAt.
	undelivered api.ProxyReport
	deliveredAt time.Time
	// lastRange is that of the last report.
	lastRange api.ReportRange
}

func (s *reportSender) sendReport(ctx context.Context, address string, report api.ProxyReport) {
	s.trimReport(address, &report)
	number := s.lastRange.Last + 1
	report.Range = api.ReportRange{RunID: s.lastRange.RunID, First: number, Last: number}
	if number == 1 {
		report.Range.RunID = rand.Text()
	}
	s.lastRange = report.Range
	if time.Since(s.deliveredAt) <= api.MaxReportGap {
		report.Range.First = cmp.Or(s.undelivered.Range.First, number)
		report.Edges, report.InboundCalls = append(report.Edges, s.undelivered.Edges...), append(report.InboundCalls, s.undelivered.InboundCalls...)
	}
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	if receipt, err := rpc.ReportProxy.Call(ctx, s.client, address, &report); err != nil {
		slog.Debug("report failed", "address", address, "error", err)
		s.undelivered = report
	} else {
		s.undelivered, s.deliveredAt = api.ProxyReport{}, time.Now()
		s.applyReceipt(address, *receipt)
	}
}

func (s *reportSender) trimReport(address string, report *api.ProxyReport) {
	maps.DeleteFunc(report.Strata, func(batch string, _ api.Strata) bool { return !slices.Contains(s.sampledBatches, batch) })
	if address == s.address && time.Since(s.instancesSentAt) < instancesRepeatInterval && maps.Equal(report.Instances, s.instances) {
		report.Instances, report.KeepsInstances = nil, true
	} else {
		s.instances, s.instancesSentAt = report.Instances, time.Now()
	}
	s.address = ""
}

func (s *reportSender) applyReceipt(address string, receipt api.ReportReceipt) {
	s.sampledBatches = receipt.SampledBatches
	if receipt.HasInstances {
		s.address = address
	}
}
