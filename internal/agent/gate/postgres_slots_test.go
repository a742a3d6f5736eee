package gate_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/test/knownbug"
)

func TestANewLoginAndTheSlotOfASessionThatMovesUnprepared(t *testing.T) {
	t.Parallel()
	f := startPostgresFixture(t, testserver.StartPostgres(t))
	f.connectDirectly("CREATE USER shop PASSWORD 'pw' CONNECTION LIMIT 1")
	idle := f.connectTo(f.getURL("shop", "pw"))
	// The idle session connects after 1 s or more, and may win one round on a slow host.
	for deadline := time.Now().Add(testTimeout); time.Now().Before(deadline); {
		f.handOff()
		if rival, err := pgx.Connect(t.Context(), f.getURL("shop", "pw")); err == nil {
			t.Cleanup(func() { _ = rival.Close(context.Background()) })
			break
		}
	}
	knownbug.Expect(t, "D2", slices.Contains(exchangeQuery(idle, "SELECT"), "57P03"), "a new login has taken the slot of an idle session")
}
