package estate

import "context"

// readSessionVersion returns a handler that answers with the integer that query selects for the
// session key.
func readSessionVersion(query string) handler {
	return func(ctx context.Context, s *server, r *request) (Answer, error) {
		answer := Answer{Key: r.sessionID}
		err := s.database.QueryRow(ctx, query, r.sessionID).Scan(&answer.Version)
		return answer, err
	}
}

func handleProfileRead(ctx context.Context, s *server, r *request) (Answer, error) {
	return s.readThroughCache(ctx, r.sessionID, func() (Answer, error) {
		return readSessionVersion("SELECT coalesce(max(change_count), 0) FROM profiles WHERE session_id = $1")(ctx, s, r)
	})
}

func handleProfileChange(ctx context.Context, s *server, r *request) (Answer, error) {
	return s.writeAndInvalidate(ctx, r, r.sessionID, r.sessionID,
		`INSERT INTO profiles VALUES ($1, 1) ON CONFLICT (session_id)
			DO UPDATE SET change_count = profiles.change_count + 1 RETURNING change_count`,
		"INSERT INTO profile_changes (request_id, session_id, version) VALUES ($1, $2, $3)")
}
