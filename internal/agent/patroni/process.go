package patroni

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"go.yaml.in/yaml/v3"

	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/platform/files"
)

const (
	// StateFileName is the copy of the cluster's configuration that Patroni keeps in the data directory.
	StateFileName = "patroni.dynamic.json"
	// ScanInterval is well below the time that Patroni needs from its start to its bind, at whose failure it exits.
	ScanInterval = 50 * time.Millisecond
	// execWindow is the age up to which a process is expected to execute another program.
	execWindow = 5 * time.Second
	// clockTick is the unit of a start time in /proc.
	clockTick = 10 * time.Millisecond
)

// commandPattern matches Patroni's command line, with or without an interpreter.
var commandPattern = regexp.MustCompile(`^(\S*python[\d.]* (-\S+ )*)?(\S*/)?patroni(\.py)?( |$)`)

// memberProcess is a running Patroni. The exported fields are from its configuration.
type memberProcess struct {
	pid                    int
	arguments, environment []string

	Name    string `yaml:"name"`
	RestAPI struct {
		Listen          string `yaml:"listen"`
		CertificateFile string `yaml:"certfile"`
	} `yaml:"restapi"`
	PostgreSQL struct {
		DataDirectory string `yaml:"data_dir"`
	} `yaml:"postgresql"`
	Tags map[string]string `yaml:"tags"`
}

// ProcessTable finds the Patroni processes of a host. It is safe for concurrent use.
type ProcessTable struct {
	mutex     sync.Mutex
	scannedAt time.Time
	// members and isOtherProgram are keyed by PID.
	members        map[int]*memberProcess
	isOtherProgram map[int]bool
}

// IsReleased reports whether no Patroni runs for dataDirectory, and the last one has left a paused cluster or no state.
// After any other exit, the remaining members may promote a standby.
func (t *ProcessTable) IsReleased(dataDirectory string) bool {
	isPresent, isPaused := readStateFile(dataDirectory)
	return (isPaused || !isPresent) && t.findMember(dataDirectory) == nil
}

func readStateFile(dataDirectory string) (isPresent, isPaused bool) {
	var dynamicConfig struct {
		IsPaused bool `json:"pause"`
	}
	content, err := os.ReadFile(filepath.Join(dataDirectory, StateFileName))
	_ = json.Unmarshal(content, &dynamicConfig) // An unreadable file shows no pause.
	return !errors.Is(err, fs.ErrNotExist), dynamicConfig.IsPaused
}

// isOwnProcess keeps another user from choosing, by a command line, a program that the agent runs.
func isOwnProcess(process procfs.Proc) bool {
	status, err := process.NewStatus()
	return err == nil && status.UIDs[0] == uint64(os.Getuid())
}

func (t *ProcessTable) findMember(dataDirectory string) *memberProcess {
	calledAt := time.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if calledAt.Sub(t.scannedAt) > ScanInterval/2 {
		t.scanLocked()
	}
	expected, _ := os.Stat(dataDirectory)
	for pid, member := range t.members {
		if actual, err := os.Stat(resolveProcessPath(pid, member.PostgreSQL.DataDirectory)); err == nil && os.SameFile(expected, actual) {
			return member
		}
	}
	return nil
}

func (t *ProcessTable) scanLocked() {
	// A scan that lacks descriptors keeps the last result, and the next call repeats it.
	startedAt := time.Now()
	processes, err := procfs.AllProcs()
	if files.IsExhaustion(err) {
		return
	}
	members, isOtherProgram := map[int]*memberProcess{}, make(map[int]bool, len(processes))
	for _, process := range processes {
		if t.isOtherProgram[process.PID] {
			isOtherProgram[process.PID] = true
		} else if arguments, err := process.CmdLine(); files.IsExhaustion(err) {
			return
		} else if commandPattern.MatchString(strings.Join(arguments, " ")) && isOwnProcess(process) {
			if members[process.PID] = t.members[process.PID]; members[process.PID] == nil {
				members[process.PID] = readMemberProcess(process, arguments)
			}
		} else if stat, err := process.Stat(); err == nil {
			isOtherProgram[process.PID] = clock.ReadBootTime()-time.Duration(stat.Starttime)*clockTick > execWindow
		}
	}
	t.members, t.isOtherProgram, t.scannedAt = members, isOtherProgram, startedAt
}

// resolveProcessPath returns a path to the file that process pid calls path.
func resolveProcessPath(pid int, path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return fmt.Sprintf("/proc/%d/cwd/%s", pid, path)
}

// readMemberProcess reads the last of arguments, which is a file or a directory, and the environment. What is unreadable stays empty.
func readMemberProcess(process procfs.Proc, arguments []string) *memberProcess {
	environment, _ := process.Environ()
	variables := map[string]string{}
	for _, entry := range environment {
		name, value, _ := strings.Cut(entry, "=")
		variables[name] = value
	}
	config := memberProcess{pid: process.PID, arguments: arguments, environment: environment}
	_ = yaml.Unmarshal([]byte(variables["PATRONI_CONFIGURATION"]), &config)
	configPath := resolveProcessPath(process.PID, arguments[len(arguments)-1])
	fragmentPaths, _ := filepath.Glob(configPath + "/*.y*ml")
	for _, path := range slices.Concat([]string{configPath}, fragmentPaths) {
		content, _ := os.ReadFile(path)
		_ = yaml.Unmarshal(content, &config)
	}
	config.Name = cmp.Or(variables["PATRONI_NAME"], config.Name)
	config.RestAPI.Listen = cmp.Or(variables["PATRONI_RESTAPI_LISTEN"], config.RestAPI.Listen)
	config.RestAPI.CertificateFile = cmp.Or(variables["PATRONI_RESTAPI_CERTFILE"], config.RestAPI.CertificateFile)
	config.PostgreSQL.DataDirectory = cmp.Or(variables["PATRONI_POSTGRESQL_DATA_DIR"], config.PostgreSQL.DataDirectory)
	return &config
}
