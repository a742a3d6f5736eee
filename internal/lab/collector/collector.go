// Package collector receives traces over OTLP/HTTP in protobuf encoding, and appends them to a
// file as OTLP JSON Lines.
package collector

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"
)

const (
	maxRequestSize = 16 << 20
	maxFileSize    = 256 << 20
)

type traceFile struct {
	mutex sync.Mutex
	file  *os.File
}

// Serve appends the traces that arrive on listener to the file at path, until ctx ends.
func Serve(ctx context.Context, listener net.Listener, path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer file.Close()
	mux := http.NewServeMux()
	mux.Handle("POST /v1/traces", http.MaxBytesHandler(&traceFile{file: file}, maxRequestSize))
	server := &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (f *traceFile) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	line, err := convertToJSON(request.Body)
	if err != nil {
		http.Error(writer, fmt.Sprintf("expected uncompressed OTLP protobuf of at most %d bytes: %v", maxRequestSize, err), http.StatusBadRequest)
	} else if err := f.appendLine(line); err != nil {
		http.Error(writer, err.Error(), http.StatusInsufficientStorage)
	}
}

func convertToJSON(body io.Reader) ([]byte, error) {
	encoded, err := io.ReadAll(body)
	if err != nil {
		return nil, err
	}
	traces, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(encoded)
	if err != nil {
		return nil, err
	}
	return new(ptrace.JSONMarshaler).MarshalTraces(traces)
}

func (f *traceFile) appendLine(line []byte) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	info, err := f.file.Stat()
	if err != nil {
		return err
	}
	if info.Size() >= maxFileSize {
		return fmt.Errorf("%s has reached its limit of %d bytes", f.file.Name(), maxFileSize)
	}
	_, err = f.file.Write(append(line, '\n'))
	return err
}
