package session

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/agent/postgres/session/storedcode"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/coalesce"
	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/protocol/hba"
)

// adminTimeout bounds a query on the agent's own connections.
const adminTimeout = 2 * time.Second

// Driver is the gate's driver.Driver for one PostgreSQL server.
type Driver struct {
	// ReadPolicy returns the server's rules and password for a login.
	ReadPolicy func(ctx context.Context, user, database string) (hba.Policy, error)
	// Catalogs follows the server's stored code.
	Catalogs *storedcode.CatalogSet
	// QueryAsAdmin runs a query in any database as a superuser.
	QueryAsAdmin func(ctx context.Context, query string, arguments ...any) (pgx.Rows, error)
	// HasSharedHost, if set, reports whether two servers of the resource would resolve one path to the same directory.
	HasSharedHost func() bool
	// CheckStreamStart, if set, returns the reason for which a consumer of slot must not continue at start.
	CheckStreamStart func(ctx context.Context, slot string, start domain.LSN) error
	// LayoutTimeout is how long a capture waits for FindLayout. Zero selects adminTimeout.
	LayoutTimeout time.Duration
	// ObserveSubscriptions, if set, is subscriptions.Relay.ObserveReply.
	ObserveSubscriptions func(hasChange *bool, kind byte, body []byte)
	// LogInLocally, if set, calls logIn with the path of a Unix socket on which role needs no password.
	LogInLocally func(ctx context.Context, role string, logIn func(socketPath string) (processID int, err error)) error

	surveys         coalesce.Group[survey]
	defaultReads    coalesce.Group[[]scopedDefault]
	settingReads    coalesce.Group[[]serverSetting]
	limitReads      coalesce.Group[[]connectionLimit]
	layouts         layoutCache
	latestProcess   atomic.Pointer[processOrigin]
	assignableNames atomic.Pointer[[]string]
	preloaded       atomic.Pointer[postmasterLibraries]
	// logins has a key for each login that the server has accepted.
	logins sync.Map
	// connectingLogins maps each *Session that waits for defaultReads to its login.
	connectingLogins sync.Map
	// movedProcesses maps each *Session that has logged in elsewhere to its movedProcess.
	movedProcesses sync.Map
}

var _ interface {
	driver.Authenticator
	driver.Canceler
	driver.Describer
	driver.LockHolder
	driver.Preparer
	driver.ReplyRewriter
} = (*Session)(nil)

// NewSession implements driver.Driver.
func (d *Driver) NewSession(ctx context.Context, endpoints driver.Endpoints, encodedState []byte) (driver.Session, error) {
	session := &Session{ctx: ctx, driver: d, endpoints: endpoints, parsing: map[string]*statement{}}
	if err := gatewire.DecodeState(encodedState, &session.state); err != nil || len(encodedState) == 0 {
		return session, err
	}
	// The server takes the user and the database from the packet, so the gate must check those.
	if size, err := session.readStartup(session.state.StartupPacket); size == 0 {
		return nil, errors.Join(errors.New("the session state has no valid startup packet"), err)
	}
	session.deferredReplies = session.state.Notifications
	return session, nil
}

// GetTraits implements driver.Driver.
func (*Driver) GetTraits() driver.Traits {
	return driver.Traits{KeepsConnections: true, HasProcessPerSession: true}
}

// RedactError implements driver.Driver.
func (*Driver) RedactError(err error) string {
	if cause, found := errors.AsType[*pgconn.PgError](err); found {
		return strings.ReplaceAll(err.Error(), cause.Error(), "SQLSTATE "+cause.Code)
	}
	return err.Error()
}

// PrepareCaptures implements driver.CapturePreparer.
func (d *Driver) PrepareCaptures() {
	d.layouts.awaitProbe()
	d.Catalogs.PrepareReads()
	_, _ = d.readSurvey() // This connects and plans its queries.
}
