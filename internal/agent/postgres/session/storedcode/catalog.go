package storedcode

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"siteshift.example/siteshift/internal/agent/postgres/session/sqlscan"
	"siteshift.example/siteshift/internal/platform/coalesce"
	"siteshift.example/siteshift/internal/protocol/gatewire"
)

const (
	// pollInterval bounds the time for which DDL that bypasses the gate stays unknown, outside a handoff.
	pollInterval = 15 * time.Second
	// idleTimeout is how long a connection stays open after ReadCode. It is below the 5 s for which CREATE
	// DATABASE and DROP DATABASE wait for other connections.
	idleTimeout = 2 * time.Second
	readTimeout = time.Minute
	// waitTimeout is how long a login or a capture waits for a read.
	waitTimeout = 2 * time.Second
	// A table lock must not hold up the read, and compiling definitionsQuery takes longer than running it.
	settingsQuery = `SET lock_timeout = '100ms'; SET jit = off; SET search_path = pg_catalog, pg_temp; SET standard_conforming_strings = on`
)

// CatalogSet holds a Catalog for each database of one server that has sessions. It is safe for
// concurrent use.
type CatalogSet struct {
	// Connect opens an administrative connection.
	Connect func(ctx context.Context, database string) (*pgx.Conn, error)
	// GetStatelessCode, unless nil, returns the current declarations.
	GetStatelessCode func() StatelessCode
	// InstallLog, unless nil, installs LogTrigger on a primary. A login calls it if NeedsLog returns true.
	InstallLog func(context.Context) error
	NeedsLog   func() bool

	isLogRequired atomic.Bool
	installations coalesce.Group[struct{}]

	mutex    sync.Mutex
	catalogs map[string]*Catalog
	// slotMutex is locked for reading while a Catalog uses its connection.
	slotMutex sync.RWMutex
}

// Catalog follows the stored code of one database. It remembers replaced and dropped definitions,
// because a session keeps the state that they have left.
type Catalog struct {
	set      *CatalogSet
	database string
	code     atomic.Pointer[Code]
	reads    coalesce.Group[*Code]
	// readCount is the number of successful reads.
	readCount atomic.Uint32

	// The mutex of set guards these. observed holds the DDL statements since the last read.
	sessionCount int
	observed     []*sqlscan.Summary

	lookupMutex sync.Mutex
	// lookups has a channel for each name that LookUpCalls is looking for, or has not found. It is closed after the read.
	lookups map[sqlscan.Name]chan struct{}

	// readMutex guards the rest.
	readMutex  sync.Mutex
	connection *pgx.Conn
	idleTimer  *time.Timer
	// These are the results of catalogVersionQuery for definitions. version ends with the StatelessCode that was applied to them.
	version, horizon string
	definitions      []*sqlscan.Summary
	// logKeys are those of the records that the last read has found in the definition log.
	logKeys []string
}

// WatchCatalog keeps the Catalog of database current until ctx ends. It waits for the first read.
func (s *CatalogSet) WatchCatalog(ctx context.Context, database string) *Catalog {
	s.mutex.Lock()
	catalog := s.catalogs[database]
	if catalog == nil {
		if s.catalogs == nil {
			s.catalogs = map[string]*Catalog{}
		}
		catalog = &Catalog{set: s, database: database, lookups: map[sqlscan.Name]chan struct{}{}}
		catalog.idleTimer = time.AfterFunc(idleTimeout, catalog.closeConnection)
		s.catalogs[database] = catalog
		time.AfterFunc(pollInterval, catalog.pollCode)
	}
	catalog.sessionCount++
	s.mutex.Unlock()
	context.AfterFunc(ctx, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		catalog.sessionCount--
	})
	if code, err := catalog.ReadCode(true); err != nil {
		slog.Warn("a new session may be closed at the next handoff", "database", database, "error", err)
	} else {
		catalog.startLog(code)
	}
	return catalog
}

