package session

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/protocol/resp"
)

// A cursor is an index into a hash table whose seed is private to one server process. The gate therefore
// tags it with the epoch, in which the process stays the same, and starts the scan again for a cursor with
// another tag. A scan may return an element twice, so that keeps its guarantee. A tagged cursor has 53 bits,
// since some clients store it as a float.
const (
	cursorBitCount = 35
	tagCount       = 1<<(53-cursorBitCount) - 1
)

func getCursorIndex(commandName string) int {
	if commandName == "SCAN" {
		return 1
	}
	return 2
}

func getCursorTag(epoch domain.Epoch) uint64 { return 1 + uint64(epoch)%tagCount }

// translateCursor returns encoded, the leading arguments of a scan, with a cursor of this server.
func (s *Session) translateCursor(command command, leading [][]byte, encoded []byte) []byte {
	cursorIndex := getCursorIndex(command.name)
	if cursorIndex >= len(leading) {
		return encoded
	}
	cursor, err := strconv.ParseUint(string(leading[cursorIndex]), 10, 64)
	switch tag := cursor >> cursorBitCount; {
	case err != nil, tag == 0 && s.isUntracked: // the replies of an untracked session get no tag
		return encoded
	case tag == getCursorTag(s.epoch):
		cursor -= tag << cursorBitCount
	default:
		cursor = 0
	}
	translated := fmt.Appendf(nil, "*%d\r\n", command.argumentCount+1)
	for index, argument := range leading {
		if index == cursorIndex {
			argument = strconv.AppendUint(nil, cursor, 10)
		}
		translated = resp.AppendBulkString(translated, argument)
	}
	return translated
}

// tagCursor returns the reply to a scan with its cursor tagged.
func (s *Session) tagCursor(reply resp.Value) resp.Value {
	elements := reply.ListElements()
	if len(elements) != 2 {
		return reply
	}
	cursor, err := strconv.ParseUint(elements[0].GetText(), 10, 64)
	if err != nil || cursor == 0 {
		return reply
	}
	elements[0] = resp.AppendBulkString(nil, strconv.FormatUint(cursor|getCursorTag(s.epoch)<<cursorBitCount, 10))
	return replaceElements(reply, elements)
}

// tagNestedCursors returns the reply to an EXEC with the cursors of the commands at scanIndexes tagged.
func (s *Session) tagNestedCursors(reply resp.Value, scanIndexes []int) resp.Value {
	elements := reply.ListElements()
	for _, index := range scanIndexes {
		if index < len(elements) {
			elements[index] = s.tagCursor(elements[index])
		}
	}
	return replaceElements(reply, elements)
}

func replaceElements(aggregate resp.Value, elements []resp.Value) resp.Value {
	if len(elements) == 0 {
		return aggregate
	}
	header := aggregate[:bytes.IndexByte(aggregate, '\n')+1]
	return slices.Concat(header, slices.Concat(elements...))
}
