package history

import (
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
)

// FormatVersion is the version of the history file that this build reads and writes.
const FormatVersion = 1

// History is one recording.
type History struct {
	FormatVersion int `json:"format_version"`
	// ID names the recording's schema and prefixes its cache keys.
	ID        string    `json:"id"`
	StartedAt time.Time `json:"started_at"`
	// Duration is the time for which the clients ran.
	Duration time.Duration `json:"duration"`
	// ServerSites maps each server's cluster_name to its site.
	ServerSites map[string]domain.Site `json:"server_sites"`
	// ProxySites maps each proxy's host to its site. It is needed only for a Fault with CutsLink or StoreSites.
	ProxySites map[string]domain.Site `json:"proxy_sites,omitempty"`
	// SourceSite is the site that must answer HTTP requests after a rollback.
	SourceSite domain.Site `json:"source_site,omitempty"`
	// ListsAllFaults is set if the cluster was healthy outside Faults. The checker then also requires
	// that caches keep their contents, and that no single proxy or session stalls.
	ListsAllFaults bool      `json:"lists_all_faults"`
	Faults         []Fault   `json:"faults"`
	Commands       []Command `json:"commands"`
	// Holds lists, by resource name, the times in which a handoff is known to have held requests.
	Holds map[string][]Interval `json:"holds,omitempty"`
	// Overloads are the disjoint times in which the cluster's host had no idle CPU time.
	Overloads []Interval `json:"overloads,omitempty"`
	// FinalStates is keyed by database name.
	FinalStates map[string]FinalState `json:"final_states"`
	// Operations follow the other fields in a file, one to a line.
	Operations []Operation `json:"-"`
}

// Interval is a time range relative to History.StartedAt.
type Interval struct {
	Start time.Duration `json:"start"`
	End   time.Duration `json:"end"`
}

func (i Interval) getDuration() time.Duration { return i.End - i.Start }

func (i Interval) overlaps(other Interval) bool { return i.Start <= other.End && other.Start <= i.End }

// listIntersections returns the parts of i that lie within others.
func (i Interval) listIntersections(others []Interval) (parts []Interval) {
	for _, other := range others {
		if i.overlaps(other) {
			parts = append(parts, Interval{max(i.Start, other.Start), min(i.End, other.End)})
		}
	}
	return parts
}

func (i Interval) String() string {
	return fmt.Sprintf("%.3fs..%.3fs", i.Start.Seconds(), i.End.Seconds())
}

// Kind says what an operation does.
type Kind string

// The operation kinds.
const (
	// KindAppend appends Value to the list Key, and returns the list.
	KindAppend Kind = "append"
	// KindProbe is KindAppend sent directly to a server.
	KindProbe    Kind = "probe"
	KindReadList Kind = "read_list"
	// KindTransfer moves money between two accounts and inserts Value into the ledger, in one transaction.
	KindTransfer Kind = "transfer"
	// KindReadTotal returns the sum of all balances in Value.
	KindReadTotal Kind = "read_total"
	KindCacheSet  Kind = "cache_set"
	// KindCacheDelete invalidates Key.
	KindCacheDelete Kind = "cache_delete"
	// KindCacheGet returns Value, which is 0 for a miss.
	KindCacheGet Kind = "cache_get"
	// KindRequest is an HTTP request that follows the weight of the batch Resource. Server is the site that answered.
	KindRequest Kind = "request"
	// KindPinnedRequest is a KindRequest that follows the owner of a resource.
	KindPinnedRequest Kind = "pinned_request"
)

// Outcome is what the client knows about an operation's effect.
type Outcome string

// The outcomes.
const (
	OutcomeOK Outcome = "ok"
	// OutcomeFailed means that the client was told, or knows, that the operation had no effect.
	OutcomeFailed Outcome = "failed"
	// OutcomeUnknown means that the operation may take effect at any time after its start.
	OutcomeUnknown Outcome = "unknown"
)

// Operation is one request and its result.
type Operation struct {
	Interval
	// DueAt is the intended start of a write of a Load, which its retries keep. It is 0 for other operations.
	DueAt    time.Duration `json:"due_at,omitempty"`
	Resource string        `json:"resource"`
	Kind     Kind          `json:"kind"`
	Client   int           `json:"client"`
	// Address is that of the proxy, or of the server for a probe.
	Address string `json:"address"`
	Key     int64  `json:"key,omitempty"`
	// Value is unique to a write.
	Value   int64   `json:"value,omitempty"`
	List    []int64 `json:"list,omitempty"`
	Outcome Outcome `json:"outcome"`
	Error   string  `json:"error,omitempty"`
	// Epoch and Server are the timeline and the cluster_name of the PostgreSQL that answered.
	Epoch  domain.Epoch `json:"epoch,omitempty"`
	Server string       `json:"server,omitempty"`
}

