package estate

import (
	"embed"
	"fmt"
	"slices"
)

// The names of the stores. Each is also the db.namespace of the store's spans.
const (
	OrdersDatabase   = "orders-db"
	PaymentsDatabase = "payments-db"
	CatalogDatabase  = "catalog-db"
	AccountsDatabase = "accounts-db"
	CatalogCache     = "catalog-cache"
	SessionCache     = "session-cache"
)

// The headers of the shop's HTTP interface.
const (
	// SessionHeader holds the session key. The default is "anonymous".
	SessionHeader = "X-Session-Id"
	// RequestIDHeader identifies a write in the databases. The default is a random value.
	RequestIDHeader = "X-Request-Id"
	// SiteHeader names the site of the service that handled the request behind the gateway.
	SiteHeader = "X-Served-By-Site"
	// NotCommittedHeader is set on an error response if the request certainly committed nothing.
	NotCommittedHeader = "X-Not-Committed"
)

// HealthPath answers 200 at each service's own address without calling any dependency.
const HealthPath = "/healthz"

// ProductCount is the number of seeded products. Their ids start at 1.
const ProductCount = 1000

const gatewayName = "gateway"

// Service describes one service to the lab.
type Service struct {
	Name string
	// Stores are the names of the databases and caches that the service connects to.
	Stores          []string
	RunsAtBothSites bool
	IsAsynchronous  bool
}

// Database describes one PostgreSQL database to the lab.
type Database struct {
	Name string
	// SetupSQL creates and seeds the tables. It holds several statements.
	SetupSQL string
}

// Answer is the JSON body of every successful response.
type Answer struct {
	// Key is the session key or the product id that Version belongs to.
	Key string `json:"key,omitempty"`
	// Version is the number of writes to Key: orders, reviews or profile changes.
	Version int64 `json:"version"`
	// AmountCents is an order's total or a product's price.
	AmountCents int64 `json:"amount_cents,omitempty"`
}

// ListServices returns every service, the gateway first.
func ListServices() []Service {
	services := []Service{{Name: gatewayName, RunsAtBothSites: true}}
	for _, definition := range definitions {
		stores := slices.DeleteFunc([]string{definition.database, definition.cache}, func(name string) bool { return name == "" })
		services = append(services, Service{Name: definition.name, Stores: stores, IsAsynchronous: definition.isAsynchronous})
	}
	return services
}

//go:embed schema/*.sql
var schemaFiles embed.FS

// ListDatabases returns every PostgreSQL database.
func ListDatabases() []Database {
	var databases []Database
	for _, name := range []string{OrdersDatabase, PaymentsDatabase, CatalogDatabase, AccountsDatabase} {
		databases = append(databases, Database{Name: name, SetupSQL: mustReadSchema("common") + mustReadSchema(name)})
	}
	return databases
}

func mustReadSchema(name string) string {
	content, err := schemaFiles.ReadFile("schema/" + name + ".sql")
	if err != nil {
		panic(fmt.Sprintf("embedded schema %q: %v", name, err))
	}
	return string(content)
}

// ListCaches returns the name of every Redis cache.
func ListCaches() []string { return []string{CatalogCache, SessionCache} }

// GetIngressRoutes maps each ingress path prefix to a service name.
func GetIngressRoutes() map[string]string { return map[string]string{"/": gatewayName} }

// ComputePriceCents returns the price that catalog-db.sql seeds for productID.
func ComputePriceCents(productID int) int64 { return int64(100 + productID*37%4900) }

// ListBasketProducts returns the products of the order that a checkout of productID creates.
func ListBasketProducts(productID int) []int {
	productIDs := make([]int, basketSize)
	for index := range productIDs {
		productIDs[index] = (productID-1+index)%ProductCount + 1
	}
	return productIDs
}
