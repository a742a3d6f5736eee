package routing

import (
	"net/url"
	"slices"
	"strings"

	"siteshift.example/siteshift/internal/domain"
)

// operationPattern is a compiled operation. An empty method or template matches every call.
type operationPattern struct {
	method   string
	template []string
}

// affinityRule is a compiled domain.AffinityRule.
type affinityRule struct {
	operationPattern
	key      domain.OperationKey
	resource string
	// batch is the service's batch, or the resource's if the service runs at both sites.
	batch         string
	resourceBatch string
	skipsHold     bool
}

func newOperationPattern(operation string) (pattern operationPattern) {
	for field := range strings.FieldsSeq(operation) {
		if strings.Contains(field, "/") {
			pattern.template = splitPath(field)
		} else {
			pattern.method = strings.ToUpper(field)
		}
	}
	return pattern
}

type callMatcher interface {
	matchesMethod(method string) bool
	matchesCall(method string, segments []string) bool
}

// findMatch returns the index of the first of patterns that matches call, or -1.
func findMatch[Pattern callMatcher](patterns []Pattern, call Call) int {
	if !slices.ContainsFunc(patterns, func(pattern Pattern) bool { return pattern.matchesMethod(call.Method) }) {
		return -1
	}
	segments := splitPath(call.Path)
	return slices.IndexFunc(patterns, func(pattern Pattern) bool { return pattern.matchesCall(call.Method, segments) })
}

func (p operationPattern) matchesMethod(method string) bool {
	return p.method == "" || p.method == method
}

func (p operationPattern) matchesCall(method string, segments []string) bool {
	return p.matchesCallFunc(method, segments, func(actual, expected string) bool { return actual == expected })
}

// matchesCall ignores the case of literal segments, as the routers of ASP.NET and Express do.
func (r affinityRule) matchesCall(method string, segments []string) bool {
	return r.matchesCallFunc(method, segments, strings.EqualFold)
}

func (p operationPattern) matchesCallFunc(method string, segments []string, isEqual func(actual, expected string) bool) bool {
	if !p.matchesMethod(method) {
		return false
	}
	return p.template == nil || slices.EqualFunc(p.template, segments, func(expected, actual string) bool {
		return isEqual(actual, expected) || actual != "" && strings.HasPrefix(expected, "{") && strings.HasSuffix(expected, "}")
	})
}

// splitPath returns the decoded segments of a path. An encoded slash stays within its segment.
func splitPath(path string) []string {
	segments := strings.Split(strings.Trim(path, "/"), "/")
	for index, segment := range segments {
		if decoded, err := url.PathUnescape(segment); err == nil {
			segments[index] = decoded
		}
	}
	return segments
}
