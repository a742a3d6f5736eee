package intake

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracegrpc"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	"go.opentelemetry.io/otel/sdk/resource"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/planner/callgraph"
	"siteshift.example/siteshift/internal/planner/callgraph/tracetest"
)

func newGRPCClient(address string, options ...otlptracegrpc.Option) otlptrace.Client {
	return otlptracegrpc.NewClient(append(options, otlptracegrpc.WithEndpointURL("http://"+address), otlptracegrpc.WithRetry(otlptracegrpc.RetryConfig{}))...)
}

func compressBody(t *testing.T, body []byte) []byte {
	var buffer bytes.Buffer
	writer := gzip.NewWriter(&buffer)
	_, err := writer.Write(body)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	return buffer.Bytes()
}

func TestStockSDKExportsOverEitherProtocolWithOrWithoutGzip(t *testing.T) {
	node := startNode(t, "first")
	endpoint := otlptracehttp.WithEndpointURL("http://" + node.otlpAddress + "/v1/traces")
	var expected []callgraph.Edge
	for index, client := range []otlptrace.Client{
		newGRPCClient(node.otlpAddress), newGRPCClient(node.otlpAddress, otlptracegrpc.WithCompressor("gzip")),
		otlptracehttp.NewClient(endpoint), otlptracehttp.NewClient(endpoint, otlptracehttp.WithCompression(otlptracehttp.GzipCompression)),
	} {
		exporter, err := otlptrace.New(t.Context(), client)
		require.NoError(t, err)
		service := fmt.Sprintf("service-%d", index)
		provider := sdktrace.NewTracerProvider(sdktrace.WithBatcher(exporter),
			sdktrace.WithResource(resource.NewSchemaless(attribute.String(serviceNameKey, service))))
		ctx, handler := provider.Tracer("test").Start(t.Context(), "GET /cart", trace.WithSpanKind(trace.SpanKindServer))
		_, query := provider.Tracer("test").Start(ctx, "SELECT", trace.WithSpanKind(trace.SpanKindClient), trace.WithAttributes(
			attribute.String("db.query.text", strings.Repeat("long ", 20_000)),
			attribute.String("db.system.name", "postgresql"), attribute.String("db.namespace", "orders")))
		query.AddEvent(strings.Repeat("stack ", 20_000))
		query.End()
		handler.End()
		require.NoError(t, provider.ForceFlush(t.Context()))
		require.NoError(t, provider.Shutdown(t.Context()))
		expected = append(expected, callgraph.Edge{From: service, To: "orders", CallCount: 1, SequentialCallCount: 1})
	}
	require.Equal(t, expected, node.buildGraph(t, &inventory.Inventory{}).Edges)
	node.window.mutex.Lock()
	defer node.window.mutex.Unlock()
	require.Less(t, node.window.buckets[0].byteCount, maxSpanSize)
}

func TestCompressedJSONGivesTheGraphOfTheSameFile(t *testing.T) {
	node, line := startNode(t, "first"), tracetest.EncodeTraces("shop/buy(orders-db*30 [tax price(catalog-db)] ~mail)")
	statusCode, text := node.postRequest(t, "application/json; charset=utf-8", "gzip", compressBody(t, line))
	require.Equal(t, []any{http.StatusOK, "{}"}, []any{statusCode, text})
	builder := callgraph.NewBuilder(nil)
	require.NoError(t, builder.ReadSpans(bytes.NewReader(line)))
	expected, err := builder.Build(nil)
	require.NoError(t, err)
	require.Equal(t, expected, node.buildGraph(t, &inventory.Inventory{}))
}

func TestBadRequestsGetAnErrorThatNamesTheCause(t *testing.T) {
	node := startNode(t, "first")
	for _, test := range []struct {
		contentType, encoding, body string
		statusCode                  int
		message                     string
	}{
		{"text/plain", "", "{}", http.StatusUnsupportedMediaType, "text/plain"},
		{jsonContentType, "br", "{}", http.StatusUnsupportedMediaType, "br"},
		{jsonContentType, "gzip", "not compressed", http.StatusBadRequest, "gzip"},
		{jsonContentType, "", `{"resourceSpans":[`, http.StatusBadRequest, "unexpected end"},
		{jsonContentType, "", strings.Repeat(`{"a":`, 20_000), http.StatusBadRequest, "depth"},
		{jsonContentType, "", "[" + strings.Repeat("{},", maxJSONCommaCount+1), http.StatusRequestEntityTooLarge, "commas"},
		{jsonContentType, "", `{"resourceSpans":[{"scopeSpans":[{"spans":[{"name":"no id"}]}]}]}`, http.StatusOK, "rejectedSpans"},
		{protobufContentType, "", "\x0a\x7f", http.StatusBadRequest, "unexpected EOF"},
		{protobufContentType, "gzip", string(compressBody(t, make([]byte, maxRequestSize+1))), http.StatusRequestEntityTooLarge, "16777216 bytes"},
	} {
		statusCode, text := node.postRequest(t, test.contentType, test.encoding, []byte(test.body))
		require.Equal(t, test.statusCode, statusCode, text)
		require.Contains(t, text, test.message)
	}
	_, err := gatherSample(t, maxBucketByteCount, node.apiAddress).BuildGraph(&inventory.Inventory{})
	require.ErrorIs(t, err, ErrNoTraffic)
}

func TestOverloadIsRetryableAndAnOversizedGRPCRequestIsNot(t *testing.T) {
	node := startNode(t, "first")
	client := newGRPCClient(node.otlpAddress)
	require.NoError(t, client.Start(t.Context()))
	defer func() { require.NoError(t, client.Stop(t.Context())) }()
	err := client.UploadTraces(t.Context(), []*tracepb.ResourceSpans{{SchemaUrl: strings.Repeat("x", maxRequestSize)}})
	require.Equal(t, codes.ResourceExhausted, status.Code(err), err)

	require.NoError(t, node.reading.Acquire(t.Context(), maxReadingCount))
	err = client.UploadTraces(t.Context(), []*tracepb.ResourceSpans{{}})
	require.Equal(t, codes.Unavailable, status.Code(err), err)
	node.reading.Release(maxReadingCount)
	require.NoError(t, client.UploadTraces(t.Context(), []*tracepb.ResourceSpans{{}}))
}

func BenchmarkDecodeRequest(b *testing.B) {
	var request []byte
	for line := range bytes.Lines(tracetest.EncodeTraces("1000x shop/buy(price(catalog-db*7))")) {
		part, err := convertJSONToProtobuf(line)
		require.NoError(b, err)
		request = append(request, part...)
	}
	for _, level := range []int{0, 6} {
		b.Run(fmt.Sprintf("level-%d", level), func(b *testing.B) {
			for b.Loop() {
				window := NewWindow("first", 0)
				window.rotateBucketsLocked().level = level
				_, err := window.addRequest(request)
				require.NoError(b, err)
			}
			b.ReportMetric(10_000*float64(b.N)/b.Elapsed().Seconds(), "spans/s")
		})
	}
}
