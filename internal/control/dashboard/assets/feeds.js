// Polls the endpoints, and tracks how old each one's data is.

import { callEndpoint } from './api.js';

const staleMarginMilliseconds = 5000;
const maxAuditEntryCount = 100000;

/** A Feed holds the latest value of one endpoint. It is not polled while the tab is hidden. */
export class Feed {
  value;
  error;
  /** The time at which the request for value was sent. */
  updatedAt;
  isStale = false;
  #timer;
  #isFetching = false;

  constructor(intervalMilliseconds, fetchValue, onChange) {
    Object.assign(this, { intervalMilliseconds, fetchValue, onChange });
    document.addEventListener('visibilitychange', () => this.refresh());
  }

  /** Reads the clock, once for each rendering, so that all parts of the page agree. */
  updateStaleness() {
    this.isStale = this.error !== undefined || Date.now() - this.updatedAt > this.intervalMilliseconds + staleMarginMilliseconds;
  }

  async refresh() {
    if (this.#isFetching || document.hidden) return;
    clearTimeout(this.#timer);
    this.#isFetching = true;
    const requestedAt = Date.now();
    try {
      Object.assign(this, { value: await this.fetchValue(this.value), updatedAt: requestedAt, error: undefined });
    } catch (error) {
      this.error = error.message;
    }
    this.#isFetching = false;
    this.#timer = setTimeout(() => this.refresh(), Math.max(200, requestedAt + this.intervalMilliseconds - Date.now()));
    this.onChange();
  }
}

/** Returns previous with the new entries of both sites' audit logs, newest first. */
export async function fetchAuditLog(previous = { entries: [], cursors: {} }) {
  const cursors = { ...previous.cursors };
  let added = [];
  let tail;
  do {
    tail = await callEndpoint('audit', { cursors });
    Object.assign(cursors, tail.cursors);
    added = added.concat(tail.entries ?? []);
  } while (tail.has_more);
  return { entries: added.length > 0 ? mergeEntries(previous.entries, added) : previous.entries, cursors, readSites: Object.keys(tail.cursors) };
}

/** Of two entries with one ID, keeps the earlier, which is that of the site where the change happened. */
function mergeEntries(entries, added) {
  const entriesByID = new Map(entries.toReversed().map((entry) => [entry.id, entry]));
  for (const entry of added) {
    entry.timestamp = Date.parse(entry.time);
    if (entry.timestamp < (entriesByID.get(entry.id)?.timestamp ?? Infinity)) entriesByID.set(entry.id, entry);
  }
  return [...entriesByID.values()].sort((first, second) => first.timestamp - second.timestamp).reverse().slice(0, maxAuditEntryCount);
}
