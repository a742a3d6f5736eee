CREATE TABLE stock (product_id integer PRIMARY KEY, warehouse_id integer NOT NULL);
CREATE TABLE customers (session_id text PRIMARY KEY, order_count bigint NOT NULL);
-- version is NULL until the order is paid, and then the customer's order_count.
CREATE TABLE orders (
    id bigserial PRIMARY KEY,
    request_id text NOT NULL,
    session_id text NOT NULL,
    amount_cents bigint NOT NULL,
    version bigint
);
CREATE TABLE order_lines (order_id bigint, product_id integer, PRIMARY KEY (order_id, product_id));
-- Reservations are appended, so concurrent orders of one product do not wait for a row lock.
CREATE TABLE reservations (
    order_id bigint,
    product_id integer,
    warehouse_id integer NOT NULL,
    is_confirmed boolean NOT NULL DEFAULT false,
    PRIMARY KEY (order_id, product_id)
);
CREATE TABLE invoices (order_id bigint PRIMARY KEY, amount_cents bigint NOT NULL);
CREATE TABLE shipments (order_id bigint PRIMARY KEY, line_count integer NOT NULL);
CREATE TABLE order_events (order_id bigint, name text, created_at timestamptz DEFAULT now(), PRIMARY KEY (order_id, name));

INSERT INTO stock SELECT id, id % 8 FROM generate_series(1, 1000) AS id;
