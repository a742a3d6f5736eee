package statement

import (
	"slices"
	"strings"

	"siteshift.example/siteshift/internal/agent/mysql/session/sqltext"
)

// PrecisionName is the variable that a server reads when it opens a table with a division in a generated column, an index or a CHECK.
const PrecisionName = "div_precision_increment"

// tableKeywords occur in each statement that can open a table.
var tableKeywords = []string{
	"FROM", "INSERT", "UPDATE", "REPLACE", "LOAD", "EXECUTE", "PREPARE", "TABLE", "TABLES", "VIEW", "HANDLER", "DESC", "DESCRIBE", "EXPLAIN",
}

// Effects describes a request or the body of a procedure, in any order of its statements.
type Effects struct {
	// SetsPrecision is set by a session's assignment of PrecisionName, other than of its default, and by such an optimizer hint.
	SetsPrecision, SetsGlobalPrecision bool
	// OpensTables is not set by a CALL, or by a schema change without a query. DefinesDivision is set by one that has a division.
	OpensTables, DefinesDivision bool
	RunsDynamicSQL               bool
}

// FindEffects scans all of text.
func FindEffects(text string, mode sqltext.Mode) (effects Effects) {
	effects.SetsPrecision = hasPrecisionHint(text)
	for tokens := range sqltext.Split(text, mode, maxTokenCount) {
		hasToken := func(candidates ...string) bool {
			return slices.ContainsFunc(tokens, func(token sqltext.Token) bool { return token.Is(candidates...) })
		}
		for found := range scanAssignments(tokens) {
			if found.name == PrecisionName {
				effects.SetsPrecision = effects.SetsPrecision || !found.isGlobal && found.value != "default"
				effects.SetsGlobalPrecision = effects.SetsGlobalPrecision || found.isGlobal
			}
		}
		isSchemaChange := MayBuildTable(tokens) && !hasToken("SELECT")
		effects.OpensTables = effects.OpensTables || !isSchemaChange && hasToken(tableKeywords...)
		effects.DefinesDivision = effects.DefinesDivision || isSchemaChange && hasToken("/")
		effects.RunsDynamicSQL = effects.RunsDynamicSQL || hasToken("EXECUTE", "execute_prepared_stmt")
	}
	return effects
}

func hasPrecisionHint(text string) bool {
	for _, rest := range strings.Split(text, "/*+")[1:] {
		if hint, _, _ := strings.Cut(strings.ToLower(rest), "*/"); strings.Contains(hint, "set_var") && strings.Contains(hint, PrecisionName) {
			return true
		}
	}
	return false
}
