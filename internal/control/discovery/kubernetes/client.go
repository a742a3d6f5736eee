// Package kubernetes watches the EndpointSlices of one cluster, and selects the addresses that may receive calls.
// It registers only that type with client-go, which keeps every other API group out of the executable.
package kubernetes

import (
	"context"
	"errors"
	"fmt"

	discoveryv1 "k8s.io/api/discovery/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/fields"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/serializer"
	"k8s.io/client-go/rest"
	"k8s.io/client-go/tools/cache"
	"k8s.io/client-go/tools/clientcmd"

	"siteshift.example/siteshift/internal/inventory"
)

// newListWatch reads the kubeconfig of cluster and the files that it names. It opens no connection.
func newListWatch(cluster inventory.KubernetesCluster) (*cache.ListWatch, error) {
	// Unlike the usual loader, these never fall back to the environment or to the host's own cluster.
	file, err := (&clientcmd.ClientConfigLoadingRules{ExplicitPath: cluster.Kubeconfig}).Load()
	if err != nil {
		return nil, err
	}
	config, err := clientcmd.NewNonInteractiveClientConfig(*file, cluster.Context, &clientcmd.ConfigOverrides{}, nil).ClientConfig()
	if clientcmd.IsEmptyConfig(err) {
		return nil, errors.New("the file selects no cluster; set its current-context, or context in the inventory")
	} else if err != nil {
		return nil, err
	}
	scheme := runtime.NewScheme()
	if err := discoveryv1.AddToScheme(scheme); err != nil {
		return nil, err
	}
	config.APIPath, config.GroupVersion, config.ContentType = "/apis", &discoveryv1.SchemeGroupVersion, runtime.ContentTypeProtobuf
	config.NegotiatedSerializer, config.UserAgent = serializer.NewCodecFactory(scheme).WithoutConversion(), "siteshift"
	client, err := rest.RESTClientFor(config)
	if err != nil {
		return nil, err
	}
	return cache.NewListWatchFromClient(client, "endpointslices", cluster.Namespace, fields.Everything()), nil
}

// CheckKubeconfig returns an error unless the files of cluster are valid.
func CheckKubeconfig(cluster inventory.KubernetesCluster) error {
	_, err := newListWatch(cluster)
	return wrapError(cluster, err)
}

// CheckAccess returns an error unless this host may list and watch the EndpointSlices of cluster.
func CheckAccess(ctx context.Context, cluster inventory.KubernetesCluster) error {
	source, err := newListWatch(cluster)
	if err == nil {
		_, err = source.ListWithContext(ctx, metav1.ListOptions{Limit: 1})
	}
	if err != nil {
		return wrapError(cluster, err)
	}
	// Without a version, the API server waits up to 3 s for its cache to become current. "0" accepts any version.
	events, err := source.WatchWithContext(ctx, metav1.ListOptions{ResourceVersion: "0"})
	if err == nil {
		events.Stop()
	}
	return wrapError(cluster, err)
}

func wrapError(cluster inventory.KubernetesCluster, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("kubeconfig %s of Kubernetes cluster %s: %w", cluster.Kubeconfig, cluster.Name, err)
}
