package inventory

import (
	"fmt"
	"maps"
	"regexp"
	"slices"

	"siteshift.example/siteshift/internal/domain"
)

const dnsLabel = `[a-z0-9](?:[-a-z0-9]{0,61}[a-z0-9])?`

var (
	namespacePattern         = regexp.MustCompile(`^(` + dnsLabel + `)?$`)
	kubernetesServicePattern = regexp.MustCompile(`^(` + dnsLabel + `)/(` + dnsLabel + `)(?::(` + dnsLabel + `))?$`)
)

// KubernetesCluster is a source of the service instances of one site.
type KubernetesCluster struct {
	Name string      `yaml:"name" json:"name"`
	Site domain.Site `yaml:"site" json:"site"`
	// Kubeconfig is a path on the control hosts of Site. Context defaults to that file's current context.
	Kubeconfig string `yaml:"kubeconfig" json:"kubeconfig"`
	Context    string `yaml:"context,omitempty" json:"context,omitempty"`
	// Namespace, if set, is the only one that is watched.
	Namespace string `yaml:"namespace,omitempty" json:"namespace,omitempty"`
}

// Watches reports whether the cluster's endpoints of service count at site.
func (c KubernetesCluster) Watches(site domain.Site, service KubernetesService) bool {
	namespace, _, _ := service.Split()
	return c.Site == site && (c.Namespace == "" || c.Namespace == namespace)
}

// KubernetesService is NAMESPACE/NAME, optionally followed by a colon and a port's name or its number at the pods.
type KubernetesService string

// Split returns empty strings if s is invalid.
func (s KubernetesService) Split() (namespace, name, port string) {
	if match := kubernetesServicePattern.FindStringSubmatch(string(s)); match != nil {
		return match[1], match[2], match[3]
	}
	return "", "", ""
}

func (v *validator) checkKubernetes() {
	for index, cluster := range v.inv.KubernetesClusters {
		field := fmt.Sprintf("kubernetes_clusters[%d]", index)
		v.checkName(field+".name", "Kubernetes clusters", cluster.Name)
		v.checkSite(field+".site", cluster.Site)
		v.checkDirectory(field+".kubeconfig", cluster.Kubeconfig)
		v.checkValue(field+".namespace", cluster.Namespace, namespacePattern.MatchString(cluster.Namespace), "lowercase letters, digits and hyphens")
	}
	for serviceIndex, service := range v.inv.Services {
		for _, site := range slices.Sorted(maps.Keys(service.Kubernetes)) {
			v.checkSite(fmt.Sprintf("services[%d].kubernetes", serviceIndex), site)
			for index, reference := range service.Kubernetes[site] {
				field := fmt.Sprintf("services[%d].kubernetes.%s[%d]", serviceIndex, site, index)
				isWatched := slices.ContainsFunc(v.inv.KubernetesClusters, func(cluster KubernetesCluster) bool { return cluster.Watches(site, reference) })
				isValid := kubernetesServicePattern.MatchString(string(reference))
				if v.checkValue(field, string(reference), isValid, "NAMESPACE/NAME or NAMESPACE/NAME:PORT, in lowercase") && !isWatched {
					v.addProblem(field, "is %q, but no entry of kubernetes_clusters watches that namespace at site %s", reference, site)
				}
			}
		}
	}
}
