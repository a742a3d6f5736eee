package pgdata

import (
	"encoding/binary"
	"errors"
	"fmt"

	"siteshift.example/siteshift/internal/domain"
)

// These describe ReplicationSlotOnDisk.
const (
	slotStateMagic     = 0x1051CA1
	persistencyOffset  = 84
	restartLSNOffset   = 96
	confirmedLSNOffset = 112
)

// ParseSlotRestartLSN decodes the state file of a persistent replication slot.
func ParseSlotRestartLSN(state []byte) (domain.LSN, error) {
	if len(state) < restartLSNOffset+8 || binary.NativeEndian.Uint32(state) != slotStateMagic {
		return 0, fmt.Errorf("its state file of %d bytes has an unknown format", len(state))
	}
	if binary.NativeEndian.Uint32(state[persistencyOffset:]) != 0 {
		return 0, errors.New("its creation is not complete")
	}
	return domain.LSN(binary.NativeEndian.Uint64(state[restartLSNOffset:])), nil
}

// ParseSlotConfirmedLSN returns the confirmed_flush_lsn in the state file of a logical slot.
func ParseSlotConfirmedLSN(state []byte) (domain.LSN, error) {
	if len(state) < confirmedLSNOffset+8 {
		return 0, fmt.Errorf("its state file has %d bytes, expected at least %d", len(state), confirmedLSNOffset+8)
	}
	return domain.LSN(binary.NativeEndian.Uint64(state[confirmedLSNOffset:])), nil
}

// IsSlotSynced reports whether state is the file of a slot that PostgreSQL 17 or later has copied from its primary.
func IsSlotSynced(state []byte) bool {
	const versionOffset, minVersion, syncedOffset = 8, 5, 193
	return len(state) > syncedOffset && binary.NativeEndian.Uint32(state[versionOffset:]) >= minVersion && state[syncedOffset] != 0
}
