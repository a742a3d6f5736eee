# H139: what grew in the soak

- **Found by** the [soak](../soak.md), and by reading.
- **Spare WAL segments.** A timer removes those that no fork has used, so a restart of the agent left up to 512 MiB. An agent now removes them at its start. `TestAnAgentRemovesTheSpareSegmentsOfItsPredecessor`.
- **Control nodes.** One site's gained 11 descriptors and 25 goroutines in a run of 11 minutes. A leak at that rate would have added 60 and 140 in the hour's run, which had 3 and 6. Another run saw 22 to 26 goroutines move
  between two nodes after a stall. A minimal lab then ran 378 handoffs and 21 cuts of the link in 572 s, without other load. From the first minute on, one site's control nodes had 522 to 543 goroutines and 182 to 191 descriptors,
  with no trend: 543 and 190 at the start, and 535 and 185 at the end. The reported growth is about that range, so it is refuted as a leak. No hour has been run since.
- **History files** grow with the square of the number of epochs, to 2 MiB at 350. That is PostgreSQL's format, and was left.
