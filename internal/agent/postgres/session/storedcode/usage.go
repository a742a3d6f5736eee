package storedcode

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"siteshift.example/siteshift/internal/agent/postgres/session/sqlscan"
)

const (
	// minPrunedCount is the number of names from which a Usage drops those that lead to no stored code.
	minPrunedCount = 1024
	// firstUserOID is the lowest OID that initdb does not assign.
	firstUserOID = 16384
)

// Period is a time without a capture of the session and without a read of the catalog. It is never zero.
type Period struct{ captureCount, readCount uint32 }

// Usage summarizes the SQL that one server process has received.
type Usage struct {
	// MayHaveAssignedStringSyntax is set once that SQL reaches stored code with sqlscan.Summary.AssignsStringSyntax.
	MayHaveAssignedStringSyntax bool
	// MayHaveAssignedThreshold is set once it reaches stored code with sqlscan.Summary.Thresholds.
	MayHaveAssignedThreshold bool
	// MayHaveReadRowIdentifiers is set once it names one of rowIdentifiers, or reaches stored code that does.
	MayHaveReadRowIdentifiers bool
	// ReachesDeleteRowsClause is set once it reaches stored code that creates a table with ON COMMIT DELETE ROWS.
	ReachesDeleteRowsClause bool

	catalog     *Catalog
	connectedAt time.Time
	// names maps each identifier to its last use.
	names     map[sqlscan.Name]Period
	keptCount int
	met       sqlscan.Conditions
	// matchesAll is set after a function call by OID.
	matchesAll bool

	captureCount uint32
	// capturedCode is what the last capture knew, and change covers the SQL since then.
	capturedCode *Code
	capturedAt   time.Time
	change       sqlscan.Change
}

// NewUsage starts to follow a server process that has run none of its client's requests.
func (c *Catalog) NewUsage() *Usage {
	return &Usage{catalog: c, connectedAt: time.Now(), names: map[sqlscan.Name]Period{}, captureCount: 1, change: sqlscan.ChangeAny}
}

// GetPeriod returns the current Period, within which adding a statement again changes nothing.
func (u *Usage) GetPeriod() Period { return Period{u.captureCount, u.catalog.readCount.Load()} }

// AddStatement records that the process may run a statement.
func (u *Usage) AddStatement(statement *sqlscan.Summary) {
	u.met |= statement.Met
	u.AddChange(statement.Change)
	period := u.GetPeriod()
	for _, name := range statement.References {
		u.names[name] = period
	}
	if len(u.names) >= max(minPrunedCount, 2*u.keptCount) {
		u.pruneNames(period)
	}
}

// pruneNames bounds the memory for generated names, such as those of savepoints. A name goes once a whole
// read of the catalog after its last use has found no effect behind it.
func (u *Usage) pruneNames(current Period) {
	code := u.catalog.code.Load()
	maps.DeleteFunc(u.names, func(name sqlscan.Name, used Period) bool {
		return current.readCount-used.readCount >= 2 && code.entriesByName[name] == nil
	})
	u.keptCount = len(u.names)
}

// AddChange records a change of state that no statement shows.
func (u *Usage) AddChange(change sqlscan.Change) { u.change = max(u.change, change) }

// AddParameterTypes records the types that a Parse message names by OID.
func (u *Usage) AddParameterTypes(oids []uint32) {
	if slices.ContainsFunc(oids, func(oid uint32) bool { return oid >= firstUserOID }) {
		u.names[sqlscan.UserTypeName] = u.GetPeriod()
	}
}

// AddFunctionCall records a call by OID, which may be of any function.
func (u *Usage) AddFunctionCall() { u.matchesAll, u.change = true, sqlscan.ChangeAny }

// FindEffects returns what may have changed since MarkCaptured. hiddenState, unless empty, describes state
// that stored code may have left and that cannot be captured. It updates the exported fields.
func (u *Usage) FindEffects(code *Code) (change sqlscan.Change, hiddenState string) {
	if u.connectedAt.Before(code.knownSince) {
		return u.change, "state from stored code that could not be read when it logged in"
	}
	change = u.change
	u.names[sqlscan.ImplicitName] = u.GetPeriod()
	candidates := maps.Keys(u.names)
	if u.matchesAll || len(code.entriesByName) < len(u.names) {
		candidates = maps.Keys(code.entriesByName)
	}
	for name := range candidates {
		used, isNamed := u.names[name]
		for _, entry := range code.entriesByName[name] {
			effect := code.effects[entry]
			mayHaveRun := u.matchesAll && entry.required&sqlscan.ConditionHandler == 0 || isNamed && entry.required&^u.met == 0
			switch {
			case !mayHaveRun || !effect.hasExistedSince(u.connectedAt):
			case entry.kind == effectStringSyntax:
				u.MayHaveAssignedStringSyntax = true
			case entry.kind == effectThreshold:
				u.MayHaveAssignedThreshold = true
			case entry.kind == effectRowIdentifierRead:
				if hasRunSQL := len(u.names) > 1; hasRunSQL && !u.MayHaveReadRowIdentifiers {
					change = sqlscan.ChangeAny // An early capture may not have known that code.
				}
				u.MayHaveReadRowIdentifiers = true
			case entry.kind == effectDeletesRows:
				u.ReachesDeleteRowsClause = true
			case entry.kind <= effectSequenceRead:
				hiddenState = max(hiddenState, fmt.Sprintf("%s, if it has run the code of %s", effect.hiddenState, effect.objectName))
			case used.captureCount != u.captureCount && code == u.capturedCode || !effect.hasExistedSince(u.capturedAt):
			case entry.kind == effectNamedSettings:
				change = max(change, sqlscan.ChangeNamedSettings)
			default:
				change = sqlscan.ChangeAny
			}
		}
	}
	return change, hiddenState
}

// MayHaveHiddenState is FindEffects for the last known code.
func (u *Usage) MayHaveHiddenState() bool {
	code := u.catalog.code.Load()
	if code == nil {
		return true
	}
	_, hiddenState := u.FindEffects(code)
	return hiddenState != ""
}

// ReadsSequenceValues reports whether the SQL so far, or stored code that it reaches, calls currval or lastval.
func (u *Usage) ReadsSequenceValues(code *Code) bool {
	return slices.ContainsFunc(code.sequenceEntries, func(entry entryPoint) bool {
		_, isNamed := u.names[entry.name]
		return isNamed && entry.required&^(u.met|sqlscan.ConditionHandler) == 0 && code.effects[entry].hasExistedSince(u.connectedAt)
	})
}

// MarkCaptured follows a capture that has covered the result of FindEffects for code.
func (u *Usage) MarkCaptured(code *Code) {
	u.captureCount++
	u.capturedCode, u.capturedAt, u.change = code, time.Now(), sqlscan.ChangeNone
}

// MarkRestored follows NewUsage for a process that gets its whole state from a capture, so the next capture need not read it again.
func (u *Usage) MarkRestored() { u.change = sqlscan.ChangeNone }
