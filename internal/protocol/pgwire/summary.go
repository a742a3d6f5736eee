package pgwire

import (
	"bytes"
	"slices"
	"strings"
)

// The values of codeSummary.hiddenState. Each completes "the session has".
const (
	unknownSettings  = "custom settings whose names are computed or too many"
	unknownSQL       = "state from SQL that is computed at run time"
	seededRandom     = "a seeded random number generator"
	caughtSequence   = "sequence values that it reads under an exception handler"
	openBackup       = "started a backup"
	originAssignment = "a replication origin"
)

const (
	maxSettingNameSize = 256
	// maxIdentifierSize is the size to which PostgreSQL truncates an identifier.
	maxIdentifierSize = 63
	// firstUserOID is the lowest OID that initdb does not assign.
	firstUserOID = 16384
)

// nameHash identifies an unqualified identifier, in any letter case.
type nameHash uint64

// These values stand for sets of objects.
const (
	// implicitName is for objects that SQL can use without naming them, such as casts.
	implicitName nameHash = iota
	// computedName is for the objects that a computed identifier can name without an argument list.
	computedName
	// userTypeName is for the types that a Parse message can select by OID.
	userTypeName
)

func hashName(name []byte) nameHash {
	hash := nameHash(14695981039346656037) // FNV-1a
	for _, character := range name[:min(len(name), maxIdentifierSize)] {
		hash = (hash ^ nameHash(character|0x20)) * 1099511628211
	}
	return hash
}

// hashDefinedName returns implicitName for a name that is not one ASCII word. A scan cannot find the
// uses of such a name reliably: it may be split, or in another encoding.
func hashDefinedName(name []byte) nameHash {
	if len(name) == 0 || name[0] <= '9' || slices.ContainsFunc(name, func(character byte) bool { return !isWordByte(character) || character >= 0x80 }) {
		return implicitName
	}
	return hashName(name)
}

// conditions is a set of the constructs without which some stored code cannot take effect.
type conditions uint8

const (
	// conditionWrite is met by a statement that can fire triggers and evaluate defaults and constraints.
	conditionWrite conditions = 1 << iota
	// conditionDDL is met by a statement that can fire event triggers.
	conditionDDL
	// conditionHandler is met by an exception handler that can catch the error of currval.
	conditionHandler
)

// codeSummary describes a statement or a stored definition.
type codeSummary struct {
	// definedNames are the objects whose use runs this code, if the required conditions are met.
	definedNames []nameHash
	required     conditions
	// objectName is the first of those objects, for errors and for CatalogSet.StatelessFunctions.
	objectName string

	references []nameHash
	met        conditions
	// hiddenState, unless empty, describes state that the code may leave and Capture cannot read.
	hiddenState string
	// changesState is set if the code may change state that Capture reads.
	changesState bool
	// settingNames are the custom settings that the code sets or reads.
	settingNames []string
	// nameParameters are the indexes of the parameters that set_config calls take their name from.
	nameParameters []int
}

func (c *codeSummary) mayChangeState() bool {
	return c.changesState || c.hiddenState != "" || c.met&conditionDDL != 0
}

func (c *codeSummary) clone() *codeSummary {
	copied := *c
	copied.references = slices.Compact(slices.Sorted(slices.Values(c.references)))
	return &copied
}

func (c *codeSummary) addSettingName(name []byte) {
	switch {
	case len(name) >= maxSettingNameSize || bytes.IndexByte(name, computedByte) >= 0:
		c.hiddenState = unknownSettings
	case bytes.IndexByte(name, '.') >= 0:
		c.settingNames = append(c.settingNames, strings.ReplaceAll(string(name), `"`, ""))
	case isKeyword(bytes.Trim(name, `"`), "seed"):
		c.hiddenState = seededRandom
	}
}

// usageBitCount gives 0.02% false positives with 300 names.
const usageBitCount = 1 << 14

// codeUsage summarizes the SQL that a server process has received. It holds a
// Bloom filter of the identifiers.
type codeUsage struct {
	words [usageBitCount / 64]uint64
	met   conditions
	// changesState covers only the SQL that can have run since the last capture.
	changesState bool
	// matchesAll is set after a function call by OID.
	matchesAll bool
}

func computeUsageBits(name nameHash) [3]nameHash {
	name *= 0x9e3779b97f4a7c15 // FNV-1a mixes its last byte into few bits
	return [3]nameHash{name >> 22 % usageBitCount, name >> 36 % usageBitCount, name >> 50}
}

func (u *codeUsage) addName(name nameHash) {
	for _, bit := range computeUsageBits(name) {
		u.words[bit/64] |= 1 << (bit % 64)
	}
}

func (u *codeUsage) addSummary(summary *codeSummary) {
	u.met |= summary.met
	u.changesState = u.changesState || summary.mayChangeState()
	for _, name := range summary.references {
		u.addName(name)
	}
}

func (u *codeUsage) addParameterTypes(oids []uint32) {
	if slices.ContainsFunc(oids, func(oid uint32) bool { return oid >= firstUserOID }) {
		u.addName(userTypeName)
	}
}

// mayHaveRun reports whether the process may have run the code at entry.
func (u *codeUsage) mayHaveRun(entry entryPoint) bool {
	bits := computeUsageBits(entry.name)
	isNamed := entry.name == implicitName || !slices.ContainsFunc(bits[:], func(bit nameHash) bool { return u.words[bit/64]&(1<<(bit%64)) == 0 })
	return u.matchesAll && entry.required&conditionHandler == 0 || isNamed && entry.required&^u.met == 0
}
