package storedcode

import (
	"maps"
	"slices"
	"strings"
	"time"

	"siteshift.example/siteshift/internal/agent/postgres/session/sqlscan"
)

// entryPoint is a way to run stored code: SQL that contains name and meets the required conditions.
type entryPoint struct {
	name     sqlscan.Name
	required sqlscan.Conditions
	kind     effectKind
}

type effectKind uint8

const (
	effectHiddenState effectKind = iota
	// effectSequenceRead also matters after a handoff.
	effectSequenceRead
	// These make an earlier capture outdated, and do not prevent the next.
	effectNamedSettings
	effectVisibleState
	// effectStringSyntax can change a constant of a statement that is parsed before its transaction ends.
	effectStringSyntax
	// effectThreshold assigns a setting for which sqlscan.IsThreshold holds.
	effectThreshold
	// These matter only to a session with temporary tables.
	effectRowIdentifierRead
	effectDeletesRows
	// effectListen changes the channels. It always comes with effectVisibleState.
	effectListen
)

// codeEffect is what the code at an entryPoint may do to a session.
type codeEffect struct {
	hiddenState, objectName string
	// lastPossibleAt is the last read of the catalog before which the entry point may have existed. It
	// is zero while the entry point exists.
	lastPossibleAt time.Time
}

func (e codeEffect) hasExistedSince(start time.Time) bool {
	return e.lastPossibleAt.IsZero() || e.lastPossibleAt.After(start)
}

// sequenceReaders are the built-in functions whose error reveals that a handoff has lost their value.
var sequenceReaders = &sqlscan.Summary{
	DefinedNames: []sqlscan.Name{sqlscan.HashName([]byte("currval")), sqlscan.HashName([]byte("lastval"))},
	Required:     sqlscan.ConditionHandler,
}

// rowIdentifiers are the system columns that identify a version of a row. A restored temporary table has other values in them.
var rowIdentifiers = &sqlscan.Summary{
	DefinedNames: []sqlscan.Name{sqlscan.HashName([]byte("ctid")), sqlscan.HashName([]byte("xmin")), sqlscan.ComputedColumnName},
}

// findEffects returns every entry point that leads to a definition with an effect on the session. No
// path to hidden state passes through an object in statelessNames.
func findEffects(definitions []*sqlscan.Summary, statelessNames []string) map[entryPoint]codeEffect {
	effects, referrers := map[entryPoint]codeEffect{}, map[sqlscan.Name][]*sqlscan.Summary{}
	var queue []entryPoint
	addEntries := func(definition *sqlscan.Summary, unmet sqlscan.Conditions, kind effectKind, effect codeEffect) {
		name, _, _ := strings.Cut(definition.ObjectName, "(")
		if kind <= effectSequenceRead && slices.ContainsFunc(statelessNames, func(stateless string) bool { return strings.EqualFold(stateless, name) }) {
			return
		}
		for _, name := range definition.DefinedNames {
			entry := entryPoint{name, unmet | definition.Required, kind}
			if _, isKnown := effects[entry]; !isKnown {
				effects[entry], queue = effect, append(queue, entry)
			}
		}
	}
	addEntries(sequenceReaders, 0, effectSequenceRead, codeEffect{hiddenState: "sequence values that it reads under an exception handler", objectName: "currval"})
	addEntries(rowIdentifiers, 0, effectRowIdentifierRead, codeEffect{})
	for _, definition := range definitions {
		for _, name := range definition.References {
			referrers[name] = append(referrers[name], definition)
		}
		if definition.Met != 0 {
			referrers[sqlscan.ImplicitName] = append(referrers[sqlscan.ImplicitName], definition)
		}
		if definition.HiddenState != "" {
			addEntries(definition, 0, effectHiddenState, codeEffect{hiddenState: definition.HiddenState, objectName: definition.ObjectName})
		}
		if definition.HasNestedListen {
			addEntries(definition, 0, effectListen, codeEffect{})
		}
		if definition.AssignsStringSyntax {
			addEntries(definition, 0, effectStringSyntax, codeEffect{})
		}
		if slices.ContainsFunc(slices.Collect(maps.Keys(definition.Thresholds)), sqlscan.IsThreshold) {
			addEntries(definition, 0, effectThreshold, codeEffect{})
		}
		for _, action := range definition.CommitActions {
			if action&sqlscan.DeletesRows != 0 {
				addEntries(definition, 0, effectDeletesRows, codeEffect{})
			}
		}
		if definition.Change == sqlscan.ChangeAny || definition.HiddenState != "" || slices.ContainsFunc(definition.SettingNames, IsBuiltinSetting) {
			addEntries(definition, 0, effectVisibleState, codeEffect{})
		} else if definition.Change == sqlscan.ChangeNamedSettings {
			addEntries(definition, 0, effectNamedSettings, codeEffect{})
		}
	}
	for ; len(queue) > 0; queue = queue[1:] {
		for _, referrer := range referrers[queue[0].name] {
			effect := effects[queue[0]]
			if queue[0].required&referrer.Met&sqlscan.ConditionHandler != 0 {
				effect.objectName = referrer.ObjectName
			}
			addEntries(referrer, queue[0].required&^referrer.Met, queue[0].kind, effect)
		}
	}
	return effects
}

