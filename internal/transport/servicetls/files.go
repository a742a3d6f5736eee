// Package servicetls provides TLS between services and proxies, with the company's own certificates: on the ingress
// and egress listeners, and toward instances. It reads the files again while they are in use, so a rotation needs no restart.
package servicetls

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/transport/tlsserver"
)

const reloadInterval = time.Second

// fileSet names the PEM files of one end of a connection. A path is empty if it is not configured.
type fileSet struct {
	isServer                                       bool
	certificate, key, authorities, revocationLists string
}

func listServerFiles(files inventory.ClientTLS) fileSet {
	return fileSet{true, files.CertificateFile, files.KeyFile, files.ClientCAFile, files.CRLFile}
}

func listClientFiles(files inventory.InstanceTLS) fileSet {
	return fileSet{certificate: files.CertificateFile, key: files.KeyFile, authorities: files.CAFile}
}

func (f fileSet) String() string {
	return strings.Join(slices.DeleteFunc([]string{f.certificate, f.key, f.authorities, f.revocationLists}, func(path string) bool { return path == "" }), ", ")
}

func (f fileSet) readFiles() (_ tlsserver.Material, failures error) {
	readFile := func(path string) []byte {
		if path == "" {
			return nil
		}
		content, err := os.ReadFile(path)
		failures = errors.Join(failures, err)
		// A bundle may be a concatenation of files that each start with a byte order mark.
		return append([]byte{}, bytes.ReplaceAll(content, []byte("\uFEFF"), nil)...)
	}
	material := tlsserver.Material{
		Certificate: readFile(f.certificate), Key: readFile(f.key), ClientAuthorities: readFile(f.authorities), RevocationLists: readFile(f.revocationLists),
	}
	return material, failures
}

// buildConfig also returns the configuration if its only problem is one that checkCertificate finds.
func (f fileSet) buildConfig(material tlsserver.Material) (config *tls.Config, err error) {
	switch {
	case bytes.Contains(material.Key, []byte("ENCRYPTED")):
		err = errors.New("key_file is encrypted, expected a key without a passphrase")
	case f.isServer:
		config, err = buildServerConfig(material)
	default:
		config, err = buildClientConfig(material)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", f, err)
	}
	if len(config.Certificates) > 0 {
		err = f.checkCertificate(config.Certificates[0].Leaf)
	}
	return config, err
}

func buildServerConfig(material tlsserver.Material) (*tls.Config, error) {
	config, err := material.BuildConfig()
	if err != nil {
		return nil, err
	}
	// Each configuration has its own ticket keys, so no session outlives a change of the files.
	config.NextProtos, config.SessionTicketsDisabled = []string{ProtocolHTTP2, ProtocolHTTP1, "http/1.0"}, false
	if config.ClientCAs != nil {
		config.ClientAuth = tls.RequireAndVerifyClientCert
	}
	return config, nil
}

func buildClientConfig(material tlsserver.Material) (*tls.Config, error) {
	config := &tls.Config{}
	if material.ClientAuthorities != nil {
		if config.RootCAs = x509.NewCertPool(); !config.RootCAs.AppendCertsFromPEM(material.ClientAuthorities) {
			return nil, errors.New("ca_file holds no PEM certificate")
		}
	}
	if material.Certificate == nil {
		return config, nil
	}
	certificate, err := tls.X509KeyPair(material.Certificate, material.Key)
	config.Certificates = []tls.Certificate{certificate}
	// By default Go withholds a certificate whose issuer the server does not list, which hides the cause of a refusal.
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &certificate, nil }
	return config, err
}

// checkCertificate finds what would make every peer refuse certificate.
func (f fileSet) checkCertificate(certificate *x509.Certificate) error {
	usage, usageName := x509.ExtKeyUsageClientAuth, "clientAuth"
	if f.isServer {
		usage, usageName = x509.ExtKeyUsageServerAuth, "serverAuth"
	}
	switch usages := certificate.ExtKeyUsage; {
	case time.Now().After(certificate.NotAfter):
		return fmt.Errorf("certificate_file %s expired at %s", f.certificate, certificate.NotAfter.Format(time.RFC3339))
	case time.Now().Before(certificate.NotBefore):
		return fmt.Errorf("certificate_file %s is not valid before %s", f.certificate, certificate.NotBefore.Format(time.RFC3339))
	case len(usages) > 0 && !slices.Contains(usages, usage) && !slices.Contains(usages, x509.ExtKeyUsageAny):
		return fmt.Errorf("certificate_file %s lacks the extended key usage %s", f.certificate, usageName)
	}
	return nil
}

// Loader holds the configuration that one set of files describes. It is safe for concurrent use.
type Loader struct {
	files fileSet

	mutex    sync.Mutex
	material tlsserver.Material
	config   *tls.Config
	// problem is that of the files at loadedAt.
	problem  error
	loadedAt time.Time
}

// loaders maps a fileSet to its *Loader, which the services with the same files share.
var loaders sync.Map

func getLoader(files fileSet) *Loader {
	loader, _ := loaders.LoadOrStore(files, &Loader{files: files})
	return loader.(*Loader)
}

// GetServerLoader returns the loader of a listener.
func GetServerLoader(files inventory.ClientTLS) *Loader { return getLoader(listServerFiles(files)) }

// GetClientLoader returns the loader for the connections to a service's instances.
func GetClientLoader(files inventory.InstanceTLS) *Loader { return getLoader(listClientFiles(files)) }

// RequiresCaller reports whether a listener admits only clients with a certificate.
func (l *Loader) RequiresCaller() bool { return l.files.authorities != "" }

// GetConfig returns the current problem of the files, and their last valid configuration, or nil. They are invalid in the
// middle of a rotation. The caller must not modify config.
func (l *Loader) GetConfig() (config *tls.Config, problem error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if time.Since(l.loadedAt) >= reloadInterval {
		problem = l.reloadLocked()
		if problem != nil && fmt.Sprint(l.problem) != problem.Error() {
			slog.Warn("invalid TLS files", "error", problem)
		}
		l.problem, l.loadedAt = problem, time.Now()
	}
	return l.config, l.problem
}

// getRevokingConfig returns nil unless l has revocation lists. l may be nil.
func (l *Loader) getRevokingConfig() *tls.Config {
	if l == nil || l.files.revocationLists == "" {
		return nil
	}
	config, _ := l.GetConfig()
	return config
}

func (l *Loader) reloadLocked() error {
	material, err := l.files.readFiles()
	if err != nil || l.config != nil && l.problem == nil && reflect.DeepEqual(material, l.material) {
		return err
	}
	config, err := l.files.buildConfig(material)
	if err == nil || l.config == nil {
		l.config, l.material = config, material
	}
	return err
}
