package inventory

import (
	"cmp"
	"net"
	"path/filepath"
	"slices"
	"time"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/identity"
)

const (
	defaultCredentialsDirectory = "credentials"
	defaultCertificateLifetime  = 90 * 24 * time.Hour
	minCertificateLifetime      = time.Minute
)

// Security configures credentials. Every field has a default.
type Security struct {
	// CredentialsDirectory holds a directory for each node of the host, by the node's name. A relative
	// path starts at the inventory's directory. It is apart from the state directories, so that a node
	// that has lost its state rejoins without a new token.
	CredentialsDirectory string `yaml:"credentials_directory,omitempty"`
	// CertificateLifetime defaults to 90 days. A node renews its certificate after a third of it.
	CertificateLifetime time.Duration `yaml:"certificate_lifetime,omitempty"`
	// RequireApproval makes every command that moves forward wait for a second operator, so that one
	// mistaken or stolen credential cannot move the estate. It is off because it needs two people on
	// duty; turn it on where change control demands them. See journal/credentials-and-audit.md.
	RequireApproval bool `yaml:"require_approval,omitempty"`
	// AuditWebhook receives every entry of the audit log.
	AuditWebhook Webhook `yaml:"audit_webhook,omitempty"`
}

// GetCredentialDirectory returns the directory of the credential called name.
func (inv *Inventory) GetCredentialDirectory(name string) string {
	return filepath.Join(inv.Security.CredentialsDirectory, name)
}

// GetCertificateLifetime returns the lifetime of new certificates.
func (inv *Inventory) GetCertificateLifetime() time.Duration {
	return cmp.Or(inv.Security.CertificateLifetime, defaultCertificateLifetime)
}

// ListSubjects returns the role, the name and the site of every node.
func (inv *Inventory) ListSubjects() (subjects []identity.Subject) {
	inv.visitNodes(func(subject identity.Subject, _ ...Endpoint) { subjects = append(subjects, subject) })
	return subjects
}

// FindSubject returns the node called name.
func (inv *Inventory) FindSubject(name string) (identity.Subject, bool) {
	return findFirst(inv.ListSubjects(), func(subject identity.Subject) bool { return subject.Name == name })
}

// MapServerNames maps each address that a node at clientSite dials to the name of the node behind it.
func (inv *Inventory) MapServerNames(clientSite domain.Site) map[string]string {
	names := map[string]string{}
	inv.visitNodes(func(subject identity.Subject, endpoints ...Endpoint) {
		for _, endpoint := range endpoints {
			for _, address := range endpoint.GetAddresses(clientSite, subject.Site) {
				names[address] = subject.Name
			}
		}
	})
	return names
}

func (inv *Inventory) visitNodes(visit func(identity.Subject, ...Endpoint)) {
	for _, node := range inv.Controls {
		visit(identity.Subject{Role: identity.RoleControl, Name: node.Name, Site: node.Site}, node.API)
	}
	for _, node := range inv.Agents {
		visit(identity.Subject{Role: identity.RoleAgent, Name: node.Name, Site: node.Site}, node.API, node.Gate, node.Replication)
	}
	for _, node := range inv.Proxies {
		visit(identity.Subject{Role: identity.RoleProxy, Name: node.Name, Site: node.Site}, node.Peer)
	}
}

// ListHostNames returns the names and IP addresses by which a trace exporter may know the control node.
func (c Control) ListHostNames() []string {
	names := []string{identity.ControlHostName}
	for _, address := range slices.Concat(c.OTLPAddresses, []string{c.API.Address}, c.API.RemoteAddresses) {
		if host, _, _ := net.SplitHostPort(address); host != "" && !slices.Contains(names, host) {
			names = append(names, host)
		}
	}
	return names
}

// IsReplicaAgent reports whether subject is an agent that holds a replica of the resource, and is not joining.
func (r Resource) IsReplicaAgent(subject identity.Subject) bool {
	return subject.Role == identity.RoleAgent && r.HasMember(subject.Name)
}

func (v *validator) checkSecurity() {
	lifetime := v.inv.GetCertificateLifetime()
	v.checkValue("security.certificate_lifetime", lifetime.String(), lifetime >= minCertificateLifetime, "at least "+minCertificateLifetime.String())
}