// Code is an immutable summary of all the code that a database has had while a Catalog watched it.
type Code struct {
	// knownSince is the start of the first successful read.
	knownSince time.Time
	// loggedSince is the end of the first read that has found the definition log active. It is zero while that is not.
	loggedSince time.Time
	effects     map[entryPoint]codeEffect
	// entriesByName indexes the keys of effects.
	entriesByName map[sqlscan.Name][]entryPoint
	// sequenceEntries are the keys of kind effectSequenceRead.
	sequenceEntries []entryPoint
	// hasSequenceHandler is true if stored code catches the error of currval.
	hasSequenceHandler bool
	// hasListen is true if a key is of kind effectListen.
	hasListen bool
	// SettingNames are the custom settings in the code.
	SettingNames []string
	// CommitActions are those of the tables that the code creates.
	CommitActions sqlscan.CommitActions
	// libraries implement user-defined functions.
	libraries []string
	// callableNames is the result of callableNamesQuery.
	callableNames map[sqlscan.Name]bool
}

// addDefinitions returns the summary after a read that ended at readAt and found current. transient
// are other definitions that may have existed since the previous read.
func (c Code) addDefinitions(current, transient []*sqlscan.Summary, statelessNames []string, readAt time.Time) Code {
	all, previous := slices.Concat(current, transient), c.effects
	c.effects = findEffects(all, statelessNames)
	for entry, effect := range previous {
		if _, isKnown := c.effects[entry]; !isKnown {
			c.effects[entry] = effect
		}
	}
	c.entriesByName, c.sequenceEntries = map[sqlscan.Name][]entryPoint{}, nil
	for entry, effect := range c.effects {
		c.entriesByName[entry.name] = append(c.entriesByName[entry.name], entry)
		if effect.lastPossibleAt.IsZero() {
			effect.lastPossibleAt = readAt
			c.effects[entry] = effect
		}
		c.hasListen = c.hasListen || entry.kind == effectListen
		if entry.kind == effectSequenceRead {
			c.sequenceEntries = append(c.sequenceEntries, entry)
			c.hasSequenceHandler = c.hasSequenceHandler || entry.required&sqlscan.ConditionHandler == 0
		}
	}
	maps.Copy(c.effects, findEffects(current, statelessNames))
	c.SettingNames, c.CommitActions = slices.Clone(c.SettingNames), maps.Clone(c.CommitActions)
	for _, definition := range all {
		c.SettingNames = append(c.SettingNames, definition.SettingNames...)
		c.CommitActions.AddAll(definition.CommitActions)
	}
	slices.Sort(c.SettingNames)
	c.SettingNames = slices.DeleteFunc(slices.Compact(c.SettingNames), func(name string) bool { return IsBuiltinSetting(name) || IsEncodingDependent(name) })
	return c
}

// IsBuiltinSetting reports whether name is not that of a custom setting or of a module's.
func IsBuiltinSetting(name string) bool { return !strings.Contains(name, ".") }

// IsEncodingDependent reports whether name has a character outside ASCII.
func IsEncodingDependent(name string) bool {
	return strings.ContainsFunc(name, func(character rune) bool { return character >= 0x80 })
}

// catchesSequenceError reports whether statement can read currval under an exception handler.
func (c *Code) catchesSequenceError(statement *sqlscan.Summary) bool {
	if !c.hasSequenceHandler && statement.Met&sqlscan.ConditionHandler == 0 {
		return false
	}
	for required := range statement.Met + 1 {
		for _, name := range statement.References {
			if effect, isKnown := c.effects[entryPoint{name, required & statement.Met, effectSequenceRead}]; isKnown && effect.lastPossibleAt.IsZero() {
				return true
			}
		}
	}
	return false
}

// MayListen reports whether statement may change the session's channels without a command tag that says so.
func (c *Catalog) MayListen(statement *sqlscan.Summary) bool {
	code := c.code.Load()
	return statement.HasNestedListen || code != nil && code.hasListen && slices.ContainsFunc(statement.References, func(name sqlscan.Name) bool {
		return slices.ContainsFunc(code.entriesByName[name], func(entry entryPoint) bool { return entry.kind == effectListen })
	})
}
