CREATE TABLE profiles (session_id text PRIMARY KEY, change_count bigint NOT NULL);
CREATE TABLE profile_changes (
    id bigserial PRIMARY KEY,
    request_id text NOT NULL,
    session_id text NOT NULL,
    version bigint NOT NULL
);
CREATE TABLE revoked_sessions (session_id text PRIMARY KEY);
