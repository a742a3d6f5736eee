package store

import (
	"crypto/tls"
	"errors"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/link"
	"siteshift.example/siteshift/internal/ownership"
)

// openStores runs every node of site in this process, until closeStores or the end of the test.
func openStores(t testing.TB, site *testSite) (stores []*Store, closeStores func()) {
	stores = make([]*Store, len(site.inv.Controls))
	var group errgroup.Group
	for index, node := range site.inv.Controls {
		group.Go(func() (err error) {
			stores[index], err = Open(t.Context(), site.inv, testSecret, node.Name)
			return err
		})
	}
	require.NoError(t, group.Wait())
	closeStores = sync.OnceFunc(func() {
		for _, s := range stores {
			s.Close()
			<-s.Done()
		}
	})
	t.Cleanup(closeStores)
	return stores, closeStores
}

func TestOpenStore(t *testing.T) {
	site := newTestSite(t, 3)
	stores, _ := openStores(t, site)
	ctx := t.Context()

	t.Run("concurrent updates through all nodes lose no increment", func(t *testing.T) {
		var writers sync.WaitGroup
		for index := range 60 {
			writers.Go(func() {
				_, err := UpdateJSON(ctx, stores[index%3].Client(), "/counter", func(count *int) error { *count++; return nil })
				assert.NoError(t, err)
			})
		}
		writers.Wait()
		count, _, err := GetJSON[int](ctx, stores[0].Client(), "/counter")
		require.NoError(t, err)
		require.Equal(t, 60, count)
	})

	t.Run("a failed or empty modification writes nothing", func(t *testing.T) {
		expected := errors.New("rejected")
		_, err := UpdateJSON(ctx, stores[1].Client(), "/absent", func(count *int) error { *count++; return expected })
		require.ErrorIs(t, err, expected)
		_, err = UpdateJSON(ctx, stores[1].Client(), "/absent", func(*int) error { return nil })
		require.NoError(t, err)
		_, revision, err := GetJSON[int](ctx, stores[2].Client(), "/absent")
		require.NoError(t, err)
		require.Zero(t, revision)
	})

	t.Run("one of several competing transitions wins", func(t *testing.T) {
		responses := make([]api.UpdateRecordResponse, len(stores))
		var group errgroup.Group
		for index, s := range stores {
			group.Go(func() (err error) {
				responses[index], err = s.UpdateRecord(ctx, testResource, ownership.Transition{Kind: ownership.Appoint, Basis: ownership.NewRecord(true), Agent: s.self.Name})
				return err
			})
		}
		require.NoError(t, group.Wait())
		for index, response := range responses {
			require.Equal(t, responses[0].Record, response.Record)
			require.Equal(t, response.Record.Primary == stores[index].self.Name, response.Rejection == "")
		}
		require.NotEmpty(t, responses[0].Record.Primary)
	})

	t.Run("an unknown resource is an error", func(t *testing.T) {
		_, err := stores[0].UpdateRecord(ctx, "missing", ownership.Transition{Kind: ownership.Read})
		require.ErrorContains(t, err, `resource "missing" is not in the inventory`)
	})

	t.Run("a record of a newer format is an error", func(t *testing.T) {
		_, err := stores[0].Client().Put(ctx, RecordPrefix+testResource, `{"format_version": 99}`)
		require.NoError(t, err)
		_, err = stores[1].UpdateRecord(ctx, testResource, ownership.Transition{Kind: ownership.Read})
		require.ErrorContains(t, err, "has format_version 99")
	})

	t.Run("a second process for a running node fails", func(t *testing.T) {
		_, err := Open(ctx, site.inv, testSecret, "control-1")
		require.ErrorContains(t, err, "listen on peer_address of control node control-1")
	})

	t.Run("the peer address requires the certificate of this secret and site", func(t *testing.T) {
		callWithCredentials := func(secret link.Secret, siteName domain.Site) error {
			credentials, err := derivePeerCredentials(secret, siteName)
			require.NoError(t, err)
			config := stores[0].credentials.config.Clone()
			config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
				return &credentials.config.Certificates[0], nil
			}
			client := api.NewTLSClient(config)
			defer client.Close()
			_, err = reportStatusProcedure.Call(ctx, client, stores[0].self.PeerAddress, &statusRequest{})
			return err
		}
		require.NoError(t, callWithCredentials(testSecret, "north"))
		require.Error(t, callWithCredentials(testSecret, "ridge"))
		require.Error(t, callWithCredentials("the secret of another cluster", "north"))
	})
}
