package resp

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"strconv"
)

const markerPush = '>'

// replyScanner finds the end of each RESP2 or RESP3 reply in constant memory, at any nesting depth.
type replyScanner struct {
	// marker is the type of the current top-level reply, or zero between replies.
	marker byte
	// valueCount is the number of values, nested ones included, that are known to remain in it.
	valueCount int
	// line holds the start of the current line.
	line      []byte
	skipCount int
}

func isErrorMarker(marker byte) bool { return marker == '-' || marker == '!' }

// scanReply consumes input up to the end of the current reply. finishedMarker is the type of that
// reply if it ended, and otherwise zero.
func (r *replyScanner) scanReply(input []byte) (consumedCount int, finishedMarker byte, err error) {
	if r.marker == 0 {
		if r.marker, r.valueCount = input[0], 1; r.marker == 0 {
			return 0, 0, errors.New("server sent a zero byte, expected a RESP value")
		}
	}
	for rest := input; len(rest) > 0; {
		if r.skipCount > 0 {
			size := min(r.skipCount, len(rest))
			r.skipCount, rest = r.skipCount-size, rest[size:]
		} else {
			part, after, isComplete := bytes.Cut(rest, []byte("\n"))
			r.line, rest = append(r.line, part[:min(len(part), maxLengthLineSize-len(r.line))]...), after
			if !isComplete {
				break
			}
			if err := r.finishLine(); err != nil {
				return 0, 0, err
			}
		}
		if r.valueCount == 0 && r.skipCount == 0 {
			finishedMarker, r.marker = r.marker, 0
			return len(input) - len(rest), finishedMarker, nil
		}
	}
	return len(input), 0, nil
}

func (r *replyScanner) finishLine() error {
	line := bytes.TrimSuffix(r.line, []byte("\r"))
	r.line = r.line[:0]
	r.valueCount--
	if len(line) > 0 && bytes.ContainsAny(line[:1], "+-:_,#(") {
		return nil
	}
	if len(line) == 0 || !bytes.ContainsAny(line[:1], "$=!*~>%|") {
		return fmt.Errorf("server sent %q, expected a RESP value", line)
	}
	length, err := strconv.ParseInt(string(line[1:]), 10, 48)
	if err != nil || length < 0 { // a negative length is the RESP2 null
		return err
	}
	switch line[0] {
	case '$', '=', '!':
		r.skipCount = int(length) + len(terminator)
	case '%':
		r.valueCount += 2 * int(length)
	case '|': // attributes precede the value that they describe
		r.valueCount += 2*int(length) + 1
	default:
		r.valueCount += int(length)
	}
	return nil
}

// ServerError is an error reply.
type ServerError string

func (e ServerError) Error() string { return string(e) }

// runCommands sends the gate's own commands in one write, and returns the raw last reply or the
// first error reply. The server must send nothing but the replies.
func runCommands(server io.ReadWriter, commands [][]byte) (lastReply []byte, err error) {
	if _, err := server.Write(bytes.Join(commands, nil)); err != nil {
		return nil, err
	}
	reader := bufio.NewReader(server)
	for range commands {
		var scanner replyScanner
		lastReply = nil
		for marker := byte(0); marker == 0; {
			line, err := reader.ReadBytes('\n')
			if err != nil {
				return nil, err
			}
			lastReply = append(lastReply, line...)
			if _, marker, err = scanner.scanReply(line); err != nil {
				return nil, err
			}
		}
		if isErrorMarker(lastReply[0]) {
			return nil, ServerError(bytes.TrimSpace(lastReply[1:]))
		}
	}
	return lastReply, nil
}
