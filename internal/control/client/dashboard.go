package client

import (
	"context"
	"maps"
	"sync"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/identity"
)

// GetCaller returns the holder of the client's credential.
func (c *Client) GetCaller(context.Context) identity.Subject { return c.self.GetSelf().Subject }

// GetLatencyHistory returns the history of the first site that answers.
func (c *Client) GetLatencyHistory(ctx context.Context, request *api.Empty) (*api.LatencyHistory, error) {
	history, err := callWithTimeout(ctx, callTimeout, c.allNodes, api.GetLatencyHistory, request)
	if err != nil {
		return nil, describeCallError(err)
	}
	return history, nil
}

// PredictCommands returns what commands would cost if they ran in order.
func (c *Client) PredictCommands(ctx context.Context, commands []api.Command) (*api.Predictions, error) {
	return CallWithoutTimeout(ctx, c, api.PredictCommands, &api.PredictRequest{Commands: commands})
}

// TailAuditLog joins the tails of every site that answers. It fails only if none does.
func (c *Client) TailAuditLog(ctx context.Context, request *api.TailAuditLogRequest) (*api.AuditTail, error) {
	joined := &api.AuditTail{Cursors: map[domain.Site]api.AuditCursor{}}
	var failure error
	var mutex sync.Mutex
	var readers sync.WaitGroup
	for _, group := range c.siteNodes {
		readers.Go(func() {
			tail, err := callWithTimeout(ctx, callTimeout, group, api.TailAuditLog, request)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				failure = err
				return
			}
			joined.Entries, joined.HasMore = append(joined.Entries, tail.Entries...), joined.HasMore || tail.HasMore
			maps.Copy(joined.Cursors, tail.Cursors)
		})
	}
	if readers.Wait(); len(joined.Cursors) == 0 {
		return nil, describeCallError(failure)
	}
	return joined, nil
}
