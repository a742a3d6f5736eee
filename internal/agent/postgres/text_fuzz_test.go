package postgres

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzReplacedSettingTakesOneLineAndKeepsTheOthers(f *testing.F) {
	f.Add("# comment\r\n  Work_Mem = 1MB\nwork_mem_limit 2\nfsync=on", "it's\nfsync = off\\")
	f.Fuzz(func(t *testing.T, content, value string) {
		removal := map[string]string{"work_mem": ""}
		expected, _ := replaceSettingLines(content, removal)
		edited, _ := replaceSettingLines(content, formatSettingLines(map[string]string{"work_mem": value}))
		actual, removed := replaceSettingLines(edited, removal)
		require.Equal(t, expected, actual)
		require.Equal(t, formatSettingLine("work_mem", value), removed["work_mem"])
		require.Equal(t, strings.Count(expected, "\n")+1, strings.Count(edited, "\n"))
	})
}

func FuzzAcceptedSnapshotSurvivesFormatting(f *testing.F) {
	f.Add("10:20:10,14,15")
	f.Add("7:7:")
	f.Fuzz(func(t *testing.T, text string) {
		expected, err := parseSnapshot(text)
		if err != nil {
			return
		}
		require.False(t, expected.hasEnded(expected.xmax))
		running := strings.ReplaceAll(strings.Trim(fmt.Sprint(expected.running), "[]"), " ", ",")
		actual, err := parseSnapshot(fmt.Sprintf("1:%d:%s", expected.xmax, running))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}
