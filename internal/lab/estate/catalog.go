package estate

import (
	"context"
	"strconv"
)

func handleProductRead(ctx context.Context, s *server, r *request) (Answer, error) {
	key := strconv.Itoa(r.productID)
	return s.readThroughCache(ctx, key, func() (Answer, error) {
		answer := Answer{Key: key}
		err := s.database.QueryRow(ctx, "SELECT review_count, price_cents FROM products WHERE id = $1", r.productID).Scan(&answer.Version, &answer.AmountCents)
		return answer, err
	})
}

func handleReview(ctx context.Context, s *server, r *request) (Answer, error) {
	return s.writeAndInvalidate(ctx, r, strconv.Itoa(r.productID), r.productID,
		"UPDATE products SET review_count = review_count + 1 WHERE id = $1 RETURNING review_count",
		"INSERT INTO reviews (request_id, product_id, version) VALUES ($1, $2, $3)")
}

func handleQuote(ctx context.Context, s *server, r *request) (Answer, error) {
	var answer Answer
	err := s.database.QueryRow(ctx, "SELECT sum(price_cents)::bigint FROM products WHERE id = ANY($1)", ListBasketProducts(r.productID)).Scan(&answer.AmountCents)
	return answer, err
}
