package identity

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"siteshift.example/siteshift/internal/domain"
)

// Role determines what a credential may do.
type Role string

// The roles.
const (
	RoleControl Role = "control"
	RoleAgent   Role = "agent"
	RoleProxy   Role = "proxy"
	// RoleViewer reads, RoleOperator also gives commands, and RoleAdmin also manages credentials.
	RoleViewer   Role = "viewer"
	RoleOperator Role = "operator"
	RoleAdmin    Role = "admin"
	// RoleTeam also moves the batches of its teams, and RoleOnCall also stops or reverses anything. Both lie between RoleViewer and RoleOperator.
	RoleTeam   Role = "team"
	RoleOnCall Role = "on-call"
	// RoleExporter sends traces.
	RoleExporter Role = "exporter"
	// RoleRegistrar registers service instances.
	RoleRegistrar Role = "registrar"
	// RoleMonitor reads metrics and health, as RoleViewer also may.
	RoleMonitor Role = "monitor"
	// RoleToken is the role of every enrolment token, whatever role it enrols.
	RoleToken Role = "token"
)

// Roles lists the roles that a credential can have.
var Roles = []Role{RoleControl, RoleAgent, RoleProxy, RoleViewer, RoleTeam, RoleOnCall, RoleOperator, RoleAdmin, RoleExporter, RoleRegistrar, RoleMonitor}

// rankedRoles lists the roles that each include the ones before them.
var rankedRoles = []Role{RoleMonitor, RoleViewer, RoleTeam, RoleOnCall, RoleOperator, RoleAdmin}

// IsNode reports whether the role is that of a siteshift server.
func (r Role) IsNode() bool { return r == RoleControl || r == RoleAgent || r == RoleProxy }

// CanListCredentials reports whether the role may read the names and roles of all credentials.
func (r Role) CanListCredentials() bool { return r.IsNode() || r.Includes(RoleMonitor) }

// Includes reports whether the role may do everything that other may.
func (r Role) Includes(other Role) bool {
	otherRank := slices.Index(rankedRoles, other)
	return r == other || otherRank >= 0 && slices.Index(rankedRoles, r) > otherRank
}

// Subject is the holder of a credential. Only a node has a Site.
type Subject struct {
	Role Role        `json:"role"`
	Name string      `json:"name"`
	Site domain.Site `json:"site,omitempty"`
}

func (s Subject) String() string { return fmt.Sprintf("%s %q", s.Role, s.Name) }

// HasRole reports whether the subject's role includes one of roles.
func (s Subject) HasRole(roles ...Role) bool { return slices.ContainsFunc(roles, s.Role.Includes) }

// Peer is the content of a certificate.
type Peer struct {
	Subject
	// CredentialID is the same in a token and in every certificate that descends from it.
	CredentialID string
	// Generation is 0 in a token, and increases with each renewal.
	Generation      uint64
	AuthorityNumber int
	// expiresAt is zero for a node, whose certificate is not checked against the clock.
	expiresAt time.Time
}

func (p Peer) encodeName() pkix.Name {
	name := pkix.Name{CommonName: p.Name, OrganizationalUnit: []string{string(p.Role)}, SerialNumber: fmt.Sprintf("%s.%d", p.CredentialID, p.Generation)}
	if p.Site != "" {
		name.Locality = []string{string(p.Site)}
	}
	return name
}

func decodePeer(certificate *x509.Certificate) (Peer, error) {
	name := certificate.Subject
	credentialID, generationText, _ := strings.Cut(name.SerialNumber, ".")
	generation, generationError := strconv.ParseUint(generationText, 10, 64)
	authorityNumber, authorityError := strconv.Atoi(certificate.Issuer.SerialNumber)
	if generationError != nil || authorityError != nil || len(name.OrganizationalUnit) != 1 {
		return Peer{}, fmt.Errorf("the certificate of %.100q is not a siteshift credential", name.CommonName)
	}
	peer := Peer{
		Subject:      Subject{Role: Role(name.OrganizationalUnit[0]), Name: name.CommonName, Site: domain.Site(strings.Join(name.Locality, ""))},
		CredentialID: credentialID, Generation: generation, AuthorityNumber: authorityNumber,
	}
	if !peer.Role.IsNode() {
		peer.expiresAt = certificate.NotAfter
	}
	return peer, nil
}
