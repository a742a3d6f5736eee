package resp

import (
	"bufio"
	"bytes"
)

// Value is one whole encoded value, as ReadValue returns it.
type Value []byte

// ReadValue reads the next value.
func ReadValue(reader *bufio.Reader) (value Value, err error) {
	var scanner Scanner
	for marker := byte(0); marker == 0; {
		line, err := reader.ReadBytes('\n')
		if err != nil {
			return nil, err
		}
		value = append(value, line...)
		_, marker, err = scanner.ScanValue(line)
		if err != nil {
			return nil, err
		}
	}
	return value, nil
}

// ListElements returns the elements of an aggregate, and nil for any other value.
func (v Value) ListElements() (elements []Value) {
	if !bytes.ContainsAny(v[:1], "*~>%") {
		return nil
	}
	_, rest, _ := bytes.Cut(v, []byte(Terminator))
	for len(rest) > 0 {
		var scanner Scanner
		size, _, err := scanner.ScanValue(rest)
		if err != nil {
			return nil
		}
		elements, rest = append(elements, rest[:size:size]), rest[size:]
	}
	return elements
}

// ListTexts returns the GetText of each element of an aggregate.
func (v Value) ListTexts() (texts []string) {
	for _, element := range v.ListElements() {
		texts = append(texts, element.GetText())
	}
	return texts
}

// GetText returns the content of a string, an error or a number.
func (v Value) GetText() string {
	line, rest, _ := bytes.Cut(v[1:], []byte(Terminator))
	if bytes.ContainsAny(v[:1], "$=!") {
		return string(bytes.TrimSuffix(rest, []byte(Terminator)))
	}
	return string(line)
}
