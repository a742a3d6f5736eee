package identity

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Bundle is everything that an Identity consists of. Keys are in PKCS #8 and certificates in DER.
type Bundle struct {
	Key         []byte `json:"key,omitempty"`
	Certificate []byte `json:"certificate,omitempty"`
	Trust       Trust  `json:"trust"`
	// AuthorityKeys are the keys of the CAs that are not retired. Only control nodes hold them.
	AuthorityKeys [][]byte `json:"authority_keys,omitempty"`
}

// Identity is a credential in use. It is safe for concurrent use.
type Identity struct {
	// directory is empty for an identity that is kept only in memory.
	directory   string
	current     atomic.Pointer[state]
	updateMutex sync.Mutex
	// hasUnsavedRevocation is guarded by updateMutex.
	hasUnsavedRevocation bool
	serverNames          atomic.Pointer[map[string]string]
	// peerKeys maps the name of each sender of a message to its peerKey.
	peerKeys sync.Map

	watchMutex sync.Mutex
	watches    map[*revocationWatch]struct{}
}

type revocationWatch struct {
	credentialID string
	onRevoked    func()
}

// state is a decoded Bundle. It is immutable except for its caches.
type state struct {
	Bundle
	self        Peer
	key         *ecdsa.PrivateKey
	chain       tls.Certificate
	roots       *x509.CertPool
	trustDigest string
	// previousKey is the key before the last renewal in this process, or nil.
	previousKey *ecdsa.PrivateKey
	// signers is keyed by the certificate of a CA.
	signers map[string]*ecdsa.PrivateKey
	// superseded is closed when a newer state exists.
	superseded chan struct{}
	// verifiedChains maps the hash of a valid chain to its verifiedLeaf.
	verifiedChains sync.Map
	// macKeys maps a macDirection to its key.
	macKeys sync.Map
	// hostCertificates maps a list of host names to its *tls.Certificate.
	hostCertificates sync.Map
}

// New returns an identity that is kept only in memory.
func New(bundle Bundle) (*Identity, error) {
	decoded, err := decodeBundle(bundle)
	if err != nil {
		return nil, err
	}
	i := &Identity{watches: map[*revocationWatch]struct{}{}}
	i.current.Store(decoded)
	i.serverNames.Store(&map[string]string{})
	return i, nil
}

func decodeBundle(bundle Bundle) (*state, error) {
	s := &state{Bundle: bundle, roots: x509.NewCertPool(), signers: map[string]*ecdsa.PrivateKey{}, superseded: make(chan struct{})}
	leaf, err := x509.ParseCertificate(bundle.Certificate)
	if err != nil {
		return nil, err
	}
	if s.self, err = decodePeer(leaf); err != nil {
		return nil, err
	}
	if s.key, err = parseKey(bundle.Key); err != nil {
		return nil, err
	}
	if !s.key.PublicKey.Equal(leaf.PublicKey) {
		return nil, fmt.Errorf("the private key does not match the certificate of %s", s.self.Subject)
	}
	trusted := bundle.Trust.listTrustedAuthorities()
	if len(trusted) == 0 {
		return nil, errors.New("the trust store has no certificate authority")
	}
	s.AuthorityKeys = nil
	for _, authority := range trusted {
		root, err := x509.ParseCertificate(authority.Certificate)
		if err != nil {
			return nil, fmt.Errorf("certificate authority %d: %w", authority.Number, err)
		}
		s.roots.AddCert(root)
		for _, encoded := range bundle.AuthorityKeys {
			if key, err := parseKey(encoded); err == nil && key.PublicKey.Equal(root.PublicKey) {
				s.signers[string(authority.Certificate)], s.AuthorityKeys = key, append(s.AuthorityKeys, encoded)
				break
			}
		}
	}
	chain := append([][]byte{leaf.Raw}, bundle.Trust.listCrossCertificates(s.self.AuthorityNumber, trusted[0].Number)...)
	s.chain = tls.Certificate{Certificate: chain, PrivateKey: s.key, Leaf: leaf}
	encodedTrust, err := json.Marshal(bundle.Trust)
	s.trustDigest = computeHash(encodedTrust)
	return s, err
}

// GenerateKey returns a new ECDSA P-256 key, the type that every TLS library accepts, and its public
// key in PKIX.
func GenerateKey() (privateKey, publicKey []byte, err error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	privateKey, privateError := x509.MarshalPKCS8PrivateKey(key)
	publicKey, publicError := x509.MarshalPKIXPublicKey(key.Public())
	return privateKey, publicKey, errors.Join(privateError, publicError)
}

func parseKey(encoded []byte) (*ecdsa.PrivateKey, error) {
	parsed, err := x509.ParsePKCS8PrivateKey(encoded)
	key, isECDSA := parsed.(*ecdsa.PrivateKey)
	if !isECDSA {
		return nil, errors.Join(errors.New("the private key is not an ECDSA key in PKCS #8"), err)
	}
	return key, nil
}

