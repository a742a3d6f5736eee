package inventory

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"

	"go.yaml.in/yaml/v3"
)

const maxYAMLFileSize = 16 << 20

// DecodeYAMLFile decodes the file at path into destination. An unknown key is an error that names
// the file, the line and the key.
func DecodeYAMLFile(path string, destination any) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maxYAMLFileSize+1))
	if err != nil {
		return err
	}
	if len(content) > maxYAMLFileSize {
		return fmt.Errorf("%s: the file exceeds the limit of %d bytes", path, maxYAMLFileSize)
	}
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	decoder.KnownFields(true)
	if err := decoder.Decode(destination); errors.Is(err, io.EOF) {
		return fmt.Errorf("%s: the file has no YAML document", path)
	} else if typeError, isTypeError := errors.AsType[*yaml.TypeError](err); isTypeError {
		return explainTypeError(path, typeError, reflect.TypeOf(destination))
	} else if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	var extra any
	if err := decoder.Decode(&extra); extra != nil || err != nil && !errors.Is(err, io.EOF) {
		return fmt.Errorf("%s: the file has more than one YAML document", path)
	}
	return nil
}

// Load reads the inventory at path. It accepts an inventory that describes no nodes, which is
// enough for planning.
func Load(path string) (*Inventory, error) {
	inv := &Inventory{FormatVersion: FormatVersion, Path: path}
	if err := DecodeYAMLFile(path, inv); err != nil {
		return nil, err
	}
	if inv.FormatVersion != FormatVersion {
		return nil, fmt.Errorf("%s: format_version is %d, but this build reads version %d", path, inv.FormatVersion, FormatVersion)
	}
	for _, resource := range inv.Resources {
		resource.ClientTLS.resolvePaths(filepath.Dir(path))
	}
	if directory := inv.Security.CredentialsDirectory; !filepath.IsAbs(directory) {
		inv.Security.CredentialsDirectory = filepath.Join(filepath.Dir(path), cmp.Or(directory, defaultCredentialsDirectory))
	}
	return inv, nil
}

// LoadDeployment reads the inventory at path. It rejects a deployment that cannot work, and names
// the field of each problem.
func LoadDeployment(path string) (*Inventory, error) {
	inv, err := Load(path)
	if err != nil {
		return nil, err
	}
	if err := validateDeployment(inv, path); err != nil {
		return nil, err
	}
	return inv, nil
}
