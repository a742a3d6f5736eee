package pgwire

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"siteshift.example/siteshift/internal/protocol/gatewire"
)

// callersQuery lists the functions that lead to those in $1, by a search for the callee's name in
// each body. The detail is "implicit" for one that a trigger, view, policy or the like refers to.
const callersQuery = `
WITH RECURSIVE functions AS MATERIALIZED (SELECT oid, proname, lower(prosrc) AS body FROM pg_proc WHERE oid >= 16384),
callers(origin, oid, name) AS (
	SELECT oid, oid, proname FROM pg_proc WHERE oid = ANY (string_to_array($1, ' ')::oid[])
	UNION SELECT origin, caller.oid, caller.proname FROM callers JOIN functions AS caller
	ON CASE WHEN strpos(body, lower(name)) > 0 THEN body ~ ('(^|[^a-z0-9_])' || regexp_replace(lower(name), '[^a-z0-9_]', '.', 'g') || '[^a-z0-9_]') END)
SELECT origin::text, name::text, origin::regprocedure::text,
	CASE WHEN EXISTS (SELECT FROM pg_depend WHERE refclassid = 'pg_proc'::regclass AND refobjid = callers.oid) THEN 'implicit' END
FROM callers`

// checkFunctionCalls fails if the session may have called a function that leaves hidden state. The
// server does not record a session's calls, so any path to the function counts.
func (s *Session) checkFunctionCalls(server io.ReadWriter, hiddenStateByOID map[string]string) error {
	if len(hiddenStateByOID) == 0 {
		return nil
	}
	callers, err := s.runCaptureQueries(server, func(requests *batch) {
		requests.addQuery(isolateCaptureQuery)
		requests.addQuery(callersQuery, strings.Join(slices.Collect(maps.Keys(hiddenStateByOID)), " "))
	})
	for _, caller := range callers {
		if caller.detail == "implicit" || s.state.Effects.Calls.mayContainName([]byte(caller.name)) {
			return &gatewire.ImmovableError{Reason: fmt.Sprintf("%s, if it has run function %s", hiddenStateByOID[caller.kind], caller.value)}
		}
	}
	return err
}

// nameFilter is a Bloom filter of identifiers, in any letter case. With 100 names it has 0.2% false
// positives.
type nameFilter struct {
	Words      [filterBitCount / 64]uint64
	MatchesAll bool
}

const filterBitCount = 4096

func computeFilterBits(name []byte) [2]uint32 {
	hash := uint32(2166136261) // FNV-1a
	for _, character := range name {
		hash = (hash ^ uint32(character|0x20)) * 16777619
	}
	return [2]uint32{hash % filterBitCount, hash >> 20}
}

func (f *nameFilter) addName(name []byte) {
	for _, bit := range computeFilterBits(name) {
		f.Words[bit/64] |= 1 << (bit % 64)
	}
}

// mayContainName is true for a name that is not one ASCII word, since a scan cannot have added it
// reliably: it may be split, or in another encoding.
func (f *nameFilter) mayContainName(name []byte) bool {
	if f.MatchesAll || slices.ContainsFunc(name, func(character byte) bool { return !isWordByte(character) || character >= 0x80 }) {
		return true
	}
	bits := computeFilterBits(name)
	return !slices.ContainsFunc(bits[:], func(bit uint32) bool { return f.Words[bit/64]&(1<<(bit%64)) == 0 })
}
