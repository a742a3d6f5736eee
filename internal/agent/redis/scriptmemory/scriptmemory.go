// Package scriptmemory reads the Lua scripts of a running Redis or Valkey from its memory. No command lists them, and only
// Valkey returns the text of one. The server keeps running meanwhile. A text is never wrong, since it must have its digest.
package scriptmemory

import (
	"crypto/sha1"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"

	"siteshift.example/siteshift/internal/agent/symbols"
)

const (
	// maxScriptCount limits the time of a list, for which each script takes about five system calls.
	maxScriptCount  = 1 << 14
	maxAttemptCount = 10
	pointerSize     = 8
)

var digestPattern = regexp.MustCompile(`^[0-9a-f]{40}\x00$`)

// dictionary is the start of the server's struct dict. The second table exists during a rehash.
type dictionary struct {
	TypeAddress    uint64
	TableAddresses [2]uint64
	EntryCounts    [2]uint64
}

// Reader reads one process. It needs the permission to trace that.
type Reader struct {
	memory                      *os.File
	contextAddress, typeAddress uint64
}

// Location is the address of a script's struct.
type Location uint64

// Open returns a Reader of process pid, which the caller must close.
func Open(pid int) (*Reader, error) {
	contextAddress, contextErr := symbols.FindAddress(pid, "lctx", "evalCtx")
	typeAddress, typeErr := symbols.FindAddress(pid, "shaScriptObjectDictType")
	if err := errors.Join(contextErr, typeErr); err != nil {
		return nil, err
	}
	memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", pid))
	if err != nil {
		return nil, err
	}
	return &Reader{memory: memory, contextAddress: uint64(contextAddress), typeAddress: uint64(typeAddress)}, nil
}

// Close releases the descriptor.
func (r *Reader) Close() { _ = r.memory.Close() }

// readBytes returns zeros for what is not mapped.
func (r *Reader) readBytes(address uint64, size int) []byte {
	content := make([]byte, size)
	_, _ = r.memory.ReadAt(content, int64(address))
	return content
}

func readValue[T any](r *Reader, address uint64) (value T) {
	_, _ = binary.Decode(r.readBytes(address, binary.Size(value)), binary.NativeEndian, &value)
	return value
}

// ListScripts returns the scripts by their digests.
func (r *Reader) ListScripts() (map[string]Location, error) {
	fields := readValue[[3]uint64](r, r.contextAddress)
	index := slices.IndexFunc(fields[:], func(address uint64) bool { return readValue[dictionary](r, address).TypeAddress == r.typeAddress })
	if index < 0 {
		return nil, errors.New("the server's dictionary of scripts has an unknown layout")
	}
	var scripts map[string]Location
	// A dictionary that keeps growing yields the last list.
	for range maxAttemptCount {
		found := readValue[dictionary](r, fields[index])
		totalCount := found.EntryCounts[0] + found.EntryCounts[1]
		if max(totalCount, found.EntryCounts[0]) > maxScriptCount {
			return nil, fmt.Errorf("the server has %d scripts, expected at most %d", totalCount, maxScriptCount)
		}
		scripts = map[string]Location{}
		for table, address := range found.TableAddresses {
			// A table at most doubles, and only an eviction, which keeps 500 scripts, removes an entry.
			r.collectScripts(scripts, address, 4*totalCount+1024, len(scripts)+int(found.EntryCounts[table]))
		}
		if readValue[dictionary](r, fields[index]) == found {
			break
		}
	}
	return scripts, nil
}

// collectScripts reads buckets until scripts has expectedCount entries, since the offset of their number depends on the version.
func (r *Reader) collectScripts(scripts map[string]Location, tableAddress, maxBucketCount uint64, expectedCount int) {
	const chunkSize = 64
	for index := uint64(0); index < maxBucketCount && len(scripts) < expectedCount; index += chunkSize {
		for _, entryAddress := range readValue[[chunkSize]uint64](r, tableAddress+index*pointerSize) {
			for entryAddress != 0 && len(scripts) < expectedCount {
				entryAddress = r.collectEntry(scripts, entryAddress)
			}
		}
	}
}

// collectEntry returns the address of the bucket's next entry. It returns 0 for a repeated one, so that no chain is endless.
func (r *Reader) collectEntry(scripts map[string]Location, address uint64) (nextAddress uint64) {
	fields := readValue[[3]uint64](r, address)
	// The key precedes the value. The next entry is the last field in Redis 7, and the first in Redis 8.
	for keyIndex := range 2 {
		key := r.readBytes(fields[keyIndex], 2*sha1.Size+1)
		if digest := string(key[:2*sha1.Size]); digestPattern.Match(key) && scripts[digest] == 0 && fields[keyIndex+1] != 0 {
			scripts[digest] = Location(fields[keyIndex+1])
			return fields[(keyIndex+2)%len(fields)]
		}
	}
	return 0
}

// ReadText returns the script at location if it has digest, and at most maxSize bytes.
func (r *Reader) ReadText(digest string, location Location, maxSize int) (text string, isFound bool) {
	// The second field of struct luaScript is an object, whose second field is a string.
	address := readValue[uint64](r, readValue[uint64](r, uint64(location)+pointerSize)+pointerSize)
	size := r.readStringSize(address)
	if size > maxSize {
		return "", false
	}
	content := r.readBytes(address, size)
	return string(content), fmt.Sprintf("%x", sha1.Sum(content)) == digest
}

// readStringSize decodes the header that precedes an sds string: its size, its capacity, and a byte that gives their width.
func (r *Reader) readStringSize(address uint64) int {
	switch flags := readValue[uint8](r, address-1); flags & 7 {
	case 0:
		return int(flags >> 3)
	case 1:
		return int(readValue[uint8](r, address-3))
	case 2:
		return int(readValue[uint16](r, address-5))
	default:
		return int(readValue[uint32](r, address-9))
	}
}
