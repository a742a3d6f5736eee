package inventory

import (
	"errors"
	"fmt"
	"reflect"
	"regexp"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

// The messages of a yaml.TypeError end with the name of a Go type.
var (
	unknownKeyPattern = regexp.MustCompile(`(?s)^(line \d+): field (.*) not found in type (\S+)$`)
	wrongTypePattern  = regexp.MustCompile(`(?s)^(line \d+): cannot unmarshal (\S+) ?(.*) into (\S+)$`)
)

// explainTypeError restates typeError with the keys and YAML forms that root accepts, one problem a line.
func explainTypeError(path string, typeError *yaml.TypeError, root reflect.Type) error {
	types, isListed := map[string]reflect.Type{}, map[string]bool{}
	collectTypes(root, types)
	var problems []error
	for _, message := range typeError.Errors {
		if match := unknownKeyPattern.FindStringSubmatch(message); match != nil && types[match[3]] != nil {
			message = fmt.Sprintf("%s: unknown key %q", match[1], match[2])
			if !isListed[match[3]] {
				message, isListed[match[3]] = message+", expected one of "+strings.Join(listKeys(types[match[3]]), ", "), true
			}
		} else if match := wrongTypePattern.FindStringSubmatch(message); match != nil && types[match[4]] != nil {
			found := map[string]string{"!!seq": "a list", "!!map": "a mapping"}[match[2]] + match[3]
			message = fmt.Sprintf("%s: found %s, expected %s", match[1], found, describeType(types[match[4]]))
		}
		problems = append(problems, fmt.Errorf("%s: %s", path, message))
	}
	return errors.Join(problems...)
}

// collectTypes adds current and the types that it contains to types, by name.
func collectTypes(current reflect.Type, types map[string]reflect.Type) {
	if types[current.String()] != nil {
		return
	}
	types[current.String()] = current
	switch current.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Map:
		collectTypes(current.Elem(), types)
	case reflect.Struct:
		for field := range current.Fields() {
			collectTypes(field.Type, types)
		}
	default:
	}
}

func listKeys(structType reflect.Type) (keys []string) {
	for _, field := range reflect.VisibleFields(structType) {
		if key, _, _ := strings.Cut(field.Tag.Get("yaml"), ","); key != "" && key != "-" {
			keys = append(keys, key)
		}
	}
	return keys
}

func describeType(expected reflect.Type) string {
	switch zero := reflect.Zero(expected); {
	case expected == reflect.TypeFor[time.Duration]():
		return "a duration such as 30s"
	case expected.Kind() == reflect.Struct:
		return "a mapping with the keys " + strings.Join(listKeys(expected), ", ")
	case expected.Kind() == reflect.Map:
		return "a mapping"
	case expected.Kind() == reflect.Slice:
		return "a list"
	case expected.Kind() == reflect.Bool:
		return "true or false"
	case zero.CanInt():
		return "an integer"
	case zero.CanUint():
		return fmt.Sprintf("an unsigned %d-bit integer", expected.Bits())
	case zero.CanFloat():
		return "a number"
	default:
		return "a " + expected.Kind().String()
	}
}
