package inventory

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"

	"go.yaml.in/yaml/v3"

	"siteshift.example/siteshift/internal/link"
)

// DecodeYAMLFile decodes the file at path into destination. An unknown key is an error that names
// the file, the line and the key.
func DecodeYAMLFile(path string, destination any) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	decoder.KnownFields(true)
	if err := decoder.Decode(destination); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// Load reads the inventory at path. It accepts an inventory that describes no nodes, which is
// enough for planning.
func Load(path string) (*Inventory, error) {
	inv := &Inventory{FormatVersion: FormatVersion}
	if err := DecodeYAMLFile(path, inv); err != nil {
		return nil, err
	}
	if inv.FormatVersion != FormatVersion {
		return nil, fmt.Errorf("%s: format_version is %d, but this build reads version %d", path, inv.FormatVersion, FormatVersion)
	}
	if inv.SecretFile != "" && !filepath.IsAbs(inv.SecretFile) {
		inv.SecretFile = filepath.Join(filepath.Dir(path), inv.SecretFile)
	}
	return inv, nil
}

// LoadDeployment reads the inventory at path and the cluster secret that it names.
func LoadDeployment(path string) (*Inventory, link.Secret, error) {
	inv, err := Load(path)
	if err != nil {
		return nil, "", err
	}
	secret, err := link.ReadSecret(inv.SecretFile)
	return inv, secret, err
}
