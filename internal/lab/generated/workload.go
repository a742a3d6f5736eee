package generated

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
)

// The checkout, which makes CheckoutCallCount sequential calls to its database.
const (
	CheckoutService   = "checkout"
	CheckoutDatabase  = "checkout-db"
	CheckoutCallCount = 30
)

const (
	// WriteShare is the share of the requests that write, checkouts included.
	WriteShare = 25.0 / 60
	// hottestShare is the busiest database's share of the writes.
	hottestShare = 0.2
	// readSkew is the exponent of the Zipf distribution of reads over databases.
	readSkew    = 0.6
	maxTeamSize = 18
	// servicesPerHub gives 8 hubs to 1,800 services.
	servicesPerHub = 225
)

// Size holds the parameters of a Workload.
type Size struct {
	Seed          uint64 `yaml:"seed"`
	ServiceCount  int    `yaml:"service_count"`
	DatabaseCount int    `yaml:"database_count"`
	// CacheCount databases are read through a cache. Each hub has one more cache.
	CacheCount int `yaml:"cache_count"`
	// CallsPerRead is the mean number of service and store calls in a read's call tree, apart from the
	// path to the database that it reads.
	CallsPerRead  float64 `yaml:"calls_per_read"`
	CheckoutShare float64 `yaml:"checkout_share"`
}

// Workload is a call graph that can run. Each database has a route that reads a counter and one that
// increments it. Both go from the entry service of its team to its owner, and a read first runs the
// entry service's call tree.
type Workload struct {
	Size
	// Services includes the hubs and Checkout.
	Services []*Handler
	Checkout *Handler
	// Databases starts with CheckoutDatabase.
	Databases []Database
	Caches    []string
}

// Database is a database and the services on its routes.
type Database struct {
	Name         string
	Entry, Owner *Handler
	// Cache is empty if reads go to the database.
	Cache string
	// ReadShare and WriteShare are the shares of all requests that the database's two routes have.
	ReadShare, WriteShare float64
}

// IsDatabase reports whether the handler is a PostgreSQL.
func (h *Handler) IsDatabase() bool { return strings.HasSuffix(h.Node, "-db") }

// IsCache reports whether the handler is a Redis.
func (h *Handler) IsCache() bool { return strings.HasSuffix(h.Node, "-cache") }

// DrawCallCount returns the number of calls that the step makes in one request.
func (s Step) DrawCallCount(random *rand.Rand) int {
	if random.Float64() >= s.Probability {
		return 0
	}
	return s.RepeatCount - random.IntN(s.RepeatCount/2+1)
}

func (s Step) getMeanCallCount() float64 {
	return s.Probability * (float64(s.RepeatCount) - float64(s.RepeatCount/2)/2)
}

func (s Size) checkFields() error {
	switch {
	case s.ServiceCount < 8 || s.ServiceCount > 100_000:
		return fmt.Errorf("service_count is %d, expected 8 to 100000", s.ServiceCount)
	case s.DatabaseCount < 2 || s.DatabaseCount > 2000:
		return fmt.Errorf("database_count is %d, expected 2 to 2000", s.DatabaseCount)
	case s.CacheCount < 0 || s.CacheCount >= s.DatabaseCount:
		return fmt.Errorf("cache_count is %d, expected 0 to %d", s.CacheCount, s.DatabaseCount-1)
	case !(s.CallsPerRead >= 0):
		return fmt.Errorf("calls_per_read is %g, expected 0 or more", s.CallsPerRead)
	case !(s.CheckoutShare > 0 && s.CheckoutShare < WriteShare):
		return fmt.Errorf("checkout_share is %g, expected a fraction above 0 and below %.2f", s.CheckoutShare, WriteShare)
	}
	return nil
}

// GenerateWorkload returns the same workload for the same size.
func GenerateWorkload(size Size) (*Workload, error) {
	if err := size.checkFields(); err != nil {
		return nil, err
	}
	g := generateTeams(Shape{
		ServiceCount: size.ServiceCount, DatabaseCount: size.DatabaseCount, TeamSize: min(maxTeamSize, size.ServiceCount/2),
		CrossTeamShare: 0.08, HubCount: max(1, size.ServiceCount/servicesPerHub), HubShare: 0.1, SharedDatabaseShare: 0.02,
	}, size.Seed)
	g.databases[0].Node = CheckoutDatabase
	w := &Workload{Size: size, Services: slices.Clone(g.services), Checkout: &Handler{Node: CheckoutService}}
	for _, name := range []string{"pricing", "fraud"} {
		callee := &Handler{Node: name, Path: "call"}
		w.Checkout.Steps = append(w.Checkout.Steps, Step{Target: callee, Probability: 1, RepeatCount: 1, JoinsStage: true})
		w.Services = append(w.Services, callee)
	}
	w.Services = append(append(w.Services, w.Checkout), g.hubs...)
	for _, hub := range g.hubs {
		w.Caches = append(w.Caches, hub.Steps[0].Target.Node)
	}
	w.addDatabases(g)
	w.scaleCallTrees()
	return w, nil
}

