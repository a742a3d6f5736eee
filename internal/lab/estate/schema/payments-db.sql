-- A payment moves money from a wallet to a merchant account, so all balances sum to 0.
CREATE TABLE wallets (session_id text PRIMARY KEY, balance_cents bigint NOT NULL);
CREATE TABLE merchant_accounts (id integer PRIMARY KEY, balance_cents bigint NOT NULL);
CREATE TABLE payments (
    id bigserial PRIMARY KEY,
    request_id text NOT NULL,
    session_id text NOT NULL,
    amount_cents bigint NOT NULL
);
CREATE TABLE blocked_sessions (session_id text PRIMARY KEY);

INSERT INTO merchant_accounts SELECT id, 0 FROM generate_series(0, 63) AS id;
