package history

import (
	"context"
	"math/rand/v2"
	"net/url"
	"time"
)

const (
	// operationTimeout is above the time for which the cluster may hold a request.
	operationTimeout = 8 * time.Second
	// maxBacklog limits how far a client that was blocked catches up with its schedule.
	maxBacklog = time.Second
	// keyCount keys are in use at a time, and keyLifetime bounds the length of a list.
	keyCount     = 16
	keyLifetime  = 2 * time.Second
	zipfExponent = 1.2
	// operationsPerClient is the greatest rate of one client, so that it rarely waits for itself.
	operationsPerClient = 15
	probeRate           = 20
	requestRate         = 10
)

// profile is the way in which a client uses its connection.
type profile struct {
	synchronousCommit string
	// cancelsQueries makes the client send a cancel request shortly after each statement.
	cancelsQueries bool
	// isProbe makes the client append to a list of its own whenever its server is not in recovery.
	isProbe bool
	// bottleneck, unless empty, is executed by each append.
	bottleneck Bottleneck
}

var profiles = []profile{{}, {synchronousCommit: "off"}, {cancelsQueries: true}, {synchronousCommit: "local"}}

// connection is a long-lived connection that is opened again after it fails.
type connection interface {
	// chooseKind draws the kind of the next operation, and the kind that reads it back, if any.
	chooseKind(random *rand.Rand) (kind, readKind Kind)
	// execute fills in the operation's results. It leaves Outcome empty if it had nothing to do.
	execute(ctx context.Context, operation *Operation) error
	close()
}

// workloadClient issues operations at Poisson arrival times. A client with several connections is a
// session whose traffic moves: it reads each write back at once through the next proxy.
type workloadClient struct {
	*Recorder
	id          int
	resource    string
	rate        float64
	random      *rand.Rand
	addresses   []string
	connections []connection
}

func (r *Recorder) buildClients() (clients []*workloadClient) {
	for _, resource := range r.config.Resources {
		addClient := func(rate float64, p profile, urls ...string) {
			c := r.buildClient(len(clients), resource.Name, rate, urls...)
			for _, text := range urls {
				switch {
				case resource.isCache():
					c.connections = append(c.connections, &cacheConnection{url: text, keyPrefix: r.history.ID})
				case resource.isRedis():
					c.connections = append(c.connections, &redisListConnection{cacheConnection{url: text, keyPrefix: r.history.ID}})
				case resource.isMySQL():
					c.connections = append(c.connections, &mysqlConnection{url: text, prefix: r.history.ID, isProbe: p.isProbe, random: c.random})
				default:
					c.connections = append(c.connections, &databaseConnection{url: text, schema: r.history.ID, profile: p, random: c.random})
				}
			}
			clients = append(clients, c)
		}
		const movingClientCount = 2
		proxyCount := len(resource.ProxyURLs)
		fixedCount := max(proxyCount*len(profiles), int(r.config.Rate/operationsPerClient))
		rate := r.config.Rate / float64(fixedCount+movingClientCount)
		for index := range fixedCount {
			addClient(rate, profiles[index/proxyCount%len(profiles)], resource.ProxyURLs[index%proxyCount])
		}
		for index := range movingClientCount {
			addClient(rate, profiles[index], resource.ProxyURLs...)
		}
		if !resource.isRedis() {
			for _, serverURL := range resource.ServerURLs {
				addClient(probeRate, profile{isProbe: true}, serverURL)
			}
		}
	}
	for _, route := range r.config.Routes {
		c := r.buildClient(len(clients), route.Batch, requestRate, route.URL)
		c.connections = []connection{&httpConnection{Route: route}}
		clients = append(clients, c)
	}
	return clients
}

// buildClient returns a client without connections.
func (r *Recorder) buildClient(id int, resource string, rate float64, urls ...string) *workloadClient {
	c := &workloadClient{Recorder: r, id: id, resource: resource, rate: rate, random: rand.New(rand.NewPCG(r.config.Seed, uint64(id)))}
	for _, text := range urls {
		parsed, _ := url.Parse(text)
		c.addresses = append(c.addresses, parsed.Host)
	}
	return c
}

func (c *workloadClient) runSchedule(ctx context.Context) {
	for _, each := range c.connections {
		defer each.close()
	}
	keys := rand.NewZipf(c.random, zipfExponent, 1, keyCount-1)
	for scheduledAt := time.Duration(0); ctx.Err() == nil; {
		scheduledAt = max(scheduledAt, c.GetTime()-maxBacklog) + time.Duration(c.random.ExpFloat64()/c.rate*float64(time.Second))
		select {
		case <-ctx.Done():
			return
		case <-time.After(scheduledAt - c.GetTime()):
		}
		index := c.random.IntN(len(c.connections))
		key := int64(c.GetTime()/keyLifetime)*keyCount + int64(keys.Uint64())
		kind, readKind := c.connections[index].chooseKind(c.random)
		if kind == KindProbe {
			key = -1 - int64(c.GetTime()/keyLifetime)<<16 - int64(c.id)
		}
		c.runOperation(index, Operation{Kind: kind, Key: key})
		if len(c.connections) > 1 && readKind != "" {
			c.runOperation((index+1+c.random.IntN(len(c.connections)-1))%len(c.connections), Operation{Kind: readKind, Key: key})
		}
	}
}

// runOperation completes, executes and records operation.
func (c *workloadClient) runOperation(connectionIndex int, operation Operation) Outcome {
	ctx, cancel := context.WithTimeout(context.Background(), operationTimeout)
	defer cancel()
	operation.Resource, operation.Client, operation.Address = c.resource, c.id, c.addresses[connectionIndex]
	if operation.isDatabaseWrite() || operation.Kind == KindCacheSet {
		operation.Value = c.lastValue.Add(1)
	}
	operation.Start = c.GetTime()
	if err := c.connections[connectionIndex].execute(ctx, &operation); err != nil {
		operation.Error = err.Error()
	}
	if operation.Outcome != "" {
		// Taking the time under the lock keeps the operations ordered by their end.
		c.updateHistory(func(h *History) {
			operation.End = c.GetTime()
			h.Operations = append(h.Operations, operation)
		})
	}
	return operation.Outcome
}
