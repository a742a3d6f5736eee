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
	kind     effectKind
}

type effectKind uint8

const (
	effectHiddenState effectKind = iota
	// effectSequenceRead also matters after a handoff.
	effectSequenceRead
	// effectVisibleState makes an earlier capture outdated, and does not prevent the next.
	effectVisibleState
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
var sequenceReaders = &codeSummary{
	definedNames: []nameHash{hashName([]byte("currval")), hashName([]byte("lastval"))},
	required:     conditionHandler,
}

// findEffects returns every entry point that leads to a definition with an effect on the session. No
// path to hidden state passes through an object in statelessNames.
func findEffects(definitions []*codeSummary, statelessNames []string) map[entryPoint]codeEffect {
	effects, referrers := map[entryPoint]codeEffect{}, map[nameHash][]*codeSummary{}
	var queue []entryPoint
	addEntries := func(definition *codeSummary, unmet conditions, kind effectKind, effect codeEffect) {
		name, _, _ := strings.Cut(definition.objectName, "(")
		if kind != effectVisibleState && slices.ContainsFunc(statelessNames, func(stateless string) bool { return strings.EqualFold(stateless, name) }) {
			return
		}
		for _, name := range definition.definedNames {
			entry := entryPoint{name, unmet | definition.required, kind}
			if _, isKnown := effects[entry]; !isKnown {
				effects[entry], queue = effect, append(queue, entry)
			}
		}
	}
	addEntries(sequenceReaders, 0, effectSequenceRead, codeEffect{hiddenState: caughtSequence, objectName: "currval"})
	for _, definition := range definitions {
		for _, name := range definition.references {
			referrers[name] = append(referrers[name], definition)
		}
		if definition.met != 0 {
			referrers[implicitName] = append(referrers[implicitName], definition)
		}
		if definition.hiddenState != "" {
			addEntries(definition, 0, effectHiddenState, codeEffect{hiddenState: definition.hiddenState, objectName: definition.objectName})
		}
		if definition.mayChangeState() {
			addEntries(definition, 0, effectVisibleState, codeEffect{})
		}
	}
	for ; len(queue) > 0; queue = queue[1:] {
		for _, referrer := range referrers[queue[0].name] {
			effect := effects[queue[0]]
			if queue[0].required&referrer.met&conditionHandler != 0 {
				effect.objectName = referrer.objectName
			}
			addEntries(referrer, queue[0].required&^referrer.met, queue[0].kind, effect)
		}
	}
	return effects
}

// storedCode is an immutable summary of all the code that a database has had while a Catalog watched it.
type storedCode struct {
	// knownSince is the start of the first successful read.
	knownSince time.Time
	effects    map[entryPoint]codeEffect
	// hasSequenceHandler is true if stored code catches the error of currval.
	hasSequenceHandler bool
	settingNames       []string
	// drawingNames is the result of findDrawingNames for the current code.
	drawingNames map[nameHash]bool
	// libraries implement user-defined functions.
	libraries []string
}

// addDefinitions returns the summary after a read that ended at readAt and found current. transient
// are other definitions that may have existed since the previous read.
func (c storedCode) addDefinitions(current, transient []*codeSummary, statelessNames []string, readAt time.Time) storedCode {
	all, previous := slices.Concat(current, transient), c.effects
	c.effects = findEffects(all, statelessNames)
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
		c.hasSequenceHandler = c.hasSequenceHandler || entry.kind == effectSequenceRead && entry.required&conditionHandler == 0
	}
	maps.Copy(c.effects, findEffects(current, statelessNames))
	c.drawingNames, c.settingNames = findDrawingNames(current), slices.Clone(c.settingNames)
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

// checkUsage reports whether the state of a server process, which has received usage since connectedAt, may
// have changed since capturedAt. It returns a *gatewire.ImmovableError if the process may have hidden
// state. The server does not record a session's calls, so any path counts.
func (c *storedCode) checkUsage(usage *codeUsage, connectedAt, capturedAt time.Time) (mayHaveChanged bool, err error) {
	if connectedAt.Before(c.knownSince) {
		return true, &gatewire.ImmovableError{Reason: "state from stored code that could not be read when it logged in"}
	}
	var reasons []string
	for entry, effect := range c.effects {
		switch {
		case !effect.hasExistedSince(connectedAt) || !usage.mayHaveRun(entry):
		case entry.kind == effectVisibleState:
			mayHaveChanged = mayHaveChanged || effect.hasExistedSince(capturedAt)
		default:
			reasons = append(reasons, fmt.Sprintf("%s, if it has run the code of %s", effect.hiddenState, effect.objectName))
		}
	}
	if len(reasons) > 0 {
		return true, &gatewire.ImmovableError{Reason: slices.Min(reasons)}
	}
	return mayHaveChanged || usage.changesState, nil
}

// catchesSequenceError reports whether statement can read currval under an exception handler.
func (c *storedCode) catchesSequenceError(statement *codeSummary) bool {
	if !c.hasSequenceHandler && statement.met&conditionHandler == 0 {
		return false
	}
	for required := range statement.met + 1 {
		for _, name := range statement.references {
			if effect, isKnown := c.effects[entryPoint{name, required & statement.met, effectSequenceRead}]; isKnown && effect.lastPossibleAt.IsZero() {
				return true
			}
		}
	}
	return false
}
