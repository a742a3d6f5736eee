package session

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/protocol/mysqlwire"
)

func TestAPasswordUnderTheKeyOfTheFormerPrimaryGetsARetryableError(t *testing.T) {
	for _, c := range []struct {
		state        state
		expectedCode int
	}{
		{state{Phase: awaitsEncryptedPassword}, mysqlwire.CodeServerShutdown},
		// This client has not requested the key, so a new login would fail too.
		{state{Phase: awaitsPassword}, mysqlwire.CodeAccessDenied},
	} {
		s := &Session{state: c.state}
		_, err := s.Authenticate(t.Context(), mysqlwire.AppendMessage(nil, 5, make([]byte, 256)))
		var refusal *mysqlwire.Error
		require.ErrorAs(t, err, &refusal)
		require.EqualValues(t, c.expectedCode, refusal.Code)
	}
}
