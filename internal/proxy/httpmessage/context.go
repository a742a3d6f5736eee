package httpmessage

import (
	"context"
	"sync"
)

// Context is the context of a served connection or stream. CallOnCancel registers one function with it and allocates
// nothing, while context.AfterFunc allocates a context, a channel and a map entry for each call.
type Context struct {
	context.Context
	cancel context.CancelCauseFunc

	mutex    sync.Mutex
	onCancel func()
	// registrationID identifies the latest registration.
	registrationID uint64
}

// Start gives c the values of parent. If parent can end, the caller must then call Cancel.
func (c *Context) Start(parent context.Context) {
	c.Context, c.cancel = context.WithCancelCause(parent)
}

// Cancel ends c with cause, which may be nil.
func (c *Context) Cancel(cause error) {
	c.cancel(cause)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.onCancel != nil {
		go c.onCancel()
		c.onCancel = nil
	}
}

// Registration is the result of CallOnCancel.
type Registration struct {
	context *Context
	id      uint64
	// stop is set instead if context.AfterFunc has taken the function.
	stop func() bool
}

// CallOnCancel is context.AfterFunc.
func CallOnCancel(ctx context.Context, function func()) Registration {
	if c, isOwn := ctx.(*Context); isOwn {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.onCancel == nil && c.Err() == nil {
			c.onCancel = function
			c.registrationID++
			return Registration{context: c, id: c.registrationID}
		}
	}
	return Registration{stop: context.AfterFunc(ctx, function)}
}

// Stop reports whether it has prevented the call.
func (r Registration) Stop() bool {
	if r.stop != nil {
		return r.stop()
	}
	c := r.context
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.onCancel == nil || c.registrationID != r.id {
		return false
	}
	c.onCancel = nil
	return true
}
