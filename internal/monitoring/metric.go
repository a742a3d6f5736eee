package monitoring

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

const (
	namespace = "siteshift_"
	// collectTimeout limits one collection. It is half of Prometheus's default scrape timeout.
	collectTimeout = 5 * time.Second
)

// Metric describes one metric family.
type Metric struct {
	description *prometheus.Desc
	valueType   prometheus.ValueType
}

// NewGauge declares the gauge siteshift_<name>.
func NewGauge(name, help string, labelNames ...string) Metric {
	return Metric{prometheus.NewDesc(namespace+name, help, labelNames, nil), prometheus.GaugeValue}
}

// NewCounter declares the counter siteshift_<name>.
func NewCounter(name, help string, labelNames ...string) Metric {
	return Metric{prometheus.NewDesc(namespace+name, help, labelNames, nil), prometheus.CounterValue}
}

// Scrape receives the samples of one scrape.
type Scrape struct{ samples chan<- prometheus.Metric }

// AddValue adds one sample. One with invalid labelValues is logged and omitted.
func (s Scrape) AddValue(metric Metric, value float64, labelValues ...string) {
	sample, err := prometheus.NewConstMetric(metric.description, metric.valueType, value, labelValues...)
	if err != nil {
		sample = prometheus.NewInvalidMetric(metric.description, err)
	}
	s.samples <- sample
}

// AddFlag adds a sample that is 1 if isSet, and otherwise 0.
func (s Scrape) AddFlag(metric Metric, isSet bool, labelValues ...string) {
	var value float64
	if isSet {
		value = 1
	}
	s.AddValue(metric, value, labelValues...)
}

var readyMetric = NewGauge("ready", "1 if "+ReadinessPath+" answers with status 200.")

// nodeCollector is an unchecked prometheus.Collector, since a node's series change with its state.
type nodeCollector struct{ node Node }

func (nodeCollector) Describe(chan<- *prometheus.Desc) {}

func (c nodeCollector) Collect(samples chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), collectTimeout)
	defer cancel()
	scrape := Scrape{samples}
	scrape.AddFlag(readyMetric, c.node.CheckReadiness() == nil)
	c.node.CollectMetrics(ctx, scrape)
}
