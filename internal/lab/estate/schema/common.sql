-- No table has a unique request_id: a write that is applied twice must remain visible as two rows.
CREATE TABLE probe_writes (id bigserial PRIMARY KEY, request_id text NOT NULL);
