# L96: an agent without free descriptors destroyed a logical slot on all replicas

**Found by** a model tester. The slot's 100 unread changes were gone, and `status` was healthy.

**Cause.** A failed read of the slots' directory or of a marker counted as no slot. The primary then dropped the slot's origin, and the next primary dropped its copy.

**Fix.** `readMarkers` returns the error. No origin is changed, no order is sent and no copy is dropped or adopted after one.

**Test.** `TestAMarkerThatCannotBeReadDropsNoCopy`.

**Cost.** The copies do not advance while the error lasts.
