package linkemulator

import (
	"context"
	"sync/atomic"
)

// pathState says which directions of one path are cut.
type pathState struct {
	// isCutFrom is indexed by the sending site.
	isCutFrom [2]atomic.Bool
	// healed is nil while both directions work. Otherwise it is closed when they do again.
	healed atomic.Pointer[chan struct{}]
}

func (p *pathState) isCutEitherWay() bool { return p.isCutFrom[0].Load() || p.isCutFrom[1].Load() }

// setCut must not be called concurrently with itself.
func (p *pathState) setCut(senderIndex int, isCut bool) {
	p.isCutFrom[senderIndex].Store(isCut)
	if p.isCutEitherWay() {
		p.healed.CompareAndSwap(nil, new(make(chan struct{})))
	} else if healed := p.healed.Swap(nil); healed != nil {
		close(*healed)
	}
}

// waitUntilConnected blocks while either direction is cut, because TCP needs its acknowledgements.
func (p *pathState) waitUntilConnected(ctx context.Context) error {
	for healed := p.healed.Load(); healed != nil; healed = p.healed.Load() {
		select {
		case <-*healed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
