package domain

import (
	"maps"
	"slices"
)

// ResourceKind names the server that stores a resource.
type ResourceKind string

// The resource kinds. `make lint` allows them only in the tables that select an implementation: all other code
// reads a field of KindDescriptor.
const (
	KindPostgres ResourceKind = "postgres"
	KindRedis    ResourceKind = "redis"
	KindMySQL    ResourceKind = "mysql"
)

// Ranking says how an election compares replicas.
type Ranking int

// The rankings. The zero value has the strictest rules, so a kind is never a cache by omission.
const (
	// RankByPosition compares the Position of the replication stream, whose timeline is the epoch.
	RankByPosition Ranking = iota
	// RankByMarker compares a rank that is stored in the data, because the stream's timelines have no order.
	RankByMarker
	// RankNone is for a cache, which an election empties.
	RankNone
)

// Capabilities are the properties of a server that the ownership protocol and the supervisor depend on.
type Capabilities struct {
	Ranking Ranking
	// ReplaysLate is set if a standby acknowledges the log before it replays it, and acknowledges
	// nothing of a new epoch until it has replayed the previous one.
	ReplaysLate bool
	// CanFetchLog is set if a stopped replica can extend its log with that of a peer.
	CanFetchLog bool
	// StartsEmpty is set if a new resource needs no data in any replica.
	StartsEmpty bool
	// HasLongTransactions is set if a transaction can stay open for longer than a hold.
	HasLongTransactions bool
	// IsHandoffExpensive is set if a seal, a promotion and a former primary's recovery load their hosts.
	IsHandoffExpensive bool
}

// IsCache reports whether the server's writes are not saved.
func (c Capabilities) IsCache() bool { return c.Ranking == RankNone }

// HasOrderedLog reports whether positions on different timelines can be compared, and a stream reports its receiver's replay.
func (c Capabilities) HasOrderedLog() bool { return c.Ranking == RankByPosition }

// KindDescriptor is all that the code outside an engine knows of its kind.
type KindDescriptor struct {
	// Name is the product's name in messages.
	Name string
	// capabilities are those of a resource that holds data.
	capabilities Capabilities

	// CanBeCache, HasReadOnlyAccess, HasPatroni, HasSentinel and HasLogDirectory each admit the inventory's keys for that feature.
	CanBeCache, HasReadOnlyAccess, HasPatroni, HasSentinel, HasLogDirectory bool
	// ReplacesDataDirectory is set if a copy or a rewind replaces the whole directory. Nothing else may then lie in it.
	ReplacesDataDirectory bool
	// DataMarkerName, if set, is a file that every initialized data directory has.
	DataMarkerName string
	// StartsAsPrimary is set if any copy of the data starts as a primary, and no file shows which copy is newer.
	StartsAsPrimary bool
	// CanVerify is set if `siteshift verify` compares the replicas.
	CanVerify bool
	// NeedsStreamTimeout is set if a standby does not soon end a stream that delivers nothing.
	NeedsStreamTimeout bool
}

var descriptors = map[ResourceKind]KindDescriptor{
	KindPostgres: {
		Name:              "PostgreSQL",
		capabilities:      Capabilities{Ranking: RankByPosition, ReplaysLate: true, CanFetchLog: true, HasLongTransactions: true, IsHandoffExpensive: true},
		HasReadOnlyAccess: true, HasPatroni: true, HasLogDirectory: true, ReplacesDataDirectory: true, CanVerify: true, DataMarkerName: "PG_VERSION",
	},
	KindMySQL: {
		Name:                  "MySQL",
		capabilities:          Capabilities{Ranking: RankByPosition, HasLongTransactions: true},
		ReplacesDataDirectory: true, CanVerify: true, DataMarkerName: "mysql.ibd", NeedsStreamTimeout: true,
	},
	KindRedis: {
		Name:         "Redis",
		capabilities: Capabilities{Ranking: RankByMarker, StartsEmpty: true},
		CanBeCache:   true, HasSentinel: true, StartsAsPrimary: true, NeedsStreamTimeout: true,
	},
}

// ListKinds returns the kinds in alphabetical order.
func ListKinds() []ResourceKind { return slices.Sorted(maps.Keys(descriptors)) }

// GetDescriptor returns a descriptor without any feature for a kind that ListKinds lacks.
func (k ResourceKind) GetDescriptor() KindDescriptor {
	if descriptor, found := descriptors[k]; found {
		return descriptor
	}
	return KindDescriptor{Name: "resource of an unknown kind"}
}

// GetCapabilities returns those of a resource of kind k. isCache counts only if the kind can be a cache.
func (k ResourceKind) GetCapabilities(isCache bool) Capabilities {
	descriptor := k.GetDescriptor()
	if isCache && descriptor.CanBeCache {
		return Capabilities{Ranking: RankNone}
	}
	return descriptor.capabilities
}
