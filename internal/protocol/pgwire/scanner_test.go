package pgwire

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAScanGivesUpOnTextThatWouldTakeQuadraticTime(t *testing.T) {
	const repeatCount = 10_000
	for prefix, unit := range map[string]string{"DO $$ ": "EXECUTE format(", `SELECT '\' `: "set_config/*", `CREATE '\' `: "TO/*"} {
		new(scanner).scanStatements([]byte(prefix+strings.Repeat(unit, repeatCount)), false, func(statement *codeSummary) {
			require.Equal(t, unknownSQL, statement.hiddenState, unit)
			require.Less(t, len(statement.references), repeatCount/10, unit)
		})
	}
}
