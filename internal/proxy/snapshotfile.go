package proxy

import (
	"encoding/json"
	"fmt"
	"os"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/durable"
)

const (
	snapshotFileName      = "snapshot.json"
	snapshotFormatVersion = 1
)

type snapshotFile struct {
	FormatVersion int          `json:"format_version"`
	Snapshot      api.Snapshot `json:"snapshot"`
}

func loadSnapshot(path string) (api.Snapshot, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return api.Snapshot{}, err
	}
	var file snapshotFile
	if err := json.Unmarshal(content, &file); err != nil {
		return api.Snapshot{}, fmt.Errorf("%s: %w", path, err)
	}
	if file.FormatVersion != snapshotFormatVersion {
		return api.Snapshot{}, fmt.Errorf("%s: format_version is %d, but this build reads version %d", path, file.FormatVersion, snapshotFormatVersion)
	}
	return file.Snapshot, nil
}

// saveSnapshot replaces the file at path atomically and durably.
func saveSnapshot(path string, snapshot api.Snapshot) error {
	content, err := json.Marshal(snapshotFile{FormatVersion: snapshotFormatVersion, Snapshot: snapshot})
	if err != nil {
		return err
	}
	return durable.WriteFile(path, content)
}
