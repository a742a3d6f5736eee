package audit

import (
	"context"
	"sync"
	"time"

	"siteshift.example/siteshift/api"
)

// Batcher appends the entries of concurrent callers in one compare-and-swap. Separate ones would all conflict on the head, so that
// n callers cost the store n²/2 writes. Its zero value is ready.
type Batcher struct {
	pendingMutex sync.Mutex
	pending      *batch
	// appendMutex is held during an append, and guards the results of all batches.
	appendMutex sync.Mutex
}

type batch struct {
	entries    []api.AuditEntry
	isAppended bool
	err        error
}

// AppendEntry returns after at most two appends of up to timeout each. The end of ctx cancels neither, since they serve other callers too.
func (b *Batcher) AppendEntry(ctx context.Context, log Log, entry api.AuditEntry, timeout time.Duration) error {
	b.pendingMutex.Lock()
	if b.pending == nil {
		b.pending = &batch{}
	}
	own := b.pending
	own.entries = append(own.entries, entry)
	b.pendingMutex.Unlock()

	b.appendMutex.Lock()
	defer b.appendMutex.Unlock()
	if !own.isAppended {
		b.pendingMutex.Lock()
		b.pending = nil
		b.pendingMutex.Unlock()
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
		defer cancel()
		own.isAppended, own.err = true, log.AppendEntry(ctx, own.entries...)
	}
	return own.err
}
