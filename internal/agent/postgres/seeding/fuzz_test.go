package seeding

import (
	"encoding/binary"
	"hash/crc32"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
)

func FuzzAcceptedControlFileYieldsAValidStandbyFile(f *testing.F) {
	seed := make([]byte, minChecksumOffset+32)
	binary.NativeEndian.PutUint32(seed[versionOffset:], minControlVersion)
	f.Add(seed, uint64(0x1000028))
	f.Fuzz(func(t *testing.T, fields []byte, end uint64) {
		// No mutation would find the checksum.
		control, err := parseControlFile(binary.NativeEndian.AppendUint32(fields, crc32.Checksum(fields, castagnoliTable)))
		if err != nil {
			return
		}
		standby, err := parseControlFile(control.buildStandbyFile(domain.Position{Timeline: 2, LSN: domain.LSN(end)}))
		require.NoError(t, err)
		require.Equal(t, []any{control.getSystemID(), control.getRedo(), domain.LSN(end)}, []any{standby.getSystemID(), standby.getRedo(), standby.getMinRecoveryPoint()})
	})
}
