package redis

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"siteshift.example/siteshift/internal/protocol/resp"
)

const manifestSuffix = ".manifest"

// manifest names the parts of the append-only file that a server loads. It is empty if the server has written none.
type manifest struct {
	// content is the text of the file.
	content string
	// basePath is "" without a base file.
	basePath string
	// incrementalPaths are in the order of the log. firstNumber is the sequence number of the first, or 0.
	incrementalPaths []string
	firstNumber      int64
}

func (e *Engine) getAppendOnlyPrefix() string {
	return e.getFilePath("appenddirname", "appendfilename")
}

// readManifest returns errDamagedFiles for a file that the server would refuse. A cache has none.
func (e *Engine) readManifest() (m manifest, err error) {
	if e.Resource.Cache {
		return m, nil
	}
	path := e.getAppendOnlyPrefix() + manifestSuffix
	content, err := callWithFaults(os.ReadFile, path)
	if errors.Is(err, fs.ErrNotExist) {
		return m, nil
	} else if err != nil {
		return m, err
	}
	if m.content = string(content); !strings.HasSuffix(m.content, "\n") {
		return m, fmt.Errorf("%w: %s is empty or ends inside a line", errDamagedFiles, path)
	}
	for line := range strings.Lines(m.content) {
		if strings.HasPrefix(line, "#") {
			continue
		}
		words, splitErr := resp.SplitInline([]byte(strings.TrimRight(line, "\r\n")))
		fields := map[string]string{}
		for index := 1; index < len(words); index += 2 {
			fields[string(words[index-1])] = string(words[index])
		}
		number, numberErr := strconv.ParseInt(fields["seq"], 10, 64)
		switch partPath := filepath.Join(filepath.Dir(path), fields["file"]); {
		case splitErr != nil || numberErr != nil || fields["file"] == "" || fields["type"] == "":
			return m, fmt.Errorf("%w: %s has the line %q, expected the keys file, seq and type", errDamagedFiles, path, line)
		case fields["type"] == "b":
			m.basePath = partPath
		case fields["type"] == "i":
			m.incrementalPaths, m.firstNumber = append(m.incrementalPaths, partPath), cmp.Or(m.firstNumber, number)
		}
	}
	return m, nil
}

// parsePartNumber returns the sequence number in the name of a part or of its checksum file, or 0.
func (e *Engine) parsePartNumber(path string) (number int64) {
	text, _, _ := strings.Cut(strings.TrimPrefix(path, e.getAppendOnlyPrefix()+"."), ".")
	number, _ = strconv.ParseInt(text, 10, 64) // The base file that a server has taken over from Redis 6 has none.
	return number
}
