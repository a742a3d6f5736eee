package pgwire

import (
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/procfs"

	"siteshift.example/siteshift/internal/protocol/gatewire"
)

// statelessModules keep nothing in a session but settings and caches, and the server loads them
// when they are needed.
var statelessModules = strings.Fields(`plpgsql llvmjit dict_snowball euc2004_sjis2004 libpqwalreceiver pgoutput
	_int adminpack amcheck autoinc bloom btree_gin btree_gist citext cube dict_int dict_xsyn earthdistance file_fdw fuzzystrmatch
	hstore insert_username lo ltree moddatetime pageinspect pg_buffercache pg_freespacemap pg_prewarm pg_stat_statements pg_surgery
	pg_trgm pg_visibility pg_walinspect pgcrypto pgrowlocks pgstattuple pgxml postgres_fdw refint seg tablefunc tcn test_decoding
	tsm_system_rows tsm_system_time unaccent uuid
	pg_cron pg_partman_bgw pg_repack pgaudit postgis postgis_raster postgis_topology timescaledb vector`)

func isStatelessModule(name string, extraStatelessModules []string) bool {
	return slices.Contains(statelessModules, name) || slices.Contains(extraStatelessModules, name)
}

// getModuleName reduces a path such as $libdir/postgis-3.so to postgis.
func getModuleName(path string) string {
	name := filepath.Base(path)
	return name[:strings.IndexAny(name+".", ".-")]
}

// captureModules classifies the libraries in the memory of the session's server process, which no
// query lists before PostgreSQL 18. One that implements functions, as those in functionLibraries do,
// may hold anything: dblink's connections, or an interpreter's variables. One without functions came
// from LOAD, and only settings configure it.
func (s *Session) captureModules(functionLibraries []string) error {
	loaded, preloaded, err := s.listServerLibraries()
	if err != nil {
		return &gatewire.ImmovableError{Reason: "libraries that could not be listed: " + err.Error()}
	}
	s.state.Modules = nil
	for _, path := range loaded {
		name := getModuleName(path)
		isEncodingConversion := strings.Contains(name, "_and_")
		switch {
		case isEncodingConversion || isStatelessModule(name, s.catalog.set.StatelessModules):
		case slices.ContainsFunc(functionLibraries, func(library string) bool { return getModuleName(library) == name }):
			return &gatewire.ImmovableError{Reason: fmt.Sprintf("loaded module %q, which is not in stateless_modules", name)}
		case !slices.Contains(preloaded, path) && isServerModule(path):
			s.state.Modules = append(s.state.Modules, path)
		}
	}
	return nil
}

// loadMissingModules adds a LOAD for each captured module that the login has not loaded.
func (s *Session) loadMissingModules(requests *batch) error {
	if len(s.state.Modules) == 0 {
		return nil
	}
	loaded, _, err := s.listServerLibraries()
	for _, path := range s.state.Modules {
		if slices.ContainsFunc(loaded, func(library string) bool { return getModuleName(library) == getModuleName(path) }) {
			continue
		}
		// The installation directory may differ between hosts.
		name := filepath.Base(path)
		if filepath.Base(filepath.Dir(path)) == "plugins" {
			name = "$libdir/plugins/" + name
		}
		requests.addQuery("LOAD E'" + strings.NewReplacer(`\`, `\\`, `'`, `''`).Replace(name) + "'")
	}
	return err
}

// listServerLibraries returns the libraries of the session's server process and of the postmaster.
func (s *Session) listServerLibraries() (loaded, preloaded []string, err error) {
	if len(s.serverKey) < 4 {
		return nil, nil, errors.New("the server has not sent its process ID")
	}
	process, err := procfs.NewProc(int(binary.BigEndian.Uint32(s.serverKey)))
	if err != nil {
		return nil, nil, err
	}
	stat, err := process.Stat()
	if err != nil {
		return nil, nil, err
	}
	cached, isCached := librariesByPostmaster.Load(stat.PPID)
	if !isCached {
		if cached, err = listLibraries(stat.PPID); err != nil {
			return nil, nil, err
		}
		librariesByPostmaster.Store(stat.PPID, cached)
	}
	loaded, err = listLibraries(process.PID)
	return loaded, cached.([]string), err
}

// librariesByPostmaster maps a process ID to its libraries. A postmaster loads none after its start.
var librariesByPostmaster sync.Map

// listLibraries returns the executable files that a process has mapped. It runs inside the write stall,
// where procfs.ProcMaps would parse every field of every mapping.
func listLibraries(pid int) (paths []string, err error) {
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))
	for line := range strings.Lines(string(content)) {
		if fields, path, isFile := strings.Cut(line, " /"); isFile && strings.Contains(fields, "xp ") {
			paths = append(paths, "/"+strings.TrimSuffix(strings.TrimSuffix(path, "\n"), " (deleted)"))
		}
	}
	return slices.Compact(paths), err
}

// isModuleByPath memoizes isServerModule.
var isModuleByPath sync.Map

// isServerModule tells a PostgreSQL module from the libraries that it depends on.
func isServerModule(path string) bool {
	check, _ := isModuleByPath.LoadOrStore(path, sync.OnceValue(func() bool {
		file, err := elf.Open(path)
		if err != nil {
			return true
		}
		defer file.Close()
		symbols, _ := file.DynamicSymbols()
		return slices.ContainsFunc(symbols, func(symbol elf.Symbol) bool { return symbol.Name == "Pg_magic_func" })
	}))
	return check.(func() bool)()
}
