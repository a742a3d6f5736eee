package pgdata

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"regexp"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"
)

const (
	// placeholderDescription is the short_desc of each custom setting that no module defines.
	placeholderDescription = "GUC placeholder variable\x00"
	// descriptionOffset is that of short_desc in struct config_generic, whose first field is the name.
	descriptionOffset = 16
	// sequenceTableName follows the header of the hash table of currval, within maxHashHeaderSize.
	sequenceTableName      = "Sequence values\x00"
	maxHashHeaderSize      = 128
	minBuiltinSettingCount = 256
	maxNameSize            = 1 << 10
)

var customSettingName = regexp.MustCompile(`^[\w$[:^ascii:]]+(\.[\w$[:^ascii:]]+)+$`)

// SessionLayout locates session state that no query lists, in the private memory of a server process. All
// children of one postmaster have the same layout, since they are forked.
type SessionLayout struct {
	// BuiltinAddresses maps the name of a built-in setting to the address of its variable, once a caller has found that.
	BuiltinAddresses sync.Map

	// The addresses of the number of settings, of the variable seqhashtab, and of placeholderDescription.
	settingCountAddress, sequenceTableAddress, descriptionAddress uintptr
	// generatorAddress is that of the GeneratorState, or zero.
	generatorAddress uintptr
	// These describe the postmaster.
	inheritedCount uint32
	inheritedNames []string
}

// SessionSummary is the part of a session's private memory that takes microseconds to read.
type SessionSummary struct {
	// SettingCount changes when a setting gets defined. It is never zero.
	SettingCount uint32
	// HasUsedSequences is false if currval and lastval have no value.
	HasUsedSequences bool
	Generator        GeneratorState
}

// FindSessionLayout changes the state of the session probe, which must be new, and observes which words of its
// memory follow. It fails with ErrUnreadableMemory unless exactly one does for each kind of state.
func FindSessionLayout(ctx context.Context, probe *pgx.Conn, postmasterPID int) (layout *SessionLayout, err error) {
	layout = &SessionLayout{}
	layout.descriptionAddress, err = privateMemory(probe.PgConn().PID()).findConstant([]byte(placeholderDescription))
	if err != nil {
		return nil, err
	}
	layout.settingCountAddress, err = findSettingCount(ctx, probe)
	if err != nil {
		return nil, err
	}
	layout.sequenceTableAddress, err = findSequenceTable(ctx, probe)
	if err != nil {
		return nil, err
	}
	layout.generatorAddress, err = findGenerator(ctx, probe)
	if err != nil {
		return nil, err
	}
	inherited, summaryErr := layout.ReadSummary(postmasterPID)
	names, err := layout.ListCustomSettings(postmasterPID, inherited)
	if err := errors.Join(summaryErr, err); err != nil {
		return nil, err
	}
	layout.inheritedCount, layout.inheritedNames = inherited.SettingCount, names
	return layout, nil
}

func findSettingCount(ctx context.Context, probe *pgx.Conn) (uintptr, error) {
	const defineQuery = `SELECT count(set_config('siteshift.probe' || n, '', false)) FROM generate_series(1, $1::int) AS n`
	definedCounts := []int{1, 8, 31}
	var snapshots []memorySnapshot
	for _, definedCount := range definedCounts {
		_, queryErr := probe.Exec(ctx, defineQuery, definedCount)
		snapshot, err := privateMemory(probe.PgConn().PID()).takeSnapshot()
		if err := errors.Join(queryErr, err); err != nil {
			return 0, err
		}
		snapshots = append(snapshots, snapshot)
	}
	return snapshots[0].findOnlyChange(snapshots[1], 4, "the number of settings", func(address uintptr) bool {
		readCount := func(index int) int {
			return int(binary.NativeEndian.Uint32(snapshots[index].getBytes(address, 4))) - definedCounts[index]
		}
		return readCount(0) >= minBuiltinSettingCount && readCount(0) <= math.MaxUint16 && readCount(0) == readCount(1) && readCount(0) == readCount(2)
	})
}

func findSequenceTable(ctx context.Context, probe *pgx.Conn) (uintptr, error) {
	var snapshots []memorySnapshot
	// currval creates the table before it rejects its argument.
	const rejectedQuery = "SELECT currval('pg_class')"
	for _, query := range []string{"SET log_min_messages = fatal", rejectedQuery, "DISCARD SEQUENCES"} {
		if _, err := probe.Exec(ctx, query); err != nil && query != rejectedQuery {
			return 0, err
		}
		snapshot, err := privateMemory(probe.PgConn().PID()).takeSnapshot()
		if err != nil {
			return 0, err
		}
		snapshots = append(snapshots, snapshot)
	}
	return snapshots[0].findOnlyChange(snapshots[1], pointerSize, "the table of sequence values", func(address uintptr) bool {
		readPointer := func(index int) uintptr { return decodePointer(snapshots[index].getBytes(address, pointerSize)) }
		nameOffset := bytes.Index(snapshots[1].getBytes(readPointer(1), maxHashHeaderSize), []byte(sequenceTableName))
		return readPointer(0) == 0 && readPointer(2) == 0 && nameOffset > 0
	})
}

// ReadSummary reads from the idle process pid.
func (l *SessionLayout) ReadSummary(pid int) (SessionSummary, error) {
	var count [4]byte
	var table [pointerSize]byte
	var generator [generatorStateSize]byte
	memory := privateMemory(pid)
	err := errors.Join(memory.readBytes(l.settingCountAddress, count[:]), memory.readBytes(l.sequenceTableAddress, table[:]),
		memory.readBytes(l.generatorAddress, generator[:]))
	return SessionSummary{
		SettingCount: binary.NativeEndian.Uint32(count[:]), HasUsedSequences: decodePointer(table[:]) != 0, Generator: decodeGeneratorState(generator[:]),
	}, err
}

// ListCustomSettings returns the custom settings that pg_settings omits, in the server's encoding. It searches the heap of
// the idle process pid, unless its summary shows that it has defined none. The caller must not change the result.
func (l *SessionLayout) ListCustomSettings(pid int, summary SessionSummary) (names []string, err error) {
	if summary.SettingCount == l.inheritedCount {
		return l.inheritedNames, nil
	}
	memory := privateMemory(pid)
	references, err := memory.findPointers(l.descriptionAddress)
	for _, reference := range references {
		var pointer [pointerSize]byte
		var text [maxNameSize]byte
		err = errors.Join(err, memory.readBytes(reference-descriptionOffset, pointer[:]), memory.readBytes(decodePointer(pointer[:]), text[:]))
		if name, _, _ := bytes.Cut(text[:], []byte{0}); customSettingName.Match(name) {
			names = append(names, string(name))
		}
	}
	slices.Sort(names)
	return slices.Compact(names), err
}
