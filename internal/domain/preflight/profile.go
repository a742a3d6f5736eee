// Package preflight finds what a physical copy of a PostgreSQL instance would lose or change. It
// compares what the primary's data uses with what another replica's host provides, and performs no I/O.
package preflight

// Profile describes one replica.
type Profile struct {
	// HasChecksums is false in the answer of an earlier release.
	HasChecksums bool `json:"has_checksums,omitempty"`
	Host         Host `json:"host"`
	// Configuration is nil while the server is not running.
	Configuration *Configuration `json:"configuration,omitempty"`
	// Usage is set only on request, since it takes a connection to every database.
	Usage *Usage `json:"usage,omitempty"`
	// SlotCopies names the logical replication slots that the replica would have after a promotion.
	SlotCopies       []string          `json:"slot_copies,omitempty"`
	SlotIncarnations map[string]string `json:"slot_incarnations,omitempty"`
}

// Host is what a replica's host provides. It is known before the replica has any data.
type Host struct {
	MajorVersion string `json:"major_version"`
	Architecture string `json:"architecture"`
	LibcVersion  string `json:"libc_version"`
	ICUVersion   string `json:"icu_version"`
	// Locales holds the names of the installed libc locales.
	Locales []string `json:"locales"`
	// Files holds the base names of the installed modules and extension control files.
	Files []string `json:"files"`
}

// Configuration is the part of a server's configuration files that applications depend on.
// Replication does not carry it.
type Configuration struct {
	// ArchiverDigest is a hash of archive_command and archive_library. It is empty if the server does not archive.
	ArchiverDigest string            `json:"archiver_digest,omitempty"`
	Settings       map[string]string `json:"settings"`
	// OrderedRules holds the rules for TCP clients, except the agent's own. Release cc449ca compares them only if they are not nil.
	OrderedRules []AccessRule `json:"ordered_rules"`
}

// AccessRule is a line of pg_hba.conf.
type AccessRule struct {
	// Name holds the database, role and method.
	Name string `json:"name"`
	// Conditions holds the connection type, the address, and a hash of the options and of the user name map.
	Conditions string `json:"conditions"`
}

// Usage is what the data of an instance depends on.
type Usage struct {
	// Locales must be installed. CollationLocales are those whose sort order comes from libc.
	Locales          []string `json:"locales"`
	CollationLocales []string `json:"collation_locales"`
	UsesICU          bool     `json:"uses_icu"`
	Files            []string `json:"files"`
	// UnloggedRelations names the tables that hold a row and the sequences that have advanced, as database.schema.relation.
	UnloggedRelations []string `json:"unlogged_relations"`
	Slots             []Slot   `json:"slots"`
	Archive           Archive  `json:"archive"`
}

// Slot is a replication slot that siteshift has not created.
type Slot struct {
	Name      string `json:"name"`
	IsLogical bool   `json:"is_logical"`
	IsActive  bool   `json:"is_active"`
	// IsNew is set until a logical slot has its Incarnation, which tells it from an earlier one of its name.
	IsNew       bool   `json:"is_new,omitempty"`
	Incarnation string `json:"incarnation,omitempty"`
}

// Archive is the state of WAL archiving on the primary.
type Archive struct {
	// FailingFile is set if the archiver's last attempt has failed.
	FailingFile string `json:"failing_file"`
	// BacklogSize is the WAL that awaits archiving, and RetainedSize what each replica keeps, in bytes.
	BacklogSize  int64 `json:"backlog_size"`
	RetainedSize int64 `json:"retained_size"`
}
