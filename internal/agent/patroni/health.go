package patroni

import (
	"encoding/json"
	"net/http"
	"net/url"
	"strings"

	"github.com/dustin/go-humanize"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
)

// binaryUnits translates PostgreSQL's units, which are powers of 1,024.
var binaryUnits = strings.NewReplacer("kB", "KiB", "MB", "MiB", "GB", "GiB", "TB", "TiB")

// Member supplies the state of one server.
type Member interface {
	ReadState() api.MemberState
	// ReadPrimaryLSN returns the last known position of the primary, or 0.
	ReadPrimaryLSN() domain.LSN
}

type healthHandler struct {
	member Member
	tags   map[string]string
}

func (h healthHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if request.Method != http.MethodGet && request.Method != http.MethodHead && request.Method != http.MethodOptions {
		http.Error(writer, "siteshift answers only Patroni's health checks", http.StatusNotImplemented)
		return
	}
	state := h.member.ReadState()
	writer.Header().Set("Content-Type", "application/json")
	if !h.isHealthy(state, request.URL) {
		writer.WriteHeader(http.StatusServiceUnavailable)
	}
	if request.Method == http.MethodGet {
		// Some checks search the body for `"role": "replica"`, with the space.
		encoder := json.NewEncoder(writer)
		encoder.SetIndent("", " ")
		_ = encoder.Encode(buildStatusDocument(state))
	}
}

// isHealthy is false for an unknown path, as in Patroni.
func (h healthHandler) isHealthy(state api.MemberState, target *url.URL) bool {
	query := target.Query()
	switch strings.Trim(target.Path, "/") {
	case "liveness", "patroni":
		return true
	case "", "primary", "master", "leader", "read-write":
		return state.IsPrimary
	case "health", "readiness":
		return h.hasTags(query) && (state.IsPrimary || state.IsStandby)
	case "replica", "async", "asynchronous":
		return h.hasTags(query) && h.isEligibleStandby(state, query)
	case "sync", "synchronous", "quorum":
		return h.hasTags(query) && state.IsInQuorum && h.isEligibleStandby(state, query)
	case "read-only":
		return h.hasTags(query) && (state.IsPrimary || h.isEligibleStandby(state, query))
	case "read-only-sync", "read-only-synchronous", "read-only-quorum":
		return h.hasTags(query) && (state.IsPrimary || state.IsInQuorum && h.isEligibleStandby(state, query))
	default:
		return false
	}
}

// isEligibleStandby ignores a malformed lag, as Patroni does.
func (h healthHandler) isEligibleStandby(state api.MemberState, query url.Values) bool {
	if !state.IsStandby || normalizeTag(h.tags["noloadbalance"]) == "true" {
		return false
	}
	maxLag, err := humanize.ParseBytes(binaryUnits.Replace(query.Get("lag")))
	return err != nil || uint64(max(h.member.ReadPrimaryLSN(), state.LSN)-state.LSN) <= maxLag
}

func (h healthHandler) hasTags(query url.Values) bool {
	for key := range query {
		if name, isTag := strings.CutPrefix(key, "tag_"); isTag && normalizeTag(h.tags[name]) != normalizeTag(query.Get(key)) {
			return false
		}
	}
	return true
}

// normalizeTag translates the booleans of YAML 1.1, which Patroni reads.
func normalizeTag(value string) string {
	switch strings.ToLower(value) {
	case "true", "yes", "on":
		return "true"
	case "false", "no", "off":
		return "false"
	default:
		return value
	}
}

func buildStatusDocument(state api.MemberState) map[string]any {
	switch {
	case state.IsPrimary:
		return map[string]any{"state": "running", "role": "primary", "xlog": map[string]uint64{"location": uint64(state.LSN)}}
	case state.IsStandby:
		return map[string]any{"state": "running", "role": "replica", "xlog": map[string]uint64{"replayed_location": uint64(state.LSN)}}
	default:
		return map[string]any{"state": "stopped", "role": "uninitialized"}
	}
}
