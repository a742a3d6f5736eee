package pagecheck

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
)

func TestAPassFindsAZeroedSectorOfTheMultixacts(t *testing.T) {
	t.Parallel()
	site := startSite(t, true)
	checkMultixacts := func(index int) error {
		return site[index].newChecker().checkMultixacts(t.Context(), func(int) error { return nil })
	}
	// A lock and an update by a subtransaction make a multixact.
	const updateRows = `DO $$ BEGIN FOR i IN 1..300 LOOP PERFORM FROM orders WHERE id = i FOR SHARE;
		BEGIN UPDATE orders SET id = id WHERE id = i; EXCEPTION WHEN division_by_zero THEN END; END LOOP; END $$`
	require.NoError(t, errors.Join(site[0].executeSQL(t.Context(), "CREATE TABLE orders AS SELECT generate_series(1, 300) AS id", updateRows), site[0].RunCheckpoint(t.Context())))
	// Only the third replica has no checkpoint after the next ones.
	for _, replica := range site {
		replica.site = site[:2]
	}
	require.NoError(t, errors.Join(site[0].executeSQL(t.Context(), updateRows), site[0].RunCheckpoint(t.Context())))
	for _, replica := range site {
		replica.site = site
	}
	require.NoError(t, errors.Join(checkMultixacts(0), checkMultixacts(1), checkMultixacts(2)))

	require.NoError(t, site[0].RunCheckpoint(t.Context()))
	for index, directory := range []string{offsetsDirectory, membersDirectory} {
		file, err := os.OpenFile(filepath.Join(site[index].GetDataDirectory(), directory, "0000"), os.O_WRONLY, 0)
		require.NoError(t, err)
		_, err = file.WriteAt(make([]byte, sectorSize), sectorSize)
		require.NoError(t, errors.Join(err, file.Close()))
	}
	require.ErrorContains(t, site[0].runPass(t.Context()), offsetsDirectory)
	require.ErrorIs(t, checkMultixacts(1), ErrDamaged)
	require.NoError(t, checkMultixacts(2))
	_, err := site[2].newChecker().CountSectors(t.Context(), api.SectorRange{Directory: "../pg_xact"})
	require.ErrorContains(t, err, "expected pg_multixact")
}

func TestOnlySectorsBeforeTheNextEntryAreFinal(t *testing.T) {
	offsets, members := multixactLayouts[offsetsDirectory], multixactLayouts[membersDirectory]
	require.Equal(t, []int{0, 1, 512, 0, 512}, []int{
		offsets.countFinalSectors(0, 127), offsets.countFinalSectors(0, 128), offsets.countFinalSectors(0, 70_000),
		offsets.countFinalSectors(2, 70_000), offsets.countFinalSectors(0xFFFF, 1),
	})
	require.Equal(t, []int{15, 16, 0}, []int{members.countFinalSectors(0, 1635), members.countFinalSectors(0, 1636), members.countFinalSectors(1, 32*1636+100)})
}
