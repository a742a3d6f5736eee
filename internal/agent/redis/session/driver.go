package session

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	goredis "github.com/redis/go-redis/v9"

	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/protocol/resp"
)

// Driver is the gate's driver.Driver for one Redis server. The zero value is ready for use.
type Driver struct {
	// HoldsData is false for a cache.
	HoldsData bool
	// WatchTimeout, unless zero, replaces watchTimeout.
	WatchTimeout time.Duration
	// AdminClient has the agent's connections to the server, on which it interrupts blocking commands.
	AdminClient *goredis.Client
	// Scripts collects the scripts that the clients load.
	Scripts     ScriptCache
	Subscribers SubscriberSet
	Slots       SlotSet
	// ConfigurationChangeCount grows before a reply that may confirm a change of settings or users.
	ConfigurationChangeCount atomic.Uint64
	// Renames holds the server's rename-command directives, if it has any.
	Renames atomic.Pointer[Renames]
	// Users maps each user to its ACL rules, as the replicas have them.
	Users atomic.Pointer[map[string]string]

	unblocks     unblockQueue
	scriptImport scriptImportState
	// sessionsByClientID has each *Session whose ID is known.
	sessionsByClientID sync.Map
}

// NewSession implements driver.Driver.
func (d *Driver) NewSession(ctx context.Context, endpoints driver.Endpoints, encodedState []byte) (driver.Session, error) {
	return d.createSession(ctx, endpoints, encodedState)
}

func (d *Driver) createSession(ctx context.Context, endpoints driver.Endpoints, encodedState []byte) (*Session, error) {
	s := &Session{driver: d, ctx: ctx, epoch: endpoints.Epoch, renames: d.Renames.Load()}
	s.observedScripts, s.hasMoved, s.connectedAt = map[string]string{}, len(encodedState) > 0, time.Now().Add(-endpoints.Client.Age)
	s.unknownDigests, s.observedDigests = map[string]bool{}, map[string]string{}
	context.AfterFunc(ctx, func() {
		d.Subscribers.setMember(s, "")
		d.Slots.releaseSlot(s)
		s.forgetClientID()
	})
	err := s.state.decode(encodedState)
	if len(s.state.InterruptedRequest) > 0 {
		if arguments := resp.Value(s.state.InterruptedRequest).ListTexts(); len(arguments) > 0 {
			s.interrupted = createBlockingCommand(s.renames.GetOriginalName(arguments[0]), arguments, time.Now())
		}
	}
	return s, err
}

// GetTraits implements driver.Driver.
func (*Driver) GetTraits() driver.Traits {
	return driver.Traits{CapturesWithoutServer: true, AnswersOnlyRequests: true}
}

// RedactError implements driver.Driver.
func (*Driver) RedactError(err error) string {
	if cause, found := errors.AsType[resp.ServerError](err); found {
		code, _, _ := strings.Cut(cause.Error(), " ")
		return strings.ReplaceAll(err.Error(), cause.Error(), code)
	}
	return err.Error()
}
