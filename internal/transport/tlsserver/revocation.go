package tlsserver

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"
)

// revocationCheckInterval keeps the lock of a listener's configuration off the path of most reads and writes.
const revocationCheckInterval = 100 * time.Millisecond

var errRevoked = errors.New("is revoked")

// RevocationGuard checks the certificate of an open connection against each new configuration of its listener. Only an entry
// of a revocation list counts: the expiry of the certificate or of a list, and a new CA, affect only handshakes.
// It is safe for concurrent use, and a nil guard passes.
type RevocationGuard struct {
	getConfig func() *tls.Config
	chains    [][]*x509.Certificate
	createdAt time.Time
	// nextCheckAge is a time.Duration since createdAt.
	nextCheckAge  atomic.Int64
	checkedConfig atomic.Pointer[tls.Config]
	isRevoked     atomic.Bool
}

// NewRevocationGuard returns nil for a client without a certificate. getConfig may return nil, and returns one pointer until the files change.
func NewRevocationGuard(state tls.ConnectionState, getConfig func() *tls.Config) *RevocationGuard {
	if len(state.VerifiedChains) == 0 {
		return nil
	}
	return &RevocationGuard{getConfig: getConfig, chains: state.VerifiedChains, createdAt: time.Now()}
}

// ReadChecked discards what stream has returned if the certificate has been revoked meanwhile.
func (g *RevocationGuard) ReadChecked(stream io.Reader, buffer []byte) (int, error) {
	if err := g.checkCertificate(); err != nil {
		return 0, err
	}
	size, err := stream.Read(buffer)
	if err := g.checkCertificate(); err != nil {
		return 0, err
	}
	return size, err
}

// WriteChecked sends nothing to a client whose certificate is revoked.
func (g *RevocationGuard) WriteChecked(stream io.Writer, data []byte) (int, error) {
	if err := g.checkCertificate(); err != nil {
		return 0, err
	}
	return stream.Write(data)
}

func (g *RevocationGuard) checkCertificate() error {
	if g == nil {
		return nil
	}
	if age := time.Since(g.createdAt); int64(age) >= g.nextCheckAge.Load() {
		if config := g.getConfig(); config != g.checkedConfig.Load() && config != nil && config.VerifyConnection != nil {
			if errors.Is(config.VerifyConnection(tls.ConnectionState{VerifiedChains: g.chains}), errRevoked) {
				g.isRevoked.Store(true)
			}
			g.checkedConfig.Store(config)
		}
		g.nextCheckAge.Store(int64(age + revocationCheckInterval))
	}
	if g.isRevoked.Load() {
		return fmt.Errorf("the client's certificate %w", errRevoked)
	}
	return nil
}

// checkRevocation requires, as PostgreSQL does, a current list from the issuer of every certificate in chain. The root issues itself.
func checkRevocation(chain []*x509.Certificate, lists []*x509.RevocationList, now time.Time) error {
	for index, certificate := range chain {
		issuer, hasCurrentList := chain[min(index+1, len(chain)-1)], false
		isListed := func(entry x509.RevocationListEntry) bool {
			return entry.SerialNumber.Cmp(certificate.SerialNumber) == 0
		}
		for _, list := range lists {
			// A CA that replaces another often has its name, and begins with the same serial numbers.
			if !slices.Equal(list.RawIssuer, certificate.RawIssuer) || list.CheckSignatureFrom(issuer) != nil {
				continue
			}
			if slices.ContainsFunc(list.RevokedCertificateEntries, isListed) {
				return fmt.Errorf("certificate %s %w", certificate.SerialNumber, errRevoked)
			}
			isCurrent := !now.Before(list.ThisUpdate) && (list.NextUpdate.IsZero() || now.Before(list.NextUpdate))
			hasCurrentList = hasCurrentList || isCurrent
		}
		if !hasCurrentList {
			return fmt.Errorf("crl_file has no current revocation list signed by %q", certificate.Issuer)
		}
	}
	return nil
}
