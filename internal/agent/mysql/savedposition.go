package mysql

import (
	"fmt"
	"os"

	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/platform/files"
)

const (
	positionFileName = "acknowledged"
	// positionFileSize is constant, so that one write replaces the content.
	positionFileSize = 512
)

// positionFile tells the next run of the agent a position of the binary log that is saved, and after which nothing has been acknowledged.
// It is never flushed, and so is valid only until the host restarts.
type positionFile struct {
	file   *os.File
	bootID string
}

func (e *Engine) openPositionFile() (positionFile, error) {
	bootID, err := clock.ReadBootID()
	if err != nil {
		return positionFile{}, err
	}
	file, err := os.OpenFile(e.getPath(logDirectoryName, positionFileName), os.O_WRONLY|os.O_CREATE, 0o600)
	return positionFile{file: file, bootID: bootID}, err
}

func (f positionFile) writePosition(position binlogPosition) error {
	text := fmt.Sprintf("%q %q %q %d", f.bootID, position.serverUUID, position.fileName, position.offset)
	_, err := f.file.WriteAt(fmt.Appendf(nil, "%-*s", positionFileSize, text), 0)
	return err
}

// readSavedPosition returns the zero value if the file is missing or invalid.
func (e *Engine) readSavedPosition() (position binlogPosition) {
	content, _ := files.ReadIfPresent(e.getPath(logDirectoryName, positionFileName))
	var bootID string
	_, err := fmt.Sscanf(content, "%q %q %q %d", &bootID, &position.serverUUID, &position.fileName, &position.offset)
	if currentID, _ := clock.ReadBootID(); err != nil || bootID != currentID {
		return binlogPosition{}
	}
	return position
}
