package sqlscan

import (
	"bytes"
	"slices"
	"strings"
)

// The values of Summary.HiddenState. Each completes "the session has".
const (
	UnknownSettings  = "custom settings whose names are computed or too many"
	SeededRandom     = "a seeded random number generator"
	unknownSQL       = "state from SQL that is computed at run time"
	openBackup       = "started a backup"
	originAssignment = "a replication origin"
)

const (
	maxSettingNameSize = 256
	// maxIdentifierSize is the size to which PostgreSQL truncates an identifier.
	maxIdentifierSize = 63
)

// Name identifies an unqualified identifier, in any letter case and encoding.
type Name uint64

// These values stand for sets of objects.
const (
	// ImplicitName is for objects that SQL can use without naming them, such as casts.
	ImplicitName Name = iota
	// ComputedName is for the objects that a computed identifier can name without an argument list.
	ComputedName
	// UserTypeName is for the types that a Parse message can select by OID.
	UserTypeName
	// ComputedColumnName is for the columns that a computed identifier can name.
	ComputedColumnName
)

// HashName covers identifier up to its first character outside ASCII, whose bytes depend on the encoding.
func HashName(identifier []byte) Name {
	const offsetBasis, prime = 14695981039346656037, 1099511628211 // FNV-1a
	hash := Name(offsetBasis)
	for _, character := range identifier[:min(len(identifier), maxIdentifierSize)] {
		if character >= 0x80 {
			return hash * prime
		}
		hash = (hash ^ Name(character|0x20)) * prime
	}
	return hash
}

// Conditions is a set of the constructs without which some stored code cannot take effect.
type Conditions uint8

const (
	// ConditionWrite is met by a statement that can fire triggers and evaluate defaults and constraints.
	ConditionWrite Conditions = 1 << iota
	// ConditionDDL is met by a statement that can fire event triggers.
	ConditionDDL
	// ConditionHandler is met by an exception handler that can catch the error of currval.
	ConditionHandler
)

// Change is how much of the state that the server lists may have changed. Each value includes the lower ones.
type Change uint8

// The values of Change.
const (
	ChangeNone Change = iota
	// ChangeNamedSettings is limited to the values of the settings in Summary.SettingNames.
	ChangeNamedSettings
	ChangeAny
)

// Summary describes a statement or a stored definition.
type Summary struct {
	// DefinedNames are the objects whose use runs this code, if the Required conditions are met.
	DefinedNames []Name
	Required     Conditions
	// ObjectName is the first of those objects.
	ObjectName string

	References []Name
	// Calls are the references that look like function calls outside DDL.
	Calls []Name
	Met   Conditions
	// HiddenState, unless empty, describes state that the code may leave and the server does not list.
	HiddenState string
	Change      Change
	// SettingNames are the settings that the code sets, and the custom ones that it reads.
	SettingNames []string
	// AssignsStringSyntax is set if the code may assign standard_conforming_strings, also for one transaction.
	AssignsStringSyntax bool
	// HasNestedListen is set if a function or a DO block has LISTEN or UNLISTEN, which no command tag shows.
	HasNestedListen bool
	// Thresholds maps each assigned setting for which IsThreshold or IsBuiltinReal holds to its literal, which is empty for a computed value.
	Thresholds map[string]string
	// PreparedName is the name in a PREPARE that is not nested in other code.
	PreparedName string
	// NameParameters are the indexes of the parameters that set_config calls take their name from.
	NameParameters []int
	// ExecutedStatements are the prepared statements that the code runs with EXECUTE.
	ExecutedStatements []string
	CommitActions      CommitActions
}

// Clone returns a copy that outlives the scan.
func (s *Summary) Clone() *Summary {
	copied := *s
	copied.References, copied.Calls = slices.Clone(s.References), slices.Clone(s.Calls)
	slices.Sort(copied.References)
	copied.References = slices.Compact(copied.References)
	return &copied
}

// AddSetting records that the code sets the setting with name for the session.
func (s *Summary) AddSetting(name []byte) {
	s.Change = max(s.Change, ChangeNamedSettings)
	s.addParserSetting(name)
	switch folded := string(token{tokenWord, name}.appendName(nil)); {
	case len(name) >= maxSettingNameSize || bytes.IndexByte(name, computedByte) >= 0:
		s.HiddenState = UnknownSettings
	case folded == "seed":
		s.HiddenState = SeededRandom
	case folded == "client_encoding": // The server converts the text of the prepared statements.
		s.Change = ChangeAny
	case !strings.Contains(folded, " "):
		s.SettingNames = append(s.SettingNames, folded)
	}
}

// addMentionedSetting records a setting that the code reads, or sets for the transaction. The latter defines
// a custom setting for the rest of the session.
func (s *Summary) addMentionedSetting(name []byte) {
	if bytes.IndexByte(name, computedByte) < 0 && (bytes.IndexByte(name, '.') >= 0 || bytes.EqualFold(name, []byte("seed"))) {
		change := s.Change
		s.AddSetting(name)
		s.Change = change
	}
}

// addParserSetting takes the name in an assignment, which is "all" for RESET ALL.
func (s *Summary) addParserSetting(name []byte) {
	if bytes.EqualFold(name, []byte("standard_conforming_strings")) || string(name) == "all" {
		s.AssignsStringSyntax = true
	}
}