// RunDisconnected calls run while no Catalog takes up one of the server's connection slots.
func (s *CatalogSet) RunDisconnected(run func()) {
	s.slotMutex.Lock()
	defer s.slotMutex.Unlock()
	for _, catalog := range s.listCatalogs() {
		catalog.closeConnection()
	}
	run()
}

func (s *CatalogSet) listCatalogs() []*Catalog {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Values(s.catalogs))
}

// PrepareReads makes the next ReadCode of each Catalog quick, if it comes within idleTimeout.
func (s *CatalogSet) PrepareReads() {
	var reads sync.WaitGroup
	for _, catalog := range s.listCatalogs() {
		reads.Go(func() {
			for range 2 { // The first may connect, and only the second plans additionsQuery.
				_, _ = catalog.ReadCode(false)
			}
		})
	}
	reads.Wait()
}

// pollCode repeats itself until the last session has ended.
func (c *Catalog) pollCode() {
	c.set.mutex.Lock()
	isUnused := c.sessionCount == 0
	if isUnused {
		delete(c.set.catalogs, c.database)
	}
	c.set.mutex.Unlock()
	if !isUnused {
		c.sampleCode(context.Background())
		c.resetFullLookups()
		time.AfterFunc(pollInterval, c.pollCode)
	}
}

// sampleCode reads the catalog without keeping a connection. The next read makes up for a failure.
func (c *Catalog) sampleCode(ctx context.Context) {
	_, _ = c.reads.Run(ctx, func() (*Code, error) { return c.refreshCode(false) })
}

// AddDefinitions records DDL statements, whose objects may be gone again by the next read.
func (c *Catalog) AddDefinitions(definitions []*sqlscan.Summary) {
	c.set.mutex.Lock()
	defer c.set.mutex.Unlock()
	c.observed = append(c.observed, definitions...)
}

// CatchesSequenceError reports whether statement can read currval under an exception handler.
func (c *Catalog) CatchesSequenceError(statement *sqlscan.Summary) bool {
	code := c.code.Load()
	return code != nil && code.catchesSequenceError(statement)
}

// ReadsRowIdentifiers reports whether statement names one of rowIdentifiers, or reaches stored code that does or that runs computed SQL.
func (c *Catalog) ReadsRowIdentifiers(statement *sqlscan.Summary) bool {
	code := c.code.Load()
	return code == nil || statement.HiddenState != "" || slices.ContainsFunc(statement.References, func(name sqlscan.Name) bool {
		return slices.ContainsFunc(code.entriesByName[name], func(entry entryPoint) bool {
			return (entry.kind == effectRowIdentifierRead || entry.kind == effectHiddenState) && entry.required&^statement.Met == 0
		})
	})
}

// ReadCode returns the result of a read that starts after the call. If allowsStale is set, an earlier
// result will do.
func (c *Catalog) ReadCode(allowsStale bool) (*Code, error) { return c.StartRead(allowsStale)() }

// StartRead is ReadCode for a caller that has other work to do before it calls awaitCode.
func (c *Catalog) StartRead(allowsStale bool) (awaitCode func() (*Code, error)) {
	if c.code.Load() != nil && allowsStale {
		return func() (*Code, error) { return c.code.Load(), nil }
	}
	awaitResult := c.reads.Start(func() (*Code, error) { return c.refreshCode(!allowsStale) })
	return func() (*Code, error) {
		ctx, cancel := context.WithTimeoutCause(context.Background(), waitTimeout, errSlowRead)
		defer cancel()
		return awaitResult(ctx)
	}
}

var errSlowRead = fmt.Errorf("reading the catalog takes more than %s", waitTimeout)

func (c *Catalog) closeConnection() {
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	c.closeConnectionLocked()
}

// closeConnectionLocked returns once the server has freed the connection's slot.
func (c *Catalog) closeConnectionLocked() {
	if c.connection == nil {
		return
	}
	socket := c.connection.PgConn().Conn()
	_ = socket.SetDeadline(time.Now().Add(waitTimeout))
	gatewire.CloseWrite(socket)
	_, _ = io.Copy(io.Discard, socket)
	_ = c.connection.Close(context.Background())
	c.connection = nil
}

