package routing

import (
	"context"
	"sync"
	"sync/atomic"
)

// DarkReason is the error that a proxy gives during a rehearsal.
const DarkReason = "this site is dark for a rehearsal of its closing"

// Darkness says whether the proxy refuses all traffic. The zero value does not. It is safe for concurrent use.
type Darkness struct {
	isDark atomic.Bool
	mutex  sync.Mutex
	// served ends when the proxy goes dark.
	served     context.Context
	endServing context.CancelFunc
}

// IsDark reports whether the proxy refuses all traffic.
func (d *Darkness) IsDark() bool { return d.isDark.Load() }

// SetDark starts or ends the refusal.
func (d *Darkness) SetDark(isDark bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if wasDark := d.isDark.Swap(isDark); d.served == nil || wasDark && !isDark {
		d.served, d.endServing = context.WithCancel(context.Background())
	}
	if isDark {
		d.endServing()
	}
}

// CallWhenDark calls function once the proxy is dark, unless stop is called before.
func (d *Darkness) CallWhenDark(function func()) (stop func() bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.served == nil {
		d.served, d.endServing = context.WithCancel(context.Background())
	}
	return context.AfterFunc(d.served, function)
}
