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
	if err := checkQuantities(path, content, reflect.TypeOf(destination)); err != nil {
		return err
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
	v, err := readFile(path, previousPlacement{applied: &Inventory{}})
	if err != nil {
		return nil, err
	}
	v.inv.resolvePaths()
	return v.inv, nil
}

// LoadDeployment reads the inventory at path. It rejects a deployment that cannot work, and names
// the field of each problem.
func LoadDeployment(path string) (*Inventory, error) {
	inv, err := readDeployment(path, previousPlacement{applied: &Inventory{}})
	if err != nil {
		return nil, err
	}
	inv.resolvePaths()
	return inv, nil
}

// LoadLive is LoadDeployment for a node. Equal files have equal digests, in whatever directory they are.
func LoadLive(path string) (*Live, error) {
	inv, err := readDeployment(path, previousPlacement{applied: &Inventory{}})
	if err != nil {
		return nil, err
	}
	live := NewLive(inv)
	inv.resolvePaths()
	return live, nil
}

// LoadUpdate returns the update that turns base into the deployment at path.
func LoadUpdate(path string, base *Document, isUnadopted AdoptionTest) (*Update, error) {
	applied, err := base.Decode()
	if err != nil {
		return nil, err
	}
	inv, err := readDeployment(path, previousPlacement{applied, isUnadopted})
	if err != nil {
		return nil, err
	}
	inv.inheritMembership(applied)
	return inv.Encode().BuildUpdate(base), nil
}

// readFile expands the patterns of the file at path, and places its replicas.
func readFile(path string, previous previousPlacement) (*validator, error) {
	inv := &Inventory{FormatVersion: FormatVersion, Path: path}
	if err := DecodeYAMLFile(path, inv); err != nil {
		return nil, err
	}
	if inv.FormatVersion != FormatVersion {
		return nil, fmt.Errorf("%s: format_version is %d, but this build reads version %d", path, inv.FormatVersion, FormatVersion)
	}
	v := newValidator(inv, path)
	v.checkStages() // The planner reads them too.
	v.expandPatterns()
	if len(v.problems) == 0 {
		v.placeReplicas(previous)
	}
	return v, v.joinProblems()
}

func readDeployment(path string, previous previousPlacement) (*Inventory, error) {
	v, err := readFile(path, previous)
	if err != nil {
		return nil, err
	}
	v.checkDeployment()
	return v.inv, v.joinProblems()
}

func (inv *Inventory) resolvePaths() {
	inv.resolveTLSPaths(filepath.Dir(inv.Path))
	if directory := inv.Security.CredentialsDirectory; !filepath.IsAbs(directory) {
		inv.Security.CredentialsDirectory = filepath.Join(filepath.Dir(inv.Path), cmp.Or(directory, defaultCredentialsDirectory))
	}
}
