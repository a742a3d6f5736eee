CREATE TABLE products (
    id integer PRIMARY KEY,
    category_id integer NOT NULL,
    price_cents bigint NOT NULL,
    review_count bigint NOT NULL DEFAULT 0
);
CREATE INDEX ON products (category_id);
CREATE TABLE reviews (
    id bigserial PRIMARY KEY,
    request_id text NOT NULL,
    product_id integer NOT NULL,
    version bigint NOT NULL
);

INSERT INTO products SELECT id, id % 50, 100 + id * 37 % 4900 FROM generate_series(1, 1000) AS id;
