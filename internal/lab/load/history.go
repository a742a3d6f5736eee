package load

import (
	"bufio"
	"encoding/json"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab/estate"
)

// HistoryFormatVersion is the version of the history file that this build writes.
const HistoryFormatVersion = 1

// Outcome is what a client knows about the effect of an operation.
type Outcome string

// The outcomes.
const (
	OutcomeOK Outcome = "ok"
	// OutcomeFailed is an error that certainly had no effect.
	OutcomeFailed Outcome = "failed"
	// OutcomeUnknown is an error after which a write may or may not exist.
	OutcomeUnknown Outcome = "unknown"
)

// Operation is one request and its result. Times are monotonic offsets from the start of the run.
type Operation struct {
	ID   string `json:"id"`
	Kind Kind   `json:"kind"`
	// Site is the site of the ingress or database proxy that the client connected to.
	Site      domain.Site `json:"site"`
	SessionID string      `json:"session_id,omitempty"`
	ProductID int         `json:"product_id,omitempty"`
	// Database is the database that a probe wrote to.
	Database      string        `json:"database,omitempty"`
	IntendedStart time.Duration `json:"intended_start_ns"`
	Start         time.Duration `json:"start_ns"`
	End           time.Duration `json:"end_ns"`
	Outcome       Outcome       `json:"outcome"`
	Error         string        `json:"error,omitempty"`
	Answer        estate.Answer `json:"answer,omitzero"`
	ServedBy      domain.Site   `json:"served_by,omitempty"`
}

// GetLatency returns the time from the intended start to the response.
func (o Operation) GetLatency() time.Duration { return o.End - o.IntendedStart }

// History is the record of one run.
type History struct {
	FormatVersion int `json:"format_version"`
	// RunID prefixes every operation's id, which separates the runs on one lab.
	RunID     string        `json:"run_id"`
	StartTime time.Time     `json:"start_time"`
	Sites     []domain.Site `json:"sites"`
	Options   Options       `json:"options"`
	// Operations are in order of completion.
	Operations []Operation `json:"-"`
}

// Save writes the history to labDirectory/history/RUN.jsonl, and returns that path. The first line
// is the History, and each further line is an Operation.
func (h *History) Save(labDirectory string) (string, error) {
	path := filepath.Join(labDirectory, "history", h.RunID+".jsonl")
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return "", err
	}
	file, err := renameio.NewPendingFile(path, renameio.WithPermissions(0o644))
	if err != nil {
		return "", err
	}
	defer func() { _ = file.Cleanup() }()
	writer := bufio.NewWriter(file)
	encoder := json.NewEncoder(writer)
	if err := encoder.Encode(h); err != nil {
		return "", err
	}
	for _, operation := range h.Operations {
		if err := encoder.Encode(operation); err != nil {
			return "", err
		}
	}
	if err := writer.Flush(); err != nil {
		return "", err
	}
	return path, file.CloseAtomicallyReplace()
}
