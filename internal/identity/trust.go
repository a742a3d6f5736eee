package identity

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"
)

// TrustFormatVersion is the version of the stored and transmitted Trust.
const TrustFormatVersion = 1

// Trust is the cluster's trust store. It holds no secret. Every field only grows, so copies converge
// in whatever order they are merged, without a quorum, and an old copy cannot undo a revocation.
type Trust struct {
	FormatVersion int `json:"format_version"`
	// Authorities are ordered by Number.
	Authorities []Authority `json:"authorities"`
	// Credentials is keyed by ID. A certificate whose credential is absent is accepted, because this
	// copy may be older than the certificate.
	Credentials map[string]Credential `json:"credentials,omitempty"`
}

// Change says who changed the trust store, when and why.
type Change struct {
	Time   time.Time `json:"time"`
	Actor  string    `json:"actor"`
	Reason string    `json:"reason,omitempty"`
}

// Authority is one certificate authority (CA). Certificates are in DER.
type Authority struct {
	Number      int    `json:"number"`
	Certificate []byte `json:"certificate"`
	// CrossCertificate is signed by the previous CA, for verifiers that do not know this one yet.
	CrossCertificate []byte `json:"cross_certificate,omitempty"`
	Created          Change `json:"created"`
	Retired          Change `json:"retired,omitzero"`
}

// Credential describes one token and the certificates that descend from it.
type Credential struct {
	ID string `json:"id"`
	Subject
	// Issuer is the only control node that redeems the token, which makes it single-use.
	Issuer     string    `json:"issuer"`
	Issued     Change    `json:"issued"`
	EnrolledAt time.Time `json:"enrolled_at,omitzero"`
	// Generation, KeyHash and ExpiresAt describe the newest certificate. It and its predecessor are valid.
	Generation uint64    `json:"generation"`
	KeyHash    string    `json:"key_hash"`
	ExpiresAt  time.Time `json:"expires_at"`
	// AuthorityNumber is the newest CA whose certificate the holder has presented.
	AuthorityNumber int    `json:"authority_number"`
	Revoked         Change `json:"revoked,omitzero"`
	// Fleet is set in a fleet's token, and FleetTokenID in each credential that descends from one.
	Fleet        Fleet  `json:"fleet,omitzero"`
	FleetTokenID string `json:"fleet_token_id,omitempty"`
}

// IsZero reports whether the change has not happened.
func (c Change) IsZero() bool { return c.Time.IsZero() }

// GetNewestAuthority returns the CA that signs new certificates.
func (t Trust) GetNewestAuthority() Authority { return t.Authorities[len(t.Authorities)-1] }

// ListCredentials returns the credentials by name, then by age.
func (t Trust) ListCredentials() []Credential {
	return slices.SortedFunc(maps.Values(t.Credentials), func(a, b Credential) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), a.Issued.Time.Compare(b.Issued.Time), cmp.Compare(a.ID, b.ID))
	})
}

// GetClusterID returns a hash of the first CA, which stays in the trust store when it is retired.
func (t Trust) GetClusterID() string { return computeHash(t.Authorities[0].Certificate) }

// IsRevoked reports whether a credential called name is revoked, and no enrolled one is left.
func (t Trust) IsRevoked(name string) (isRevoked bool) {
	for _, credential := range t.Credentials {
		switch {
		case credential.Name != name:
		case !credential.Revoked.IsZero():
			isRevoked = true
		case credential.Generation > 0:
			return false
		}
	}
	return isRevoked
}

// IsRevokedSince is IsRevoked that is also true if one credential called name was revoked after since.
func (t Trust) IsRevokedSince(name string, since time.Time) bool {
	for _, credential := range t.Credentials {
		if credential.Name == name && credential.Revoked.Time.After(since) {
			return true
		}
	}
	return t.IsRevoked(name)
}

// RestrictTo returns what a holder of role may read. One that may not list the credentials gets only the
// credential ownID, and the IDs of the revoked ones, with which it verifies servers.
func (t Trust) RestrictTo(role Role, ownID string) Trust {
	if role.CanListCredentials() {
		return t
	}
	visible := map[string]Credential{}
	for id, credential := range t.Credentials {
		if id == ownID {
			visible[id] = credential
		} else if !credential.Revoked.IsZero() {
			visible[id] = Credential{ID: id, Revoked: Change{Time: credential.Revoked.Time}}
		}
	}
	t.Credentials = visible
	return t
}

