package collector

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"
)

func TestEachValidExportBecomesOneLineUntilTheFileIsFull(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "traces.jsonl"))
	require.NoError(t, err)
	defer file.Close()
	handler := &traceFile{file: file}
	postBody := func(body []byte) int {
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, "/v1/traces", bytes.NewReader(body)))
		return recorder.Code
	}
	traces := ptrace.NewTraces()
	traces.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans().AppendEmpty().SetName("two\nlines")
	export, err := new(ptrace.ProtoMarshaler).MarshalTraces(traces)
	require.NoError(t, err)

	require.Equal(t, http.StatusOK, postBody(export))
	require.Equal(t, http.StatusBadRequest, postBody([]byte("not protobuf")))
	require.Equal(t, http.StatusOK, postBody(export))
	content, err := os.ReadFile(file.Name())
	require.NoError(t, err)
	require.Equal(t, 2, bytes.Count(content, []byte("\n")))
	for line := range bytes.Lines(content) {
		decoded, err := new(ptrace.JSONUnmarshaler).UnmarshalTraces(line)
		require.NoError(t, err)
		require.Equal(t, 1, decoded.SpanCount())
	}

	require.NoError(t, file.Truncate(maxFileSize))
	require.Equal(t, http.StatusInsufficientStorage, postBody(export))
}
