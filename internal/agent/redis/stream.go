package redis

import (
	"bufio"
	"fmt"
	"io"
	"strconv"
	"strings"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/protocol/resp"
)

// streamStart is the reply to PSYNC.
type streamStart struct {
	timeline domain.Timeline
	isFull   bool
}

// forwardHandshake forwards an upstream's replies up to that to PSYNC, which observeStart sees first. It
// returns the rest of the stream.
func forwardHandshake(replica io.Writer, upstream io.Reader, observeStart func(streamStart)) (*bufio.Reader, error) {
	reader := bufio.NewReader(upstream)
	for {
		line, err := reader.ReadSlice('\n')
		if err != nil {
			return nil, err
		}
		status, replicationID, _ := strings.Cut(string(line), " ")
		start := streamStart{isFull: status == "+FULLRESYNC"}
		isLast := start.isFull || status == "+CONTINUE"
		if isLast {
			if _, err := fmt.Sscanf(replicationID, "%12x", &start.timeline); err != nil {
				return nil, fmt.Errorf("the reply to PSYNC is %q: %w", line, err)
			}
			observeStart(start)
		}
		if _, err := replica.Write(line); err != nil || isLast {
			return reader, err
		}
	}
}

// readReplicaCommands passes each command of a replica to handle, and each newline that it sends while it
// loads a snapshot.
func readReplicaCommands(replica io.Reader, handle func(resp.Value) error) error {
	for reader := bufio.NewReader(replica); ; {
		next, err := reader.Peek(1)
		if err != nil {
			return err
		}
		command := resp.Value("\n")
		if next[0] == '\n' {
			_, err = reader.Discard(1)
		} else {
			command, err = resp.ReadValue(reader)
		}
		if err == nil {
			err = handle(command)
		}
		if err != nil {
			return err
		}
	}
}

// parseAcknowledgement returns the offset of a REPLCONF ACK.
func parseAcknowledgement(command resp.Value) (offset domain.LSN, isAcknowledgement bool) {
	arguments := command.ListElements()
	if len(arguments) < 3 || !strings.EqualFold(arguments[0].GetText()+" "+arguments[1].GetText(), "REPLCONF ACK") {
		return 0, false
	}
	value, err := strconv.ParseUint(arguments[2].GetText(), 10, 64)
	return domain.LSN(value), err == nil
}
