package estate

import (
	"context"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	"go.opentelemetry.io/otel/sdk/resource"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"
)

const (
	// InitialTraceCount is the number of requests that a gateway process samples after its start.
	// It then samples one request in steadySamplingInterval.
	InitialTraceCount      = 200
	steadySamplingInterval = 1000
	// TraceExportInterval is the longest time that a service buffers a finished span.
	TraceExportInterval = 100 * time.Millisecond
)

func newTracerProvider(ctx context.Context, config Config) (*sdktrace.TracerProvider, error) {
	if config.OTLPEndpoint == "" {
		return sdktrace.NewTracerProvider(sdktrace.WithSampler(sdktrace.NeverSample())), nil
	}
	exporter, err := otlptracehttp.New(ctx, otlptracehttp.WithEndpointURL(config.OTLPEndpoint+"/v1/traces"),
		otlptracehttp.WithRetry(otlptracehttp.RetryConfig{Enabled: false}))
	if err != nil {
		return nil, err
	}
	return sdktrace.NewTracerProvider(
		sdktrace.WithSampler(sdktrace.ParentBased(&initialSampler{})),
		sdktrace.WithSpanProcessor(&flushingProcessor{
			SpanProcessor: sdktrace.NewBatchSpanProcessor(exporter, sdktrace.WithBatchTimeout(time.Hour), sdktrace.WithMaxQueueSize(16384)),
		}),
		sdktrace.WithResource(resource.NewSchemaless(attribute.String("service.name", config.Service), attribute.String("cloud.region", config.Site))),
	), nil
}

// flushingProcessor exports TraceExportInterval after a span has ended. The batch processor's own timer would also wake an idle service.
type flushingProcessor struct {
	sdktrace.SpanProcessor
	isFlushScheduled atomic.Bool
}

func (p *flushingProcessor) OnEnd(span sdktrace.ReadOnlySpan) {
	p.SpanProcessor.OnEnd(span)
	if !p.isFlushScheduled.Swap(true) {
		time.AfterFunc(TraceExportInterval, func() {
			p.isFlushScheduled.Store(false)
			if err := p.ForceFlush(context.Background()); err != nil {
				otel.Handle(err)
			}
		})
	}
}

// initialSampler samples the first InitialTraceCount traces and few of the later ones.
type initialSampler struct{ traceCount atomic.Int64 }

func (s *initialSampler) ShouldSample(sdktrace.SamplingParameters) sdktrace.SamplingResult {
	if count := s.traceCount.Add(1); count <= InitialTraceCount || count%steadySamplingInterval == 0 {
		return sdktrace.SamplingResult{Decision: sdktrace.RecordAndSample}
	}
	return sdktrace.SamplingResult{Decision: sdktrace.Drop}
}

func (*initialSampler) Description() string { return "InitialSampler" }

// storeTracer creates a client span for each call to one store. It implements pgx.QueryTracer.
type storeTracer struct {
	tracer       trace.Tracer
	system, name string
}

// startSpan reports the store's name as server.address, because the dialed address is that of a
// local proxy, which all stores share.
func (t storeTracer) startSpan(ctx context.Context, operation string) context.Context {
	ctx, _ = t.tracer.Start(ctx, operation+" "+t.name, trace.WithSpanKind(trace.SpanKindClient), trace.WithAttributes(
		attribute.String("db.system.name", t.system), attribute.String("db.namespace", t.name),
		attribute.String("db.operation.name", operation), attribute.String("server.address", t.name)))
	return ctx
}

func (t storeTracer) TraceQueryStart(ctx context.Context, _ *pgx.Conn, data pgx.TraceQueryStartData) context.Context {
	operation, _, _ := strings.Cut(data.SQL, " ")
	return t.startSpan(ctx, strings.ToUpper(operation))
}

func (storeTracer) TraceQueryEnd(ctx context.Context, _ *pgx.Conn, data pgx.TraceQueryEndData) {
	endSpan(ctx, data.Err)
}

func endSpan(ctx context.Context, err error) {
	span := trace.SpanFromContext(ctx)
	if err != nil {
		span.SetStatus(codes.Error, err.Error())
	}
	span.End()
}