// Merge returns the union of both trust stores. It modifies neither.
func (t Trust) Merge(other Trust) Trust {
	merged := Trust{FormatVersion: TrustFormatVersion, Authorities: slices.Clone(t.Authorities), Credentials: map[string]Credential{}}
	for _, authority := range other.Authorities {
		index := slices.IndexFunc(merged.Authorities, func(known Authority) bool { return bytes.Equal(known.Certificate, authority.Certificate) })
		if index < 0 {
			merged.Authorities = append(merged.Authorities, authority)
		} else {
			merged.Authorities[index].Retired = selectFirstChange(merged.Authorities[index].Retired, authority.Retired)
		}
	}
	slices.SortFunc(merged.Authorities, func(a, b Authority) int {
		return cmp.Or(cmp.Compare(a.Number, b.Number), bytes.Compare(a.Certificate, b.Certificate))
	})
	maps.Copy(merged.Credentials, t.Credentials)
	for id, credential := range other.Credentials {
		if known, found := merged.Credentials[id]; found {
			credential = mergeCredentials(known, credential)
		}
		merged.Credentials[id] = credential
	}
	return merged
}

func mergeCredentials(a, b Credential) Credential {
	if cmp.Or(cmp.Compare(a.Generation, b.Generation), a.ExpiresAt.Compare(b.ExpiresAt), cmp.Compare(a.KeyHash, b.KeyHash)) < 0 {
		a, b = b, a
	}
	if a.EnrolledAt.IsZero() || !b.EnrolledAt.IsZero() && b.EnrolledAt.Before(a.EnrolledAt) {
		a.EnrolledAt = b.EnrolledAt
	}
	// A copy that release d60c6e8 has stored lacks these fields.
	a.Fleet, a.FleetTokenID = cmp.Or(a.Fleet, b.Fleet), cmp.Or(a.FleetTokenID, b.FleetTokenID)
	a.AuthorityNumber, a.Revoked = max(a.AuthorityNumber, b.AuthorityNumber), selectFirstChange(a.Revoked, b.Revoked)
	return a
}

func selectFirstChange(a, b Change) Change {
	if a.IsZero() || !b.IsZero() && cmp.Or(b.Time.Compare(a.Time), cmp.Compare(b.Actor, a.Actor), cmp.Compare(b.Reason, a.Reason)) < 0 {
		return b
	}
	return a
}

// checkPeer returns an error if the peer's certificate is revoked or superseded.
func (t Trust) checkPeer(peer Peer) error {
	switch credential := t.Credentials[peer.CredentialID]; {
	case !credential.Revoked.IsZero():
		return fmt.Errorf("the credential of %s is revoked", peer.Subject)
	case peer.Generation+1 < credential.Generation:
		return fmt.Errorf("the certificate of %s has generation %d, which generation %d has superseded", peer.Subject, peer.Generation, credential.Generation)
	}
	return nil
}

// listCrossCertificates returns the certificates that link CA number to each older one, down to the
// CA oldestNumber.
func (t Trust) listCrossCertificates(number, oldestNumber int) (certificates [][]byte) {
	for _, authority := range slices.Backward(t.Authorities) {
		if authority.Number <= number && authority.Number > oldestNumber && authority.CrossCertificate != nil {
			certificates = append(certificates, authority.CrossCertificate)
		}
	}
	return certificates
}

func (t Trust) listTrustedAuthorities() []Authority {
	return slices.DeleteFunc(slices.Clone(t.Authorities), func(authority Authority) bool { return !authority.Retired.IsZero() })
}

// UnmarshalJSON rejects another format version.
func (t *Trust) UnmarshalJSON(data []byte) error {
	type fields Trust
	if err := json.Unmarshal(data, (*fields)(t)); err != nil {
		return err
	}
	if t.FormatVersion != TrustFormatVersion {
		return fmt.Errorf("the trust store has format_version %d, but this build reads version %d", t.FormatVersion, TrustFormatVersion)
	}
	return nil
}
