package lab

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/google/renameio/v2"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab/linkemulator"
	"siteshift.example/siteshift/internal/lab/toolchain"
)

// The lab's sites. North owns everything at the start.
const (
	North domain.Site = "north"
	Ridge domain.Site = "ridge"
)

var sites = [2]domain.Site{North, Ridge}

// Size selects what a lab runs besides its control nodes, agents and proxies.
type Size string

// The sizes.
const (
	// SizeSmall runs the whole sample estate, with its plan applied.
	SizeSmall Size = "small"
	// SizeMinimal runs orders-db, payments-db and catalog-cache, empty, with no services and no plan.
	SizeMinimal Size = "minimal"
)

// Role is the kind of a process.
type Role string

// The roles. The link emulator belongs to neither site.
const (
	RoleControl  Role = "control"
	RoleAgent    Role = "agent"
	RoleProxy    Role = "proxy"
	RolePostgres Role = "postgres"
	RoleRedis    Role = "redis"
	RoleMySQL    Role = "mysql"
	RoleService  Role = "service"
	RoleLink     Role = "link"
)

var serverRoles = []Role{RolePostgres, RoleRedis, RoleMySQL}

// The link's settings at the start.
const (
	DefaultRTT       = 9 * time.Millisecond
	DefaultBandwidth = domain.Gbit
)

// The entries of a lab's directory.
const (
	stateFile        = "lab.json"
	credentialsEntry = "credentials"
	inventoryFile    = "inventory.yaml"
	clientFile       = "client.yaml"
	planFile         = "plan.json"
	disksEntry       = "disks"
	logsEntry        = "logs"
	pidsEntry        = "pids"
	savedDiskEntry   = "saved-disks"
)

var directoryEntries = []string{credentialsEntry, inventoryFile, clientFile, planFile, disksEntry, logsEntry, pidsEntry, savedDiskEntry}

const stateFormatVersion = 1

// ErrNotFound reports a directory that holds no lab.
var ErrNotFound = errors.New("no lab was started in this directory")

// Lab is a handle on one lab. It is safe for concurrent use, and needs no closing.
type Lab struct {
	directory string
	state     state
}

// state is the content of lab.json.
type state struct {
	FormatVersion int `json:"format_version"`
	// ID is a random value that marks the lab's processes.
	ID string `json:"id"`
	// IsReady is set between the end of Up and the start of Down.
	IsReady          bool                    `json:"is_ready"`
	Size             Size                    `json:"size"`
	ExtraDatabases   []string                `json:"extra_databases,omitempty"`
	Executable       string                  `json:"executable"`
	Environment      []string                `json:"environment,omitempty"`
	Account          toolchain.Account       `json:"account"`
	Loopback         toolchain.LoopbackRange `json:"loopback"`
	Password         string                  `json:"password"`
	HasCachePassword bool                    `json:"has_cache_password,omitempty"`
	MySQLName        string                  `json:"mysql_name,omitempty"`
	Link             linkemulator.Config     `json:"link"`
	Processes        []processSpec           `json:"processes"`
}

// processSpec describes one process. Agents start the servers, and the lab starts the rest.
type processSpec struct {
	Name     string      `json:"name"`
	Role     Role        `json:"role"`
	Site     domain.Site `json:"site,omitempty"`
	Resource string      `json:"resource,omitempty"`
	Agent    string      `json:"agent,omitempty"`
	// Address accepts connections once the process has started.
	Address       string   `json:"address"`
	DataDirectory string   `json:"data_directory,omitempty"`
	Arguments     []string `json:"arguments,omitempty"`
	Environment   []string `json:"environment,omitempty"`
	// IngressURL and URLs, which is keyed by resource name, are set for a proxy.
	IngressURL string            `json:"ingress_url,omitempty"`
	URLs       map[string]string `json:"urls,omitempty"`
}

// isServer reports whether the process is that of a replica.
func (p processSpec) isServer() bool { return slices.Contains(serverRoles, p.Role) }

// Open returns the lab that Up started in directory, whether or not it still runs.
func Open(directory string) (*Lab, error) {
	resolved, err := resolvePath(directory)
	var content []byte
	if err == nil {
		content, err = os.ReadFile(filepath.Join(resolved, stateFile))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s: %w", directory, ErrNotFound)
	}
	if err != nil {
		return nil, err
	}
	l := &Lab{directory: resolved}
	if err := json.Unmarshal(content, &l.state); err != nil {
		return nil, fmt.Errorf("%s: %w", l.getPath(stateFile), err)
	}
	if l.state.FormatVersion != stateFormatVersion {
		return nil, fmt.Errorf("%s: format_version is %d, but this build reads version %d", l.getPath(stateFile), l.state.FormatVersion, stateFormatVersion)
	}
	return l, nil
}

// GetDirectory returns the absolute path of the lab's directory.
func (l *Lab) GetDirectory() string { return l.directory }

// GetAccount returns the account that the lab's processes run under.
func (l *Lab) GetAccount() toolchain.Account { return l.state.Account }

// GetClientConfigPath returns the value for SITESHIFT_CONFIG.
func (l *Lab) GetClientConfigPath() string { return l.getPath(clientFile) }

// GetInventoryPath returns the path of the inventory that the nodes read.
func (l *Lab) GetInventoryPath() string { return l.getPath(inventoryFile) }

// GetPlanPath returns the path of the plan that Up applied.
func (l *Lab) GetPlanPath() string { return l.getPath(planFile) }

func (l *Lab) getLogPath(name string) string { return l.getPath(logsEntry, name+".log") }

func (l *Lab) getPath(elements ...string) string {
	return filepath.Join(l.directory, filepath.Join(elements...))
}

// saveState lets the lab's account read the file, because the link emulator is configured by it.
func (l *Lab) saveState() error {
	content, err := json.MarshalIndent(l.state, "", "  ")
	if err != nil {
		return err
	}
	if err := renameio.WriteFile(l.getPath(stateFile), content, 0o600, renameio.WithTempDir(l.directory)); err != nil {
		return err
	}
	return l.state.Account.GrantReadAccess(l.getPath(stateFile))
}

func (l *Lab) findSpec(name string) (processSpec, error) {
	for _, spec := range l.state.Processes {
		if spec.Name == name {
			return spec, nil
		}
	}
	return processSpec{}, fmt.Errorf("the lab has no process %q; `siteshift lab status` lists them", name)
}

func (l *Lab) listSpecs(roles ...Role) []processSpec {
	var specs []processSpec
	for _, role := range roles {
		for _, spec := range l.state.Processes {
			if spec.Role == role {
				specs = append(specs, spec)
			}
		}
	}
	return specs
}

// resolvePath returns the path in the form in which /proc reports it.
func resolvePath(path string) (string, error) {
	absolute, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(absolute)
}
