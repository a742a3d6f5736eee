package session

import (
	"bytes"
	"debug/elf"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/agent/postgres/session/storedcode"
	"siteshift.example/siteshift/internal/protocol/gatewire"
)

// captureModules classifies the libraries in the memory of the session's server process, which no
// query lists before PostgreSQL 18. One that implements functions
// may hold anything: dblink's connections, or an interpreter's variables. One without functions came
// from LOAD, and only settings configure it.
func (s *Session) captureModules(code *storedcode.Code) error {
	loaded, preloaded, err := s.listServerLibraries()
	if err != nil {
		return &gatewire.ImmovableError{Reason: "libraries that could not be listed: " + err.Error()}
	}
	s.state.Modules = nil
	for _, path := range loaded {
		name := storedcode.GetModuleName(path)
		isEncodingConversion := strings.Contains(name, "_and_")
		switch {
		case isEncodingConversion || s.driver.Catalogs.IsStatelessModule(name):
		case code.HasFunctionsIn(name):
			return &gatewire.ImmovableError{Reason: fmt.Sprintf("loaded module %q, which is not in stateless_modules", name)}
		case !slices.Contains(preloaded, path):
			if err := s.captureLibrary(path); err != nil {
				return err
			}
		}
	}
	return nil
}

// captureLibrary tells a module from the libraries that it depends on. A package update can have deleted either, and no server
// can then load the module.
func (s *Session) captureLibrary(path string) error {
	if isModule, err := isServerModule(path); err == nil {
		if isModule {
			s.state.Modules = append(s.state.Modules, path)
		}
		return nil
	}
	isModule, err := pgdata.HasSymbol(s.process.getPID(), path, moduleSymbol)
	if err != nil {
		isModule = strings.HasSuffix(path, ".so") // The name of a dependency usually ends with its version.
	}
	if isModule {
		return &gatewire.ImmovableError{Reason: fmt.Sprintf("loaded module %q, whose file is missing or unreadable", path)}
	}
	return nil
}

// loadMissingModules adds a LOAD for each captured module that the login has not loaded.
func (s *Session) loadMissingModules(requests *batch) error {
	if slices.Equal(s.state.Modules, s.process.modules) {
		return nil
	}
	loaded, _, err := s.listServerLibraries()
	for _, path := range s.state.Modules {
		if slices.ContainsFunc(loaded, func(library string) bool { return storedcode.GetModuleName(library) == storedcode.GetModuleName(path) }) {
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
	pid := s.process.getPID()
	parentPID, librarySize, err := readProcessStatus(pid)
	if err == nil {
		preloaded, err = s.driver.listPreloadedLibraries(parentPID)
	}
	if err != nil {
		return nil, nil, err
	}
	// A server unloads no library, so an unchanged size of their code shows that it has loaded none. Code from JIT counts too, and can be freed.
	known := &s.process.libraries
	if librarySize == "" || librarySize != known.size || slices.ContainsFunc(known.paths, func(path string) bool { return strings.Contains(path, "llvmjit") }) {
		if loaded, err = listLibraries(pid); err != nil {
			return nil, nil, err
		}
		*known = processLibraries{librarySize, loaded}
	}
	return known.paths, preloaded, nil
}

// processLibraries is a result of listLibraries, and the librarySize of readProcessStatus before it.
type processLibraries struct {
	size  string
	paths []string
}

// readProcessStatus takes a tenth of the time of listLibraries. librarySize is empty if the kernel does not report it.
func readProcessStatus(pid int) (parentPID int, librarySize string, err error) {
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if err != nil {
		return 0, "", err
	}
	findField := func(name string) string {
		_, rest, _ := bytes.Cut(content, []byte("\n"+name+":"))
		value, _, _ := bytes.Cut(rest, []byte("\n"))
		return string(bytes.TrimSpace(value))
	}
	parentPID, err = strconv.Atoi(findField("PPid"))
	return parentPID, findField("VmLib"), err
}

type postmasterLibraries struct {
	pid   int
	paths []string
}

// listPreloadedLibraries caches the libraries of the latest postmaster, which loads none after its start.
func (d *Driver) listPreloadedLibraries(postmasterPID int) ([]string, error) {
	if cached := d.preloaded.Load(); cached != nil && cached.pid == postmasterPID {
		return cached.paths, nil
	}
	paths, err := listLibraries(postmasterPID)
	if err == nil {
		d.preloaded.Store(&postmasterLibraries{postmasterPID, paths})
	}
	return paths, err
}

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

// moduleSymbol is exported by every PostgreSQL module.
const moduleSymbol = "Pg_magic_func"

// isModuleByPath memoizes isServerModule.
var isModuleByPath sync.Map

// isServerModule fails if path is not a readable library.
func isServerModule(path string) (bool, error) {
	if isModule, isKnown := isModuleByPath.Load(path); isKnown {
		if !isModule.(bool) {
			return false, nil
		}
		_, err := os.Stat(path)
		return true, err
	}
	file, err := elf.Open(path)
	if err != nil {
		return false, err
	}
	defer file.Close()
	symbols, _ := file.DynamicSymbols()
	isModule := slices.ContainsFunc(symbols, func(symbol elf.Symbol) bool { return symbol.Name == moduleSymbol })
	isModuleByPath.Store(path, isModule)
	return isModule, nil
}
