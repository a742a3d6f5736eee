package postgres

import (
	"net/netip"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
)

func TestReplacedSettingLinesCanBeRestored(t *testing.T) {
	const original = "# comment\nwork_mem = '8MB'\n  FSync=off # unsafe\nfsync_other = 1\nfsync = 'no'"
	edited, removed := replaceSettingLines(original, formatSettingLines(map[string]string{"fsync": "on", "primary_conninfo": `host='a\b'`}))
	require.Equal(t, "# comment\nwork_mem = '8MB'\nfsync_other = 1\nfsync = 'on'\nprimary_conninfo = 'host=''a\\\\b'''\n", edited)

	restored, _ := replaceSettingLines(edited, map[string]string{"fsync": removed["fsync"], "primary_conninfo": removed["primary_conninfo"]})
	require.Equal(t, "# comment\nwork_mem = '8MB'\nfsync_other = 1\n  FSync=off # unsafe\nfsync = 'no'\n", restored)
}

func TestAccessRulesCoverEveryAddressButTheGates(t *testing.T) {
	drawAddress := func(t *rapid.T) netip.Addr {
		size := rapid.SampledFrom([]int{4, 16}).Draw(t, "size")
		address, _ := netip.AddrFromSlice(rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 128}), size, size).Draw(t, "bytes"))
		return address
	}
	rapid.Check(t, func(t *rapid.T) {
		gate := drawAddress(t)
		for _, client := range []netip.Addr{gate, gate.Next(), drawAddress(t)} {
			require.Equal(t, client != gate, slices.ContainsFunc(listOtherPrefixes(gate), func(prefix netip.Prefix) bool { return prefix.Contains(client) }))
		}
	})
}

func TestAServerThatRanWithoutHintLoggingIsRewoundOnlyFromALaterTimeline(t *testing.T) {
	management, err := engine.OpenManagementFile(domain.KindPostgres, inventory.Replica{DataDirectory: filepath.Join(t.TempDir(), "data")})
	require.NoError(t, err)
	e := &Engine{Config: engine.Config{Management: management}, highestPosition: domain.Position{Timeline: 3}}
	upstream := history{{Timeline: 3}, {Timeline: 5}}
	require.True(t, e.canRewind(upstream), "a copy")

	require.NoError(t, management.Update(func(m *engine.Management) {
		m.Original = &engine.OriginalServer{MinRewindTimeline: unloggedHintsTimeline}
	}))
	require.False(t, e.canRewind(upstream))
	require.NoError(t, e.noteHintLogging(3))
	require.False(t, e.canRewind(upstream))
	e.highestPosition.Timeline = 4
	require.False(t, e.canRewind(upstream), "the fork is on timeline 3")
	e.highestPosition.Timeline = 5
	require.NoError(t, e.noteHintLogging(5))
	require.True(t, e.canRewind(upstream))
}
