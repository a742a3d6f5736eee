package pgwire

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"siteshift.example/siteshift/internal/protocol/gatewire"
)

// entryPoint is a way to run stored code: SQL that contains name and meets the required conditions.
type entryPoint struct {
	name     nameHash
	required conditions
	// isSequenceRead separates the paths to currval, which also matter after a handoff.
	isSequenceRead bool
}

// hiddenEffect is state that Capture cannot read, and that the code at an entryPoint may leave.
type hiddenEffect struct {
	hiddenState, objectName string
	// lastPossibleAt is the last read of the catalog before which the entry point may have existed. It
	// is zero while the entry point exists.
	lastPossibleAt time.Time
}

// sequenceReaders are the built-in functions whose error reveals that a handoff has lost their value.
var sequenceReaders = &codeSummary{
	definedNames: []nameHash{hashName([]byte("currval")), hashName([]byte("lastval"))},
	required:     conditionHandler, objectName: "currval", hiddenState: caughtSequence,
}

// findHiddenEffects returns every entry point that leads to a definition with hidden state. No path
// passes through an object in statelessNames.
func findHiddenEffects(definitions []*codeSummary, statelessNames []string) map[entryPoint]hiddenEffect {
	effects, referrers := map[entryPoint]hiddenEffect{}, map[nameHash][]*codeSummary{}
	var queue []entryPoint
	addEntries := func(definition *codeSummary, unmet conditions, effect hiddenEffect) {
		for _, name := range definition.definedNames {
			entry := entryPoint{name, unmet | definition.required, effect.hiddenState == caughtSequence}
			if _, isKnown := effects[entry]; !isKnown {
				effects[entry], queue = effect, append(queue, entry)
			}
		}
	}
	for _, definition := range append(slices.Clip(definitions), sequenceReaders) {
		name, _, _ := strings.Cut(definition.objectName, "(")
		if slices.ContainsFunc(statelessNames, func(stateless string) bool { return strings.EqualFold(stateless, name) }) {
			continue
		}
		for _, name := range definition.references {
			referrers[name] = append(referrers[name], definition)
		}
		if definition.met != 0 {
			referrers[implicitName] = append(referrers[implicitName], definition)
		}
		if definition.hiddenState != "" {
			addEntries(definition, 0, hiddenEffect{hiddenState: definition.hiddenState, objectName: definition.objectName})
		}
	}
	for ; len(queue) > 0; queue = queue[1:] {
		for _, referrer := range referrers[queue[0].name] {
			effect := effects[queue[0]]
			if queue[0].required&referrer.met&conditionHandler != 0 {
				effect.objectName = referrer.objectName
			}
			addEntries(referrer, queue[0].required&^referrer.met, effect)
		}
	}
	return effects
}

// storedCode is an immutable summary of all the code that a database has had while a Catalog watched it.
type storedCode struct {
	// knownSince is the end of the first read.
	knownSince time.Time
	effects    map[entryPoint]hiddenEffect
	// hasSequenceHandler is true if stored code catches the error of currval.
	hasSequenceHandler bool
	settingNames       []string
	// libraries implement user-defined functions.
	libraries []string
}

// addDefinitions returns the summary after a read that ended at readAt and found current. transient
// are other definitions that may have existed since the previous read.
func (c storedCode) addDefinitions(current, transient []*codeSummary, statelessNames []string, readAt time.Time) storedCode {
	all, previous := slices.Concat(current, transient), c.effects
	c.effects = findHiddenEffects(all, statelessNames)
	for entry, effect := range previous {
		if _, isKnown := c.effects[entry]; !isKnown {
			c.effects[entry] = effect
		}
	}
	for entry, effect := range c.effects {
		if effect.lastPossibleAt.IsZero() {
			effect.lastPossibleAt = readAt
			c.effects[entry] = effect
		}
		c.hasSequenceHandler = c.hasSequenceHandler || entry.isSequenceRead && entry.required&conditionHandler == 0
	}
	maps.Copy(c.effects, findHiddenEffects(current, statelessNames))
	c.settingNames = slices.Clone(c.settingNames)
	for _, definition := range all {
		c.settingNames = append(c.settingNames, definition.settingNames...)
	}
	slices.Sort(c.settingNames)
	c.settingNames = slices.DeleteFunc(slices.Compact(c.settingNames), isEncodingDependent)
	return c
}

func isEncodingDependent(name string) bool {
	return strings.ContainsFunc(name, func(character rune) bool { return character >= 0x80 })
}

// checkUsage returns a *gatewire.ImmovableError if a server process that has received usage since
// connectedAt may have hidden state. The server does not record a session's calls, so any path counts.
func (c *storedCode) checkUsage(usage *codeUsage, connectedAt time.Time) error {
	if connectedAt.Before(c.knownSince) {
		return &gatewire.ImmovableError{Reason: "state from stored code that could not be read when it logged in"}
	}
	var reasons []string
	for entry, effect := range c.effects {
		if (effect.lastPossibleAt.IsZero() || effect.lastPossibleAt.After(connectedAt)) && usage.mayHaveRun(entry) {
			reasons = append(reasons, fmt.Sprintf("%s, if it has run the code of %s", effect.hiddenState, effect.objectName))
		}
	}
	if len(reasons) == 0 {
		return nil
	}
	return &gatewire.ImmovableError{Reason: slices.Min(reasons)}
}

// catchesSequenceError reports whether statement can read currval under an exception handler.
func (c *storedCode) catchesSequenceError(statement *codeSummary) bool {
	if !c.hasSequenceHandler && statement.met&conditionHandler == 0 {
		return false
	}
	for required := range statement.met + 1 {
		for _, name := range statement.references {
			if effect, isKnown := c.effects[entryPoint{name, required & statement.met, true}]; isKnown && effect.lastPossibleAt.IsZero() {
				return true
			}
		}
	}
	return false
}
