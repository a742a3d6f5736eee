package redis

import (
	"context"
	"crypto/rand"
	_ "embed"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/protocol/resp"
)

// Redis replicates absolute expiry times, so a successor whose wall clock differs shifts them all before its
// promotion. A standby hides the keys that its own clock takes for expired from every connection but its primary's.
// The agent therefore acts as that primary, and appends a script to the replication stream, from which the other
// replicas get it too. The same transaction records the sum of all shifts, so that none is applied twice.

//go:embed expiryshift.lua
var expiryShiftScript string

const refusalDelay = time.Second

var errInjectionEnded = errors.New("the connection for the injection has ended")

// refusalError ends a promotion that has changed nothing. As after a stalled replay, the server keeps running, and another election follows.
type refusalError struct{ error }

func (refusalError) Is(target error) bool { return target == engine.ErrReplayStalled }

// streamFork is where the agent has continued the stream of oldID under newID. Under the same ID, a replica that is
// ahead would be given a part of the script.
type streamFork struct {
	oldID, newID string
	// nextOffset is that of the first appended byte.
	nextOffset uint64
}

// translateRequest gives a PSYNC from before the fork the new ID, since the promoted server remembers only that. The receiver may be nil.
func (f *streamFork) translateRequest(command resp.Value) resp.Value {
	id, nextOffset, isRequest := parseStreamRequest(command)
	if f == nil || !isRequest || id != f.oldID || nextOffset > f.nextOffset {
		return command
	}
	return resp.EncodeCommand("PSYNC", f.newID, strconv.FormatUint(nextOffset, 10))
}

// parseStreamRequest returns the arguments of a PSYNC. nextOffset is 0 if the replica has no stream to continue.
func parseStreamRequest(command resp.Value) (id string, nextOffset uint64, isRequest bool) {
	arguments := command.ListElements()
	if len(arguments) != 3 || arguments[0].GetText() != "PSYNC" {
		return "", 0, false
	}
	nextOffset, _ = strconv.ParseUint(arguments[2].GetText(), 10, 64)
	return arguments[1].GetText(), nextOffset, true
}

func (e *Engine) readTotalShift(ctx context.Context) (time.Duration, error) {
	values, err := e.loadValues(ctx, clockLibrary)
	totalShift, _ := time.ParseDuration(strings.Join(values, ""))
	return totalShift, err
}

// translateExpiryTimes converts the expiry times of a standby to its own clock, unless it is about to be emptied.
func (e *Engine) translateExpiryTimes(ctx context.Context, keepsKeys bool) error {
	totalShift, err := e.readTotalShift(ctx)
	if err != nil {
		return ignoreRefusal(err)
	}
	offset, uncertainty, isMeasured := e.measureClockOffset(ctx)
	if !isMeasured {
		// A reboot may have set the clock, so a stored offset only ever postpones an expiry.
		stored, err := e.readStoredClock()
		if err != nil {
			return err
		}
		offset = max(stored.Offset, totalShift)
	}
	if shift := (offset - totalShift).Round(time.Millisecond); keepsKeys && shift.Abs() > maxClockOffset+uncertainty {
		slog.Warn("shifting all expiry times, since the wall clock differs from the last primary's", "resource", e.Resource.Name, "shift", shift)
		switch err := e.shiftExpiryTimes(ctx, shift, totalShift+shift); {
		case errors.Is(err, errDisabledCommand) && slices.Contains(e.ListWaivers(), translationWaiver):
			slog.Error("the expiry times stay as they are", "resource", e.Resource.Name, "waiver", translationWaiver, "error", err)
		case errors.Is(err, errDisabledCommand):
			// The delay limits the rate of elections while no replica can be promoted.
			_ = clock.Sleep(ctx, refusalDelay)
			return refusalError{fmt.Errorf("the clock is %s off the last primary's, and %w", shift, err)}
		case err != nil:
			return fmt.Errorf("shift the expiry times by %s: %w", shift, err)
		}
	}
	requestedAt := clock.ReadBootTime()
	e.recordDataTime(ctx, e.readDataTime(ctx, false), requestedAt)
	return nil
}

func (e *Engine) shiftExpiryTimes(ctx context.Context, shift, totalShift time.Duration) error {
	for {
		// The server connects only after it has closed its previous connection, so nothing from that can run later.
		connection, err := e.tunnelListener.AwaitConnection(ctx)
		if err != nil {
			return err
		}
		appliedShift, err := e.readTotalShift(ctx)
		if err != nil || appliedShift == totalShift {
			return errors.Join(err, connection.Close())
		}
		plan, err := e.planShift(ctx)
		if err != nil {
			return errors.Join(err, connection.Close())
		}
		transaction := plan.encodeTransaction(e.Driver.Renames.Load().GetCurrentName("FUNCTION"), shift, totalShift)
		slog.Debug("the injection has ended", "resource", e.Resource.Name, "reason", e.injectTransaction(ctx, connection, transaction))
	}
}

// injectTransaction acts as the primary on the server's connection, and closes that once the server has run transaction.
func (e *Engine) injectTransaction(ctx context.Context, connection net.Conn, transaction []byte) error {
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	var fork streamFork
	return readReplicaCommands(connection, func(command resp.Value) (err error) {
		offset, isAcknowledgement := parseAcknowledgement(command)
		switch id, nextOffset, isRequest := parseStreamRequest(command); {
		case isAcknowledgement && uint64(offset) >= fork.nextOffset:
			return errInjectionEnded
		case isAcknowledgement:
		case isRequest && nextOffset == 0:
			return errors.Join(errInjectionEnded, e.beginOwnStream(ctx))
		case isRequest:
			fork = streamFork{oldID: id, newID: hex.EncodeToString([]byte(rand.Text()))[:len(id)], nextOffset: nextOffset}
			e.fork.Store(new(fork))
			_, err = fmt.Fprintf(connection, "+CONTINUE %s\r\n%s%s", fork.newID, transaction, resp.EncodeCommand("REPLCONF", "GETACK", "*"))
		default:
			_, err = io.WriteString(connection, "+OK\r\n")
		}
		return err
	})
}

// beginOwnStream gives a restarted standby a stream to continue. It is a primary only within the transaction, in which no key expires.
func (e *Engine) beginOwnStream(ctx context.Context) error {
	host, port := e.getTunnelAddress()
	pipeline := e.client.TxPipeline()
	pipeline.Do(ctx, "REPLICAOF", "NO", "ONE")
	pipeline.Do(ctx, "REPLICAOF", host, port)
	_, err := pipeline.Exec(ctx)
	return err
}
