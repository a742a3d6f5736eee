package main

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"os"
	"time"

	"siteshift.example/siteshift/internal/inventory"
)

// The values of -transport.
const (
	transportHTTP = "http"
	// transportTLS is mutual TLS 1.3 from the clients and to the instances.
	transportTLS = "tls"
	// transportTCP relays the connections unparsed.
	transportTCP = "tcp"
)

const (
	serverName = "benchmark"
	// With transportTCP, these services take all connections. The first is in no batch, and the second in one at weight 100.
	localService, remoteService = "tcp-local", "tcp-remote"
)

// writeCertificate writes a self-signed P-256 certificate and its key, which every end presents and trusts.
func writeCertificate(path string) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: serverName}, DNSNames: []string{serverName}, NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(24 * time.Hour),
	}
	for index := range calledServiceCount {
		template.DNSNames = append(template.DNSNames, formatServiceName(index))
	}
	certificate, certificateError := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	encodedKey, keyError := x509.MarshalPKCS8PrivateKey(key)
	content := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})...)
	return errors.Join(certificateError, keyError, os.WriteFile(path, content, 0o600))
}

// loadTLSConfig returns the configuration of the clients and instances, or nil if path is empty. It has only the key exchange that every system supports.
func loadTLSConfig(path string) (*tls.Config, error) {
	if path == "" {
		return nil, nil
	}
	certificate, err := tls.LoadX509KeyPair(path, path)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	pool.AddCert(certificate.Leaf)
	return &tls.Config{
		Certificates: []tls.Certificate{certificate}, RootCAs: pool, ClientCAs: pool, ClientAuth: tls.RequireAndVerifyClientCert, CurvePreferences: []tls.CurveID{tls.X25519},
	}, nil
}

// applyTransport changes a cleartext HTTP inventory.
func (h *host) applyTransport(inv *inventory.Inventory) {
	switch path, proxy := h.certificatePath, &inv.Proxies[0]; h.transport {
	case transportTLS:
		proxy.EgressTLS = &inventory.ClientTLS{CertificateFile: path, KeyFile: path, ClientCAFile: path}
		for index := range inv.Services {
			inv.Services[index].TLS = &inventory.InstanceTLS{CAFile: path, ServerName: serverName, CertificateFile: path, KeyFile: path}
		}
	case transportTCP:
		proxy.ServiceAddresses = map[string]string{}
		for _, name := range []string{localService, remoteService} {
			service := inventory.Service{Name: name, Instances: inv.Services[0].Instances}
			service.Protocol, proxy.ServiceAddresses[name] = inventory.ProtocolTCP, h.allocateAddress()
			inv.Services = append(inv.Services, service)
		}
	}
}
