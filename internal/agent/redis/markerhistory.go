package redis

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"siteshift.example/siteshift/internal/ownership"
)

const (
	// originWaiver confirms that every replica's files are this resource's.
	originWaiver = "redis_origin"
	// maxMarkerHistoryLength covers 15 s of writes by release d60c6e8.
	maxMarkerHistoryLength = 30
)

// readMarkerHistory returns the empty history unless last, the marker of this copy, names no origin. The earlier
// markers are those that the append-only files still have.
func (e *Engine) readMarkerHistory(last marker) ownership.MarkerHistory {
	if last == (marker{}) || last.origin != 0 || slices.Contains(e.ListWaivers(), originWaiver) {
		return ""
	}
	var digests []string
	paths, _ := e.listAppendOnlyFiles(incrementalPattern) // A shorter history shares fewer markers, so it wins no election that the whole one loses.
	for _, path := range paths {
		scanMarkers(path, func(encoded []byte) {
			digests = append(digests[max(len(digests)-maxMarkerHistoryLength, 0):], hashMarker(encoded))
		})
	}
	encoded := fmt.Appendf(nil, markerFormat, last.epoch, last.count, last.offset, last.isSealed, last.author)
	return ownership.MarkerHistory(strings.Join(slices.Compact(append(digests, hashMarker(encoded))), " "))
}

func hashMarker(encoded []byte) string {
	hash := sha256.Sum256(encoded)
	return base64.RawStdEncoding.EncodeToString(hash[:6])
}

// scanMarkers passes each marker in the append-only file at path to handle. A read error only shortens the history.
func scanMarkers(path string, handle func(encoded []byte)) {
	file, err := os.Open(path)
	if err != nil {
		return
	}
	defer file.Close()
	prefix := []byte("redis.register_function{function_name='" + markerLibrary + "'")
	for reader := bufio.NewReader(file); err == nil || errors.Is(err, bufio.ErrBufferFull); {
		var line []byte
		if line, err = reader.ReadSlice('\n'); bytes.HasPrefix(line, prefix) {
			for _, value := range decodeLibrary(string(line)) {
				handle([]byte(value))
			}
		}
	}
}