// addDatabases gives the databases Zipf-distributed shares in random order.
func (w *Workload) addDatabases(g *generator) {
	sumWeights := func(exponent float64) (sum float64) {
		for rank := range g.databases {
			sum += math.Pow(float64(rank+1), -exponent)
		}
		return sum
	}
	exponent := findThreshold(2, func(exponent float64) bool { return 1/sumWeights(exponent) >= hottestShare })
	for index, rank := range g.Perm(len(g.databases)) {
		team := g.services[index*g.teamCount/len(g.databases)*g.TeamSize:][:g.TeamSize]
		database := Database{
			Name: g.databases[index].Node, Entry: team[0], Owner: team[1+g.IntN(len(team)-1)],
			ReadShare:  (1 - WriteShare) * math.Pow(float64(rank+1), -readSkew) / sumWeights(readSkew),
			WriteShare: (WriteShare - w.CheckoutShare) * math.Pow(float64(rank+1), -exponent) / sumWeights(exponent),
		}
		if index*w.CacheCount/len(g.databases) < (index+1)*w.CacheCount/len(g.databases) {
			database.Cache = strings.TrimSuffix(database.Name, "-db") + "-cache"
			w.Caches = append(w.Caches, database.Cache)
		}
		w.Databases = append(w.Databases, database)
	}
}

// scaleCallTrees lowers the probability of every call by one factor, which gives CallsPerRead and keeps
// every edge of the graph.
func (w *Workload) scaleCallTrees() {
	var countCalls func(h *Handler, factor float64) float64
	countCalls = func(h *Handler, factor float64) (count float64) {
		for _, step := range h.Steps {
			count += factor * step.getMeanCallCount() * (1 + countCalls(step.Target, factor))
		}
		return count
	}
	factor := findThreshold(1, func(factor float64) bool {
		var mean float64
		for _, database := range w.Databases {
			mean += database.ReadShare / (1 - WriteShare) * countCalls(database.Entry, factor)
		}
		return mean >= w.CallsPerRead
	})
	for _, service := range w.Services {
		for index := 0; service != w.Checkout && index < len(service.Steps); index++ {
			service.Steps[index].Probability *= factor
		}
	}
}

// findThreshold returns the lowest value from 0 to high that is sufficient, or high if none is.
func findThreshold(high float64, isSufficient func(float64) bool) float64 {
	for low := 0.0; high-low > 1e-6; {
		if middle := (low + high) / 2; isSufficient(middle) {
			high = middle
		} else {
			low = middle
		}
	}
	return high
}

// CountCalls returns the mean number of calls that each node receives or makes for one request at the
// ingress.
func (w *Workload) CountCalls() map[string]float64 {
	counts := map[string]float64{}
	addCalls := func(caller, callee string, count float64) {
		counts[caller] += count
		counts[callee] += count
	}
	var addTree func(h *Handler, count float64)
	addTree = func(h *Handler, count float64) {
		for _, step := range h.Steps {
			addCalls(h.Node, step.Target.Node, count*step.getMeanCallCount())
			addTree(step.Target, count*step.getMeanCallCount())
		}
	}
	counts[CheckoutService] += w.CheckoutShare
	addTree(w.Checkout, w.CheckoutShare)
	addCalls(CheckoutService, CheckoutDatabase, CheckoutCallCount*w.CheckoutShare)
	for _, database := range w.Databases {
		share := database.ReadShare + database.WriteShare
		counts[database.Entry.Node] += share
		addCalls(database.Entry.Node, database.Owner.Node, share)
		addCalls(database.Owner.Node, database.Name, share)
		addTree(database.Entry, database.ReadShare)
	}
	return counts
}

// ListStores returns the databases and caches that service connects to.
func (w *Workload) ListStores(service *Handler) (names []string) {
	if service == w.Checkout {
		names = append(names, CheckoutDatabase)
	}
	for _, step := range service.Steps {
		if step.Target.IsDatabase() || step.Target.IsCache() {
			names = append(names, step.Target.Node)
		}
	}
	for _, database := range w.Databases {
		if database.Owner == service {
			names = append(names, database.Name, database.Cache)
		}
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool { return name == "" })
}
