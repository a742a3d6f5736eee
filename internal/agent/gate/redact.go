package gate

import (
	"errors"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"siteshift.example/siteshift/internal/protocol/resp"
)

// redactServerError returns the text of err for a log. A server's message can quote the client's
// values, so only its code remains.
func redactServerError(err error) string {
	if cause, found := errors.AsType[*pgconn.PgError](err); found {
		return strings.ReplaceAll(err.Error(), cause.Error(), "SQLSTATE "+cause.Code)
	}
	if cause, found := errors.AsType[resp.ServerError](err); found {
		code, _, _ := strings.Cut(cause.Error(), " ")
		return strings.ReplaceAll(err.Error(), cause.Error(), code)
	}
	return err.Error()
}
