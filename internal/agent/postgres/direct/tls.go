package direct

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/protocol/pgwire"
	"siteshift.example/siteshift/internal/transport/tlsserver"
)

// tlsReloadInterval bounds the work that clients can cause before their login.
const tlsReloadInterval = 250 * time.Millisecond

var (
	tlsVersions = map[string]uint16{"TLSv1": tls.VersionTLS10, "TLSv1.1": tls.VersionTLS11, "TLSv1.2": tls.VersionTLS12, "TLSv1.3": tls.VersionTLS13}
	// revocationFilePattern matches the names that `openssl rehash` gives revocation lists.
	revocationFilePattern = regexp.MustCompile(`^[0-9a-f]{8}\.r\d+$`)
)

type tlsCache struct {
	mutex       sync.Mutex
	config      *tls.Config
	loadedAt    time.Time
	lastFailure string
	// decryptedKey belongs to encryptedKey, so that ssl_passphrase_command runs once for each key.
	encryptedKey, decryptedKey []byte
}

// getTLSConfig follows the server's ssl settings, and returns nil while ssl is off. It keeps the last
// configuration while the server does not answer or its files are invalid, as they are during a rotation.
func (s *Server) getTLSConfig(ctx context.Context) *tls.Config {
	const query = `SELECT json_object_agg(name, current_setting(name)) FROM unnest('{ssl, ssl_cert_file, ssl_key_file, ssl_ca_file, ssl_crl_file,
		ssl_crl_dir, ssl_passphrase_command, ssl_min_protocol_version, ssl_max_protocol_version}'::text[]) AS name`
	s.tls.mutex.Lock()
	defer s.tls.mutex.Unlock()
	var settings map[string]string
	if time.Since(s.tls.loadedAt) < tlsReloadInterval || s.retryQuery(ctx, func() error { return s.Pool.QueryRow(ctx, query).Scan(&settings) }) != nil {
		return s.tls.config
	}
	if config, err := s.loadTLSConfigLocked(ctx, settings); err == nil {
		s.tls.config, s.tls.lastFailure = config, ""
	} else if err.Error() != s.tls.lastFailure {
		s.tls.lastFailure = err.Error()
		slog.Warn("cannot load the server's TLS files for direct clients", "resource", s.Resource.Name, "error", err)
	}
	s.tls.loadedAt = time.Now()
	return s.tls.config
}

func (s *Server) loadTLSConfigLocked(ctx context.Context, settings map[string]string) (_ *tls.Config, err error) {
	if settings["ssl"] != "on" {
		return nil, nil
	}
	readFile := func(path string) []byte {
		if path == "" {
			return nil
		}
		content, readErr := os.ReadFile(s.resolvePath(path))
		err = errors.Join(err, readErr)
		return append(content, '\n')
	}
	material := tlsserver.Material{
		Certificate: readFile(settings["ssl_cert_file"]), Key: readFile(settings["ssl_key_file"]),
		ClientAuthorities: readFile(settings["ssl_ca_file"]), RevocationLists: readFile(settings["ssl_crl_file"]),
	}
	if directory := settings["ssl_crl_dir"]; directory != "" {
		entries, listErr := os.ReadDir(s.resolvePath(directory))
		err, material.RevocationLists = errors.Join(err, listErr), append(material.RevocationLists, '\n')
		for _, entry := range entries {
			if revocationFilePattern.MatchString(entry.Name()) {
				material.RevocationLists = append(material.RevocationLists, readFile(filepath.Join(directory, entry.Name()))...)
			}
		}
	}
	if err == nil && bytes.Contains(material.Key, []byte("ENCRYPTED")) {
		material.Key, err = s.decryptKeyLocked(ctx, material.Key, settings)
	}
	if err != nil {
		return nil, err
	}
	config, err := material.BuildConfig()
	if err != nil {
		return nil, err
	}
	config.NextProtos = []string{pgwire.ApplicationProtocol}
	config.MinVersion, config.MaxVersion = tlsVersions[settings["ssl_min_protocol_version"]], tlsVersions[settings["ssl_max_protocol_version"]]
	return config, nil
}

func (s *Server) resolvePath(path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(s.DataDirectory, path)
}

// decryptKeyLocked uses openssl, which reads every format that the server does.
func (s *Server) decryptKeyLocked(ctx context.Context, encryptedKey []byte, settings map[string]string) ([]byte, error) {
	if !bytes.Equal(encryptedKey, s.tls.encryptedKey) {
		passphraseCommand := strings.NewReplacer("%%", "%", "%p", "Enter PEM pass phrase:").Replace(settings["ssl_passphrase_command"])
		command := exec.CommandContext(ctx, "/bin/sh", "-c", `/bin/sh -c "$0" | openssl pkey -passin stdin -in "$1"`, passphraseCommand, settings["ssl_key_file"])
		command.Dir, command.WaitDelay = s.DataDirectory, time.Second
		key, err := command.Output()
		if err != nil {
			return nil, fmt.Errorf("decrypt ssl_key_file with ssl_passphrase_command and openssl: %w", err)
		}
		s.tls.encryptedKey, s.tls.decryptedKey = encryptedKey, key
	}
	return s.tls.decryptedKey, nil
}