func (o *Operation) String() string {
	text := fmt.Sprintf("%s %s(key %d, value %d) of client %d via %s at %s", o.Outcome, o.Kind, o.Key, o.Value, o.Client, o.Address, o.Interval)
	if o.Server != "" {
		text += " by " + o.Server
	}
	if o.Epoch != 0 {
		text += fmt.Sprintf(" in epoch %d", o.Epoch)
	}
	if o.Error != "" {
		text += ": " + o.Error
	}
	return "[" + text + "]"
}

func (o *Operation) isDatabaseWrite() bool {
	return o.Kind == KindAppend || o.Kind == KindProbe || o.Kind == KindTransfer
}

func (o *Operation) isLoad() bool { return o.DueAt != 0 }

func (o *Operation) isRequest() bool { return o.Kind == KindRequest || o.Kind == KindPinnedRequest }

func getHost(address string) string { return (&url.URL{Host: address}).Hostname() }

// Fault lasts from its injection until the cluster is healthy again.
type Fault struct {
	Interval
	Description string `json:"description"`
	// KeepsCaches is set if the fault is no reason for an unplanned failover of a cache.
	KeepsCaches bool `json:"keeps_caches,omitempty"`
	// ExemptsStall is set if the fault is outside the promise on write stalls: a site has lost its
	// majority, or every path between the sites has failed around a release.
	ExemptsStall bool `json:"exempts_stall,omitempty"`
	// ExemptResources, unless empty, limits ExemptsStall to the resources that were being released.
	ExemptResources []string `json:"exempt_resources,omitempty"`
	// ExemptsRouting is set if a proxy, or the majority of a site's control nodes, is down.
	ExemptsRouting bool `json:"exempts_routing,omitempty"`
	// ProxyHosts are the hosts of the proxies, and StoreSites the sites of the site stores, that the fault affects.
	// If either is set, ExemptsRouting does not cover the HTTP requests of other proxies.
	ProxyHosts []string      `json:"proxy_hosts,omitempty"`
	StoreSites []domain.Site `json:"store_sites,omitempty"`
	// CutsLink is set if the link drops all traffic in one or both directions.
	CutsLink bool `json:"cuts_link,omitempty"`
	// HealedAt is when the healing of the fault began, or 0 if that is unknown. Recovery lasts until End.
	HealedAt time.Duration `json:"healed_at,omitempty"`
}

func (f Fault) getHealTime() time.Duration { return cmp.Or(f.HealedAt, f.End) }

// Command is one operator command and its result.
type Command struct {
	Interval
	Command api.Command       `json:"command"`
	Result  api.CommandResult `json:"result"`
	Error   string            `json:"error,omitempty"`
	// RoutedAt is when both sites were seen to have applied a rollback's weight, or 0.
	RoutedAt time.Duration `json:"routed_at,omitempty"`
}

// FinalState is the content of a database after the clients have stopped.
type FinalState struct {
	// IsRedis is set for a Redis that holds data, which has no accounts and names no epoch in its replies.
	IsRedis bool `json:"is_redis,omitempty"`
	// IsMySQL is set for a MySQL, which names no epoch either.
	IsMySQL  bool              `json:"is_mysql,omitempty"`
	Lists    map[int64][]int64 `json:"lists"`
	Balances map[int64]int64   `json:"balances"`
	Ledger   []LedgerEntry     `json:"ledger"`
}

// LedgerEntry is one committed transfer.
type LedgerEntry struct {
	ID          int64 `json:"id"`
	Source      int64 `json:"source"`
	Destination int64 `json:"destination"`
	Amount      int64 `json:"amount"`
}

// WriteFile writes the history as gzip-compressed JSON lines.
func (h *History) WriteFile(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressor := gzip.NewWriter(file)
	encoder := json.NewEncoder(compressor)
	err = encoder.Encode(h)
	for index := 0; err == nil && index < len(h.Operations); index++ {
		err = encoder.Encode(&h.Operations[index])
	}
	return errors.Join(err, compressor.Close(), file.Close())
}

// ReadFile reads a file that WriteFile wrote.
func ReadFile(path string) (*History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	h, err := decodeHistory(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return h, nil
}

func decodeHistory(input io.Reader) (*History, error) {
	decompressor, err := gzip.NewReader(input)
	if err != nil {
		return nil, err
	}
	h, decoder := &History{}, json.NewDecoder(decompressor)
	if err := decoder.Decode(h); err != nil {
		return nil, err
	}
	if h.FormatVersion != FormatVersion {
		return nil, fmt.Errorf("format_version is %d, but this build reads version %d", h.FormatVersion, FormatVersion)
	}
	for {
		var operation Operation
		if err := decoder.Decode(&operation); errors.Is(err, io.EOF) {
			return h, nil
		} else if err != nil {
			return nil, err
		}
		h.Operations = append(h.Operations, operation)
	}
}
