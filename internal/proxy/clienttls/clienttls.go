// Package clienttls terminates TLS from database and cache clients with the operator's certificate.
// It reads the files again when they may have changed, so a rotation needs no restart.
package clienttls

import (
	"crypto/tls"
	"log/slog"
	"net"
	"reflect"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/transport/tlsserver"
)

const reloadInterval = time.Second

// Server holds the TLS configuration of one listener.
type Server struct {
	files inventory.ClientTLS

	mutex  sync.Mutex
	config *tls.Config
	// material is that of config, from the first reload on.
	material tlsserver.Material
	loadedAt time.Time
}

// Connection is a client's connection after its handshake.
type Connection = tlsserver.Connection

// NewServer checks files. It returns nil if files is nil.
func NewServer(files *inventory.ClientTLS) (*Server, error) {
	if files == nil {
		return nil, nil
	}
	config, err := tlsserver.LoadConfig(*files)
	return &Server{files: *files, config: config, loadedAt: time.Now()}, err
}

// Accept performs the handshake. adjust changes a copy of the configuration, which verifies a client's
// certificate if it has both that and a CA.
func (s *Server) Accept(client net.Conn, adjust func(*tls.Config)) (*Connection, error) {
	config := s.getConfig().Clone()
	adjust(config)
	connection, err := tlsserver.Accept(client, config)
	if err == nil && s.files.CRLFile != "" {
		connection.Guard = tlsserver.NewRevocationGuard(connection.ConnectionState(), s.getConfig)
	}
	return connection, err
}

// getConfig keeps the last configuration while the files are invalid, as they are during a rotation.
func (s *Server) getConfig() *tls.Config {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Since(s.loadedAt) >= reloadInterval {
		if err := s.reloadLocked(); err != nil {
			slog.Warn("cannot reload client_tls", "error", err)
		}
		s.loadedAt = time.Now()
	}
	return s.config
}

func (s *Server) reloadLocked() error {
	material, err := tlsserver.ReadMaterial(s.files)
	if err != nil || reflect.DeepEqual(material, s.material) {
		return err
	}
	config, err := material.BuildConfig()
	if err == nil {
		s.config, s.material = config, material
	}
	return err
}
