package inventory

import (
	"errors"
	"fmt"
	"math"
	"reflect"
	"regexp"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"siteshift.example/siteshift/internal/domain"
)

var leadingZeroPattern = regexp.MustCompile(`^[-+]?0[\d_]+$`)

// quantityChecker finds the numbers, sizes, rates and durations that the YAML decoder would misread, or
// would reject without a line and a key.
type quantityChecker struct {
	path     string
	problems []error
	// isVisited keeps the time linear in a file with aliases.
	isVisited map[typedNode]bool
}

type typedNode struct {
	node     *yaml.Node
	expected reflect.Type
}

// checkQuantities leaves syntax errors and mismatched types to the decoder.
func checkQuantities(path string, content []byte, root reflect.Type) error {
	checker := quantityChecker{path: path, isVisited: map[typedNode]bool{}}
	var document yaml.Node
	if yaml.Unmarshal(content, &document) == nil && len(document.Content) > 0 {
		checker.visitNode(document.Content[0], root, "")
	}
	return errors.Join(checker.problems...)
}

func (c *quantityChecker) visitNode(node *yaml.Node, expected reflect.Type, field string) {
	if expected == nil || c.isVisited[typedNode{node, expected}] {
		return
	}
	if node.Anchor != "" {
		c.isVisited[typedNode{node, expected}] = true
	}
	switch {
	case expected.Kind() == reflect.Pointer:
		c.visitNode(node, expected.Elem(), field)
	case node.Kind == yaml.AliasNode:
		c.visitNode(node.Alias, expected, field)
	case node.Kind == yaml.ScalarNode:
		if err := checkQuantity(node, expected); err != nil {
			c.addProblem(node, field, err)
		}
	case node.Kind == yaml.SequenceNode:
		// Under any other type, a list holds the mappings of a merge key.
		if expected.Kind() == reflect.Slice {
			expected = expected.Elem()
		}
		for index, item := range node.Content {
			c.visitNode(item, expected, fmt.Sprintf("%s[%d]", field, index))
		}
	case node.Kind == yaml.MappingNode:
		for index := 0; index+1 < len(node.Content); index += 2 {
			key, value := node.Content[index].Value, node.Content[index+1]
			valueType := findValueType(expected, key)
			// A TLS key without a value would mean cleartext.
			needsValue := expected.Kind() == reflect.Map && isNumeric(valueType) ||
				expected.Kind() == reflect.Struct && (key == "tls" || key == "ingress_tls" || key == "egress_tls")
			if needsValue && value.ShortTag() == "!!null" {
				c.addProblem(value, field+"."+key, errors.New("has no value"))
			}
			c.visitNode(value, valueType, field+"."+key)
		}
	}
}

func (c *quantityChecker) addProblem(node *yaml.Node, field string, err error) {
	c.problems = append(c.problems, fmt.Errorf("%s: line %d: %s: %w", c.path, node.Line, strings.TrimPrefix(field, "."), err))
}

// findValueType returns the type of the value under key in a mapping of type parent, or nil.
func findValueType(parent reflect.Type, key string) reflect.Type {
	switch {
	case key == "<<":
		return parent
	case parent.Kind() == reflect.Map:
		return parent.Elem()
	case parent.Kind() == reflect.Struct:
		for _, field := range reflect.VisibleFields(parent) {
			if name, _, _ := strings.Cut(field.Tag.Get("yaml"), ","); name == key {
				return field.Type
			}
		}
	}
	return nil
}

func isNumeric(expected reflect.Type) bool {
	zero := reflect.Zero(expected)
	return zero.CanInt() || zero.CanUint() || zero.CanFloat()
}

func checkQuantity(node *yaml.Node, expected reflect.Type) error {
	if !isNumeric(expected) {
		return nil
	}
	if err := domain.CheckSeparators(node.Value); err != nil {
		return err
	}
	switch expected {
	case reflect.TypeFor[ByteCount](), reflect.TypeFor[domain.Bandwidth](), reflect.TypeFor[Date](), reflect.TypeFor[Weekday]():
		return node.Decode(reflect.New(expected).Interface())
	case reflect.TypeFor[time.Duration]():
		return nil
	}
	var number float64
	switch isNumber := node.Decode(&number) == nil; {
	case !isNumber:
	case leadingZeroPattern.MatchString(node.Value):
		return fmt.Errorf("is %s, expected no leading zero, which YAML reads as octal", node.Value)
	case math.IsNaN(number) || math.IsInf(number, 0):
		return fmt.Errorf("is %s, expected a finite number", node.Value)
	case !reflect.Zero(expected).CanFloat() && number != math.Trunc(number):
		return fmt.Errorf("is %s, expected an integer", node.Value)
	}
	return nil
}
