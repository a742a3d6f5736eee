package pgwire

import (
	"context"
	"fmt"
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
	catalogReadTimeout = time.Minute
	// catalogBatchDelay lets the open transactions of a drain end, so that one slow read serves them all.
	catalogBatchDelay = 5 * time.Millisecond
	// catalogWaitTimeout is how long a login or a capture waits for a read.
	catalogWaitTimeout = 2 * time.Second
	// A table lock must not hold up the read, and compiling definitionsQuery takes longer than running it.
	catalogSettingsQuery = `SET lock_timeout = '100ms'; SET jit = off; SET search_path = pg_catalog, pg_temp`
)

var createDatabaseWords = [2]nameHash{hashName([]byte("create")), hashName([]byte("database"))}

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

	firstRead *catalogRead
	// readRequests starts nextRead before the poll interval has passed.
	readRequests chan struct{}
	// isReleaseRequested closes the connection after the next read.
	isReleaseRequested atomic.Bool

	// The mutex of set guards these. observed holds the DDL statements since the last read.
	sessionCount int
	observed     []*codeSummary
	nextRead     *catalogRead

	// runReads owns the rest.
	connection  *pgx.Conn
	version     string
	definitions []*codeSummary
}

// catalogRead serves every caller that arrives before it starts.
type catalogRead struct {
	done chan struct{}
	err  error
}

func (r *catalogRead) awaitResult() error {
	select {
	case <-r.done:
		return r.err
	case <-time.After(catalogWaitTimeout):
		return fmt.Errorf("reading the catalog takes more than %s", catalogWaitTimeout)
	}
}

// WatchCatalog keeps the Catalog of database current until ctx ends. It waits for the first read.
func (s *CatalogSet) WatchCatalog(ctx context.Context, database string) *Catalog {
	s.mutex.Lock()
	catalog := s.catalogs[database]
	if catalog == nil {
		if s.catalogs == nil {
			s.catalogs = map[string]*Catalog{}
		}
		read := &catalogRead{done: make(chan struct{})}
		catalog = &Catalog{set: s, database: database, firstRead: read, nextRead: read, readRequests: make(chan struct{}, 1)}
		s.catalogs[database] = catalog
		go catalog.runReads()
	}
	catalog.sessionCount++
	s.mutex.Unlock()
	context.AfterFunc(ctx, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		catalog.sessionCount--
	})
	if catalog.code.Load() == nil {
		if err := catalog.firstRead.awaitResult(); err != nil {
			slog.Warn("a new session may be closed at the next handoff", "database", database, "error", err)
		}
	}
	return catalog
}

// runReads polls for the DDL that bypasses the gate. It releases a Catalog without sessions, whose
// connection would prevent DROP DATABASE.
func (c *Catalog) runReads() {
	defer c.closeConnection()
	for read := c.beginRead(); read != nil; read = c.beginRead() {
		startedAt := time.Now()
		read.err = c.refreshCode()
		close(read.done)
		if c.isReleaseRequested.Swap(false) {
			c.closeConnection()
		}
		duration := time.Since(startedAt)
		select {
		case <-c.readRequests:
			if duration > catalogBatchDelay {
				time.Sleep(catalogBatchDelay)
			}
		case <-time.After(min(max(catalogPollInterval, catalogPollRatio*duration), maxCatalogPollInterval)):
		}
	}
}

// beginRead returns nil once the last session has ended.
func (c *Catalog) beginRead() (read *catalogRead) {
	c.set.mutex.Lock()
	defer c.set.mutex.Unlock()
	if c.sessionCount == 0 {
		delete(c.set.catalogs, c.database)
		c.nextRead.err = context.Canceled
		close(c.nextRead.done)
		return nil
	}
	read, c.nextRead = c.nextRead, &catalogRead{done: make(chan struct{})}
	select {
	case <-c.readRequests:
	default:
	}
	return read
}

func (c *Catalog) addDefinitions(definitions []*codeSummary) {
	c.set.mutex.Lock()
	defer c.set.mutex.Unlock()
	c.observed = append(c.observed, definitions...)
}

// releaseForCopy makes way for a statement that begins with CREATE DATABASE, which waits up to 5 s for the
// other connections to its template. The server delays the next connection until the copy has ended.
func (c *Catalog) releaseForCopy(statement *codeSummary) {
	if words := statement.references; c != nil && len(words) >= 2 && [2]nameHash(words) == createDatabaseWords {
		c.isReleaseRequested.Store(true)
	}
}

func (c *Catalog) catchesSequenceError(statement *codeSummary) bool {
	code := c.code.Load()
	return code != nil && code.catchesSequenceError(statement)
}

// readCode returns the result of a read that starts after the call. If allowsStale is set, an earlier
// result will do. The error is a *gatewire.ImmovableError.
func (c *Catalog) readCode(allowsStale bool) (*storedCode, error) {
	if code := c.code.Load(); code != nil && allowsStale {
		return code, nil
	}
	c.set.mutex.Lock()
	read := c.nextRead
	select {
	case c.readRequests <- struct{}{}:
	default:
	}
	c.set.mutex.Unlock()
	if err := read.awaitResult(); err != nil {
		return nil, &gatewire.ImmovableError{Reason: "state from stored code that could not be read: " + err.Error()}
	}
	return c.code.Load(), nil
}

func (c *Catalog) closeConnection() {
	if c.connection != nil {
		_ = c.connection.Close(context.Background())
	}
}

func (c *Catalog) readVersion(ctx context.Context) (version string, err error) {
	// The server may have restarted since the connection was last used.
	if c.connection != nil && c.connection.QueryRow(ctx, catalogVersionQuery).Scan(&version) == nil {
		return version, nil
	}
	c.closeConnection()
	if c.connection, err = c.set.Connect(ctx, c.database); err != nil {
		return "", err
	}
	if _, err := c.connection.Exec(ctx, catalogSettingsQuery); err != nil {
		c.closeConnection()
		return "", err
	}
	err = c.connection.QueryRow(ctx, catalogVersionQuery).Scan(&version)
	return version, err
}

func (c *Catalog) refreshCode() error {
	ctx, cancel := context.WithTimeout(context.Background(), catalogReadTimeout)
	defer cancel()
	version, err := c.readVersion(ctx)
	if err != nil {
		return err
	}
	code := storedCode{knownSince: time.Now()}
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
	if known := c.code.Load(); known != nil {
		code = *known
	}
	code = code.addDefinitions(c.definitions, slices.Concat(previous, observed), c.set.StatelessFunctions, time.Now())
	code.libraries = slices.Compact(slices.Sorted(slices.Values(slices.Concat(code.libraries, libraries))))
	c.version = version
	c.code.Store(&code)
	return nil
}
