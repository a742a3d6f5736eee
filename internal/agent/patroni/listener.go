package patroni

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"net/http"
	"reflect"
	"sync"
	"time"

	"golang.org/x/net/netutil"

	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/platform/tcplistener"
	"siteshift.example/siteshift/internal/transport/tlsserver"
)

const (
	maxConnectionCount = 256
	maxHeaderSize      = 16 << 10
	requestTimeout     = 5 * time.Second
)

// Config is the part of an inventory.PatroniAPI that applies to one replica. The zero value has no listener.
type Config struct {
	Address string
	TLS     *inventory.ClientTLS
	Tags    map[string]string
}

// BuildConfig returns the zero value if definition is nil.
func BuildConfig(definition *inventory.PatroniAPI, replica inventory.Replica) Config {
	if definition == nil {
		return Config{}
	}
	return Config{Address: definition.GetAddress(replica), TLS: definition.TLS, Tags: definition.Tags[replica.Agent]}
}

// loadTLS runs at each handshake, so a rotation needs no restart.
func (c Config) loadTLS(*tls.ClientHelloInfo) (*tls.Config, error) {
	config, err := tlsserver.LoadConfig(*c.TLS)
	if err != nil {
		return nil, fmt.Errorf("patroni_api.tls: %w", err)
	}
	if config.ClientCAs != nil {
		config.ClientAuth = tls.RequireAndVerifyClientCert
	}
	return config, nil
}

func (c Config) checkTLS() (err error) {
	if c.TLS != nil {
		_, err = c.loadTLS(nil)
	}
	return err
}

// Listener serves the health checks of one member. It is safe for concurrent use.
type Listener struct {
	mutex       sync.Mutex
	config      Config
	stopServing func()
}

// ApplyConfig opens, replaces or closes the socket if config has changed. After an error the socket is closed.
func (l *Listener) ApplyConfig(config Config, member Member) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if reflect.DeepEqual(config, l.config) {
		return nil
	}
	if l.stopServing != nil {
		l.stopServing()
	}
	l.config, l.stopServing = Config{}, nil
	if err := config.checkTLS(); err != nil || config.Address == "" {
		return err
	}
	socket, err := tcplistener.Listen("tcp", config.Address)
	if err != nil {
		return err
	}
	socket = netutil.LimitListener(socket, maxConnectionCount)
	if config.TLS != nil {
		socket = tls.NewListener(socket, &tls.Config{GetConfigForClient: config.loadTLS})
	}
	server := &http.Server{
		Handler: healthHandler{member: member, tags: config.Tags}, ReadTimeout: requestTimeout, WriteTimeout: requestTimeout,
		MaxHeaderBytes: maxHeaderSize, ErrorLog: slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
	}
	server.SetKeepAlivesEnabled(false)
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(socket) })
	l.config, l.stopServing = config, func() { _ = server.Close(); serving.Wait() }
	return nil
}

// CheckAddress returns an error unless l listens on address, or could.
func (l *Listener) CheckAddress(address string) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.config.Address == address {
		return nil
	}
	return tcplistener.ProbeAddress(address)
}
