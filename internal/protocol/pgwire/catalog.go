package pgwire

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"siteshift.example/siteshift/internal/protocol/gatewire"
)

const (
	catalogPollInterval = time.Second
	// maxCatalogPollInterval is below the 5 s for which DROP DATABASE waits for other connections.
	maxCatalogPollInterval = 4 * time.Second
	// catalogPollRatio lengthens the interval for a large catalog, as a multiple of the read time.
	catalogPollRatio   = 100
	catalogReadTimeout = 4 * time.Second
	// A table lock must not hold up the read, and compiling definitionsQuery takes longer than running it.
	catalogSettingsQuery = `SET lock_timeout = '100ms'; SET jit = off; SET search_path = pg_catalog, pg_temp`
)

// CatalogSet holds a Catalog for each database of one server that has sessions. It is safe for
// concurrent use.
type CatalogSet struct {
	// Connect opens an administrative connection.
	Connect func(ctx context.Context, database string) (*pgx.Conn, error)
	// StatelessFunctions name the stored code that leaves no state in a session, whatever its text suggests.
	StatelessFunctions []string
	// StatelessModules name further libraries whose functions keep no state in a session.
	StatelessModules []string

	mutex    sync.Mutex
	catalogs map[string]*Catalog
}

// Catalog follows the stored code of one database. It remembers replaced and dropped definitions,
// because a session keeps the state that they have left.
type Catalog struct {
	set      *CatalogSet
	database string
	code     atomic.Pointer[storedCode]

	// The mutex of set guards these. observed holds the DDL statements since the last read.
	sessionCount int
	observed     []*codeSummary

	readMutex  sync.Mutex
	connection *pgx.Conn
	// readStartedAt and readErr describe the last read, and the rest the last successful one.
	readStartedAt time.Time
	readErr       error
	version       string
	definitions   []*codeSummary
}

// WatchCatalog keeps the Catalog of database current until ctx ends. It waits for the first read.
func (s *CatalogSet) WatchCatalog(ctx context.Context, database string) *Catalog {
	calledAt := time.Now()
	s.mutex.Lock()
	catalog := s.catalogs[database]
	if catalog == nil {
		if catalog = (&Catalog{set: s, database: database}); s.catalogs == nil {
			s.catalogs = map[string]*Catalog{}
		}
		s.catalogs[database] = catalog
		time.AfterFunc(catalogPollInterval, catalog.pollDefinitions)
	}
	catalog.sessionCount++
	s.mutex.Unlock()
	context.AfterFunc(ctx, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		catalog.sessionCount--
	})
	if catalog.code.Load() == nil {
		if _, err := catalog.readCode(calledAt); err != nil {
			slog.Warn("a new session will be closed at the next handoff", "database", database, "error", err)
		}
	}
	return catalog
}

// pollDefinitions finds the DDL that has bypassed the gate. It releases a Catalog without sessions,
// whose connection would prevent DROP DATABASE.
func (c *Catalog) pollDefinitions() {
	c.set.mutex.Lock()
	isUnused := c.sessionCount == 0
	if isUnused {
		delete(c.set.catalogs, c.database)
	}
	c.set.mutex.Unlock()
	if isUnused {
		c.readMutex.Lock()
		defer c.readMutex.Unlock()
		c.disconnectLocked()
		return
	}
	startedAt, interval := time.Now(), catalogPollInterval
	if _, err := c.readCode(startedAt); err == nil {
		interval = min(max(interval, catalogPollRatio*time.Since(startedAt)), maxCatalogPollInterval)
	}
	time.AfterFunc(interval, c.pollDefinitions)
}

func (c *Catalog) addDefinitions(definitions []*codeSummary) {
	c.set.mutex.Lock()
	defer c.set.mutex.Unlock()
	c.observed = append(c.observed, definitions...)
}

func (c *Catalog) catchesSequenceError(statement *codeSummary) bool {
	code := c.code.Load()
	return code != nil && code.catchesSequenceError(statement)
}

// readCode returns the result of a read that started after notBefore. Concurrent calls share one read.
// The error is a *gatewire.ImmovableError.
func (c *Catalog) readCode(notBefore time.Time) (*storedCode, error) {
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	if c.readStartedAt.Before(notBefore) {
		ctx, cancel := context.WithTimeout(context.Background(), catalogReadTimeout)
		defer cancel()
		c.readStartedAt = time.Now()
		// The server may have restarted since the connection was last used.
		wasConnected := c.connection != nil
		if c.readErr = c.refreshLocked(ctx); c.readErr != nil && wasConnected && c.connection.IsClosed() {
			c.readErr = c.refreshLocked(ctx)
		}
	}
	if c.readErr != nil {
		return nil, &gatewire.ImmovableError{Reason: "state from stored code that could not be read: " + c.readErr.Error()}
	}
	return c.code.Load(), nil
}

func (c *Catalog) disconnectLocked() {
	if c.connection != nil {
		_ = c.connection.Close(context.Background())
	}
}

func (c *Catalog) readVersionLocked(ctx context.Context) (version string, err error) {
	if c.connection == nil || c.connection.IsClosed() {
		connection, err := c.set.Connect(ctx, c.database)
		if err != nil {
			return "", err
		}
		c.connection = connection
		if _, err := connection.Exec(ctx, catalogSettingsQuery); err != nil {
			c.disconnectLocked()
			return "", err
		}
	}
	err = c.connection.QueryRow(ctx, catalogVersionQuery).Scan(&version)
	return version, err
}

func (c *Catalog) refreshLocked(ctx context.Context) error {
	version, err := c.readVersionLocked(ctx)
	if err != nil {
		return err
	}
	previous := c.definitions
	var libraries []string
	if version != c.version {
		current, currentLibraries, err := readDefinitions(ctx, c.connection, c.set.StatelessModules)
		if err != nil {
			return err
		}
		c.definitions, libraries = current, currentLibraries
	}
	c.set.mutex.Lock()
	observed := c.observed
	c.observed = nil
	c.set.mutex.Unlock()
	if version == c.version && len(observed) == 0 {
		return nil
	}
	code := storedCode{knownSince: time.Now()}
	if known := c.code.Load(); known != nil {
		code = *known
	}
	code = code.addDefinitions(c.definitions, slices.Concat(previous, observed), c.set.StatelessFunctions, time.Now())
	code.libraries = slices.Compact(slices.Sorted(slices.Values(slices.Concat(code.libraries, libraries))))
	c.version = version
	c.code.Store(&code)
	return nil
}
