package estate

import "context"

// definition describes one service behind the gateway. Each service has one operation.
type definition struct {
	name string
	// route is the operation's method and path, such as "GET /browse".
	route string
	// isPublic exposes route through the gateway.
	isPublic        bool
	database, cache string
	// stages run in sequence before handle. The services of one stage are called in parallel.
	stages [][]string
	// handle computes the answer. Without it, the answer is empty.
	handle handler
	// background services are called off the request path, after handle has succeeded.
	background []string
	// isAsynchronous is set if only background calls lead to the service.
	isAsynchronous bool
}

type handler func(ctx context.Context, s *server, r *request) (Answer, error)

// definitions lists the services by cluster. Calls between clusters are parallel or in the
// background, so they add at most one crossing of the link to a request.
var definitions = []definition{
	// Checkout and payments. handleCheckout calls pricing, auth, tax and payment.
	{name: "checkout", route: "POST /checkout", isPublic: true, database: OrdersDatabase, handle: handleCheckout, background: []string{"fulfilment"}},
	{name: "order-history", route: "GET /orders", isPublic: true, database: OrdersDatabase, stages: [][]string{{"currency"}},
		handle: readSessionVersion("SELECT coalesce(max(order_count), 0) FROM customers WHERE session_id = $1")},
	{name: "payment", route: "POST /charge", database: PaymentsDatabase, stages: [][]string{{"fraud"}}, handle: handlePayment},
	{name: "fraud", route: "GET /score", database: PaymentsDatabase,
		handle: readSessionVersion("SELECT count(*) FROM blocked_sessions WHERE session_id = $1")},
	{name: "tax", route: "GET /rate", stages: [][]string{{"currency"}}},
	{name: "currency", route: "GET /exchange-rate"},

	// Catalog.
	{name: "browse", route: "GET /browse", isPublic: true, handle: composePage("product", "recommendation", "media")},
	{name: "product", route: "GET /product", database: CatalogDatabase, cache: CatalogCache, handle: handleProductRead},
	{name: "reviews", route: "POST /reviews", isPublic: true, database: CatalogDatabase, cache: CatalogCache,
		stages: [][]string{{"moderation"}}, handle: handleReview},
	{name: "pricing", route: "GET /quote", database: CatalogDatabase, handle: handleQuote},
	{name: "recommendation", route: "GET /recommendations"},
	{name: "media", route: "GET /images"},
	{name: "moderation", route: "POST /screen", stages: [][]string{{"media"}}},

	// Accounts and sessions.
	{name: "profile", route: "GET /profile", isPublic: true, handle: composePage("identity", "address")},
	{name: "identity", route: "GET /identity", database: AccountsDatabase, cache: SessionCache, handle: handleProfileRead},
	{name: "account", route: "POST /profile", isPublic: true, database: AccountsDatabase, cache: SessionCache,
		stages: [][]string{{"auth"}, {"address"}}, handle: handleProfileChange, background: []string{"notification"}},
	{name: "auth", route: "GET /verify", database: AccountsDatabase,
		handle: readSessionVersion("SELECT count(*) FROM revoked_sessions WHERE session_id = $1")},
	{name: "address", route: "GET /address"},

	// Fulfilment.
	{name: "fulfilment", route: "POST /fulfil", isAsynchronous: true, stages: [][]string{{"warehouse"}, {"shipping"}, {"notification"}}},
	{name: "warehouse", route: "POST /pick", isAsynchronous: true},
	{name: "shipping", route: "POST /label", isAsynchronous: true},
	{name: "notification", route: "POST /notify", isAsynchronous: true},
}
