package routing

import (
	"net/url"
	"strings"
)

// affinityRule is a compiled domain.AffinityRule. An empty method or template matches every call.
type affinityRule struct {
	method   string
	template []string
	resource string
}

func newAffinityRule(operation, resource string) affinityRule {
	rule := affinityRule{resource: resource}
	for field := range strings.FieldsSeq(operation) {
		if strings.Contains(field, "/") {
			rule.template = splitPath(field)
		} else {
			rule.method = strings.ToUpper(field)
		}
	}
	return rule
}

// findAffinityResource returns the resource of the first rule that matches call.
func findAffinityResource(rules []affinityRule, call Call) (resource string, found bool) {
	if len(rules) == 0 {
		return "", false
	}
	segments := splitPath(call.Path)
	for _, rule := range rules {
		if (rule.method == "" || rule.method == call.Method) && rule.matchesSegments(segments) {
			return rule.resource, true
		}
	}
	return "", false
}

func (r affinityRule) matchesSegments(segments []string) bool {
	if r.template == nil {
		return true
	}
	if len(segments) != len(r.template) {
		return false
	}
	for index, expected := range r.template {
		isParameter := strings.HasPrefix(expected, "{") && strings.HasSuffix(expected, "}")
		if segments[index] != expected && (!isParameter || segments[index] == "") {
			return false
		}
	}
	return true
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
