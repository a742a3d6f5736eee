package inventory

import (
	"regexp"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
)

var indexPattern = regexp.MustCompile(`^\[(\d+)\]\.?`)

// findLine returns the line of field, a path such as resources[0].name, in the YAML under node. For a
// field that is missing it returns the line of the nearest parent.
func findLine(node *yaml.Node, field string) int {
	switch node.Kind {
	case yaml.DocumentNode:
		return findLine(node.Content[0], field)
	case yaml.SequenceNode:
		if match := indexPattern.FindStringSubmatch(field); match != nil {
			if index, err := strconv.Atoi(match[1]); err == nil && index < len(node.Content) {
				return findLine(node.Content[index], field[len(match[0]):])
			}
		}
	case yaml.MappingNode:
		for index := 0; index+1 < len(node.Content); index += 2 {
			key := node.Content[index]
			switch rest, found := strings.CutPrefix(field, key.Value); {
			case !found:
			case rest == "":
				return key.Line
			case rest[0] == '.' || rest[0] == '[':
				return findLine(node.Content[index+1], strings.TrimPrefix(rest, "."))
			}
		}
	}
	return node.Line
}