func computeHash(data []byte) string {
	hash := sha256.Sum256(data)
	return hex.EncodeToString(hash[:16])
}

// String keeps the keys out of logs.
func (i *Identity) String() string { return i.GetSelf().String() }

// GetSelf returns the content of the identity's certificate.
func (i *Identity) GetSelf() Peer { return i.current.Load().self }

// GetValidity returns when the identity's certificate was issued and when it expires.
func (i *Identity) GetValidity() (issuedAt, expiresAt time.Time) {
	leaf := i.current.Load().chain.Leaf
	return leaf.NotBefore.Add(clockAllowance), leaf.NotAfter
}

// GetTrust returns the trust store, which the caller must not modify.
func (i *Identity) GetTrust() Trust { return i.current.Load().Trust }

// GetTrustDigest returns a hash of the trust store, and a channel that is closed at the next change.
func (i *Identity) GetTrustDigest() (digest string, changed <-chan struct{}) {
	current := i.current.Load()
	return current.trustDigest, current.superseded
}

// ShareWith returns the part of the identity that a holder of role receives.
func (i *Identity) ShareWith(role Role) Bundle { return i.current.Load().shareWith(role) }

func (s *state) shareWith(role Role) Bundle {
	if role == RoleControl {
		return Bundle{Trust: s.Trust, AuthorityKeys: s.AuthorityKeys}
	}
	return Bundle{Trust: s.Trust.RestrictTo(role, "")}
}

// Apply merges update into the identity. If update has a key, that key and its certificate replace
// the current ones for new connections.
func (i *Identity) Apply(update Bundle) error {
	return i.applyChange(func(*state) (Bundle, error) { return update, nil })
}

// applyChange serializes the changes. A change takes effect only once it is on disk, except that a
// revocation must not wait for a full disk.
func (i *Identity) applyChange(buildUpdate func(*state) (Bundle, error)) error {
	i.updateMutex.Lock()
	defer i.updateMutex.Unlock()
	previous := i.current.Load()
	update, err := buildUpdate(previous)
	if err != nil {
		return err
	}
	isRenewal := update.Key != nil
	if !isRenewal {
		update.Key, update.Certificate = previous.Key, previous.Certificate
	}
	update.Trust, update.AuthorityKeys = previous.Trust.Merge(update.Trust), slices.Concat(previous.AuthorityKeys, update.AuthorityKeys)
	next, err := decodeBundle(update)
	if err != nil {
		return err
	}
	if !isRenewal && next.trustDigest == previous.trustDigest && slices.EqualFunc(next.AuthorityKeys, previous.AuthorityKeys, bytes.Equal) {
		return nil
	}
	if i.directory != "" {
		err = next.writeFiles(i.directory, isRenewal)
	}
	if err != nil && (isRenewal || next.Trust.countRevocations() == previous.Trust.countRevocations()) {
		return err
	}
	i.hasUnsavedRevocation = err != nil
	next.previousKey = previous.previousKey
	if isRenewal {
		next.previousKey = previous.key
	}
	i.current.Store(next)
	close(previous.superseded)
	i.notifyRevoked()
	return err
}

// SaveRevocations writes the trust store if a revocation has taken effect without reaching the disk.
func (i *Identity) SaveRevocations() error {
	i.updateMutex.Lock()
	defer i.updateMutex.Unlock()
	if !i.hasUnsavedRevocation {
		return nil
	}
	err := i.current.Load().writeFiles(i.directory, false)
	i.hasUnsavedRevocation = err != nil
	return err
}

func (t Trust) countRevocations() (count int) {
	for _, credential := range t.Credentials {
		if !credential.Revoked.IsZero() {
			count++
		}
	}
	return count
}

// WatchRevocation calls onRevoked in a new goroutine once the credential of peer is revoked, and once a
// certificate other than a node's has expired, unless stop has been called.
func (i *Identity) WatchRevocation(peer Peer, onRevoked func()) (stop func()) {
	watch := &revocationWatch{peer.CredentialID, onRevoked}
	i.watchMutex.Lock()
	defer i.watchMutex.Unlock()
	i.watches[watch] = struct{}{}
	i.notifyIfRevokedLocked(watch)
	stopTimer := func() bool { return false }
	if !peer.expiresAt.IsZero() {
		stopTimer = time.AfterFunc(time.Until(peer.expiresAt), onRevoked).Stop
	}
	return func() {
		stopTimer()
		i.watchMutex.Lock()
		defer i.watchMutex.Unlock()
		delete(i.watches, watch)
	}
}

func (i *Identity) notifyRevoked() {
	i.watchMutex.Lock()
	defer i.watchMutex.Unlock()
	for watch := range i.watches {
		i.notifyIfRevokedLocked(watch)
	}
}

func (i *Identity) notifyIfRevokedLocked(watch *revocationWatch) {
	if !i.GetTrust().Credentials[watch.credentialID].Revoked.IsZero() {
		delete(i.watches, watch)
		go watch.onRevoked()
	}
}
