package kubernetes

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"sync"
	"time"

	discoveryv1 "k8s.io/api/discovery/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/tools/cache"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/platform/clock"
)

const (
	// retryDelay is constant, because an informer's backoff of up to a minute would miss a minute of changes after an outage.
	retryDelay  = time.Second
	listTimeout = time.Minute
	// watchDuration is the time after which the server ends a watch. The next one continues from its last version.
	watchDuration = 5 * time.Minute
)

// Watcher holds the EndpointSlices of one cluster.
type Watcher struct {
	Cluster inventory.KubernetesCluster
	// OnChange is called with the NAMESPACE/NAME of a changed Service, or with "" if any may have changed.
	OnChange func(serviceKey string)

	mutex sync.Mutex
	// services maps NAMESPACE/NAME to that Service's slices by name. It is nil unless the watch is current.
	services map[string]map[string]*discoveryv1.EndpointSlice
	// serviceKeys maps the NAMESPACE/NAME of a slice to that of its Service.
	serviceKeys map[string]string
	// failure is the first error since the last list.
	failure string
}

// Run lists and watches until ctx ends. After each failure it reads the kubeconfig again.
func (w *Watcher) Run(ctx context.Context) {
	for delay := time.Duration(0); clock.Sleep(ctx, delay) == nil; delay = retryDelay {
		err := w.followSlices(ctx)
		if ctx.Err() != nil {
			return
		}
		w.mutex.Lock()
		isFirstFailure := w.failure == ""
		if isFirstFailure {
			w.services, w.failure = nil, err.Error()
		}
		w.mutex.Unlock()
		if isFirstFailure {
			slog.Warn("the watch of a Kubernetes cluster failed; keeping the previous addresses", "cluster", w.Cluster.Name, "error", err)
			w.OnChange("")
		}
	}
}

// followSlices never returns nil.
func (w *Watcher) followSlices(ctx context.Context) error {
	source, err := newListWatch(w.Cluster)
	if err != nil {
		return err
	}
	version, err := w.listSlices(ctx, source)
	for err == nil {
		version, err = w.watchSlices(ctx, source, version)
	}
	return err
}

// listSlices names no resource version, so no API server answers from an outdated cache.
func (w *Watcher) listSlices(ctx context.Context, source *cache.ListWatch) (version string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	object, err := source.ListWithContext(ctx, metav1.ListOptions{})
	if err != nil {
		return "", err
	}
	list, isList := object.(*discoveryv1.EndpointSliceList)
	if !isList {
		return "", apierrors.FromObject(object)
	}
	defer w.OnChange("")
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.services, w.failure = map[string]map[string]*discoveryv1.EndpointSlice{}, ""
	w.serviceKeys = map[string]string{}
	for _, slice := range list.Items {
		w.storeSliceLocked(&slice)
	}
	return list.ResourceVersion, nil
}

func (w *Watcher) watchSlices(ctx context.Context, source *cache.ListWatch, version string) (lastVersion string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, watchDuration+listTimeout)
	defer cancel()
	startedAt := time.Now()
	options := metav1.ListOptions{ResourceVersion: version, AllowWatchBookmarks: true, TimeoutSeconds: new(int64(watchDuration.Seconds()))}
	events, err := source.WatchWithContext(ctx, options)
	if err != nil {
		return "", err
	}
	defer events.Stop()
	for event := range events.ResultChan() {
		slice, isSlice := event.Object.(*discoveryv1.EndpointSlice)
		if !isSlice {
			return "", apierrors.FromObject(event.Object)
		}
		if version = slice.ResourceVersion; event.Type != watch.Bookmark {
			w.applyEvent(event.Type, slice)
		}
	}
	if time.Since(startedAt) < watchDuration/2 || ctx.Err() != nil {
		return "", errors.New("the connection to the API server has ended")
	}
	return version, nil
}

func (w *Watcher) applyEvent(kind watch.EventType, slice *discoveryv1.EndpointSlice) {
	w.mutex.Lock()
	// A change of its label moves a slice to another Service.
	previousKey, wasKnown := w.serviceKeys[getSliceKey(slice)]
	delete(w.serviceKeys, getSliceKey(slice))
	if delete(w.services[previousKey], slice.Name); len(w.services[previousKey]) == 0 {
		delete(w.services, previousKey)
	}
	if kind != watch.Deleted {
		w.storeSliceLocked(slice)
	}
	w.mutex.Unlock()
	if wasKnown {
		w.OnChange(previousKey)
	}
	w.OnChange(getServiceKey(slice))
}

func (w *Watcher) storeSliceLocked(slice *discoveryv1.EndpointSlice) {
	key := getServiceKey(slice)
	if w.services[key] == nil {
		w.services[key] = map[string]*discoveryv1.EndpointSlice{}
	}
	slice.ManagedFields = nil
	w.services[key][slice.Name], w.serviceKeys[getSliceKey(slice)] = slice, key
}

func getSliceKey(slice *discoveryv1.EndpointSlice) string { return slice.Namespace + "/" + slice.Name }

func getServiceKey(slice *discoveryv1.EndpointSlice) string {
	return slice.Namespace + "/" + slice.Labels[discoveryv1.LabelServiceName]
}

// FindEndpoints returns the addresses of service. While the watch is not current, they are those of previous.
func (w *Watcher) FindEndpoints(service inventory.KubernetesService, previous api.KubernetesEndpoints) (_ api.KubernetesEndpoints, isCurrent bool) {
	namespace, name, port := service.Split()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch {
	case w.failure != "":
		previous.Problem = "the watch has failed: " + w.failure
		return previous, false
	case w.services == nil:
		return previous, false
	}
	return selectEndpoints(maps.Values(w.services[namespace+"/"+name]), port), true
}