func (c *Catalog) readVersionLocked(ctx context.Context) (version, horizon string, err error) {
	// The server may have restarted since the connection was last used.
	if c.connection != nil && c.connection.QueryRow(ctx, catalogVersionQuery).Scan(&version, &horizon) == nil {
		return version, horizon, nil
	}
	c.closeConnectionLocked()
	c.connection, err = c.set.Connect(ctx, c.database)
	if err != nil {
		return "", "", err
	}
	if _, err := c.connection.Exec(ctx, settingsQuery); err != nil {
		c.closeConnectionLocked()
		return "", "", err
	}
	err = c.connection.QueryRow(ctx, catalogVersionQuery).Scan(&version, &horizon)
	return version, horizon, err
}

// refreshCode closes a connection that it has opened, unless keepsConnection is set.
func (c *Catalog) refreshCode(keepsConnection bool) (*Code, error) {
	c.set.slotMutex.RLock()
	defer c.set.slotMutex.RUnlock()
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	if keepsConnection || c.connection != nil {
		defer c.idleTimer.Reset(idleTimeout)
	} else {
		defer c.closeConnectionLocked()
	}
	ctx, cancel := context.WithTimeout(context.Background(), readTimeout)
	defer cancel()
	if keepsConnection && c.isCompleteLocked(ctx) {
		return c.code.Load(), nil
	}
	if err := c.updateCodeLocked(ctx); err != nil {
		return nil, err
	}
	c.readCount.Add(1)
	return c.code.Load(), nil
}

// isCompleteLocked reports whether no code has been added, and the StatelessCode is unchanged, since the last full read.
func (c *Catalog) isCompleteLocked(ctx context.Context) bool {
	c.set.mutex.Lock()
	hasAdditions := len(c.observed) > 0 || c.connection == nil || c.horizon == ""
	c.set.mutex.Unlock()
	hasAdditions = hasAdditions || !strings.HasSuffix(c.version, fmt.Sprint(c.set.getStatelessCode()))
	return !hasAdditions && c.connection.QueryRow(ctx, additionsQuery, c.horizon).Scan(&hasAdditions) == nil && !hasAdditions
}

func (c *Catalog) updateCodeLocked(ctx context.Context) error {
	version, horizon, err := c.readVersionLocked(ctx)
	if err != nil {
		return err
	}
	stateless := c.set.getStatelessCode()
	version += fmt.Sprint(stateless)
	code := Code{knownSince: time.Now()}
	previous := c.definitions
	var libraries []string
	if known := c.code.Load(); known != nil {
		code = *known
	}
	if version != c.version {
		// The names come first, so that none is known without its definition.
		code.callableNames, err = readCallableNames(ctx, c.connection)
		if err != nil {
			return err
		}
		current, currentLibraries, err := readDefinitions(ctx, c.connection, c.set)
		if err != nil {
			return err
		}
		c.definitions, libraries = current, currentLibraries
	}
	log, err := readLog(ctx, c.connection, c.set, c.logKeys)
	if err != nil {
		return err
	}
	wasLogged := !code.loggedSince.IsZero()
	if !log.isActive {
		code.loggedSince = time.Time{}
	} else if !wasLogged {
		code.loggedSince = time.Now()
	}
	c.horizon, c.logKeys = horizon, log.keys
	c.set.mutex.Lock()
	observed := slices.Concat(c.observed, log.added)
	c.observed = nil
	c.set.mutex.Unlock()
	if version == c.version && len(observed) == 0 && wasLogged == log.isActive {
		return nil
	}
	code = code.addDefinitions(c.definitions, slices.Concat(previous, observed), stateless.Functions, time.Now())
	code.libraries = slices.Compact(slices.Sorted(slices.Values(slices.Concat(code.libraries, libraries))))
	c.version = version
	c.code.Store(&code)
	return nil
}
