package estate

import (
	"context"
	"math/rand/v2"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"
)

const (
	basketSize           = 6
	merchantAccountCount = 64
)

// order is the state of one checkout.
type order struct {
	id           int64
	productIDs   []int
	warehouseIDs [basketSize]int
	answer       Answer
}

// handleCheckout makes 30 sequential calls to the orders database: 6 stock lookups, a transaction
// of 15 calls and one of 9. No transaction is open during a call to another service.
func handleCheckout(ctx context.Context, s *server, r *request) (Answer, error) {
	o := order{productIDs: ListBasketProducts(r.productID), answer: Answer{Key: r.sessionID}}
	var lookups errgroup.Group
	lookups.Go(func() error { return s.callServices(ctx, r, "auth", "tax") })
	lookups.Go(func() error { return o.findWarehouses(ctx, s) })
	lookups.Go(func() error {
		quote, err := s.callService(ctx, r, "pricing")
		o.answer.AmountCents = quote.AmountCents
		return err
	})
	if err := lookups.Wait(); err != nil {
		return Answer{}, err
	}
	r.amountCents = o.answer.AmountCents
	if err := s.runTransaction(ctx, r, func(tx pgx.Tx) error { return o.reserveStock(ctx, tx, r) }); err != nil {
		return Answer{}, err
	}
	if _, err := s.callService(ctx, r, "payment"); err != nil {
		return Answer{}, err
	}
	err := s.runTransaction(ctx, r, func(tx pgx.Tx) error { return o.confirmOrder(ctx, tx, r) })
	return o.answer, err
}

func (o *order) findWarehouses(ctx context.Context, s *server) error {
	for index, productID := range o.productIDs {
		if err := s.database.QueryRow(ctx, "SELECT warehouse_id FROM stock WHERE product_id = $1", productID).Scan(&o.warehouseIDs[index]); err != nil {
			return err
		}
	}
	return nil
}

func (o *order) reserveStock(ctx context.Context, tx pgx.Tx, r *request) error {
	if err := tx.QueryRow(ctx, "INSERT INTO orders (request_id, session_id, amount_cents) VALUES ($1, $2, $3) RETURNING id",
		r.id, r.sessionID, r.amountCents).Scan(&o.id); err != nil {
		return err
	}
	var statements []statement
	for index, productID := range o.productIDs {
		statements = append(statements,
			statement{"INSERT INTO order_lines VALUES ($1, $2)", []any{o.id, productID}},
			statement{"INSERT INTO reservations VALUES ($1, $2, $3)", []any{o.id, productID, o.warehouseIDs[index]}})
	}
	return executeStatements(ctx, tx, statements)
}

// confirmOrder locks the customer's row last, because concurrent orders of one session share it.
func (o *order) confirmOrder(ctx context.Context, tx pgx.Tx, r *request) error {
	if err := executeStatements(ctx, tx, []statement{
		{"INSERT INTO order_events VALUES ($1, $2)", []any{o.id, "paid"}},
		{"INSERT INTO invoices VALUES ($1, $2)", []any{o.id, r.amountCents}},
		{"UPDATE reservations SET is_confirmed = true WHERE order_id = $1", []any{o.id}},
		{"INSERT INTO shipments SELECT $1, count(*) FROM order_lines WHERE order_id = $1", []any{o.id}},
		{"INSERT INTO order_events VALUES ($1, $2)", []any{o.id, "confirmed"}},
	}); err != nil {
		return err
	}
	if err := tx.QueryRow(ctx, `INSERT INTO customers VALUES ($1, 1) ON CONFLICT (session_id)
		DO UPDATE SET order_count = customers.order_count + 1 RETURNING order_count`, r.sessionID).Scan(&o.answer.Version); err != nil {
		return err
	}
	_, err := tx.Exec(ctx, "UPDATE orders SET version = $2 WHERE id = $1", o.id, o.answer.Version)
	return err
}

// handlePayment moves the amount from the session's wallet to one of several merchant accounts,
// which keeps the lock queue on each of them short.
func handlePayment(ctx context.Context, s *server, r *request) (Answer, error) {
	return Answer{AmountCents: r.amountCents}, s.runTransaction(ctx, r, func(tx pgx.Tx) error {
		return executeStatements(ctx, tx, []statement{
			{"INSERT INTO payments (request_id, session_id, amount_cents) VALUES ($1, $2, $3)", []any{r.id, r.sessionID, r.amountCents}},
			{`INSERT INTO wallets VALUES ($1, $2) ON CONFLICT (session_id)
				DO UPDATE SET balance_cents = wallets.balance_cents + excluded.balance_cents`, []any{r.sessionID, -r.amountCents}},
			{"UPDATE merchant_accounts SET balance_cents = balance_cents + $2 WHERE id = $1", []any{rand.N(merchantAccountCount), r.amountCents}},
		})
	})
}
