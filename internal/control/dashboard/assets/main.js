// Connects the feeds, the route in the address bar and the views.

import { callEndpoint, storeToken } from './api.js';
import { renderAuditLog } from './audit.js';
import { renderBatch } from './batches.js';
import { renderCalendar } from './calendar.js';
import { CommandDialog } from './command.js';
import { formatRoute, renderBadge, renderEmpty, renderMessage } from './components.js';
import { createElement as h, renderInto } from './dom.js';
import { Feed, fetchAuditLog } from './feeds.js';
import { formatAge, formatTime } from './format.js';
import { renderHandoffList } from './handoffs.js';
import { renderLatency } from './latency.js';
import { buildModel, hasProblem } from './model.js';
import { renderOverview } from './overview.js';
import { renderResourceList } from './resources.js';
import { renderServiceList } from './services.js';

const views = [
  { name: '', label: 'Overview', render: renderOverview },
  { name: 'calendar', label: 'Calendar', render: renderCalendar },
  { name: 'resources', label: 'Resources', render: renderResourceList },
  { name: 'services', label: 'Services', render: renderServiceList },
  { name: 'handoffs', label: 'Handoffs', render: renderHandoffList },
  { name: 'latency', label: 'Latency', render: renderLatency },
  { name: 'audit', label: 'Audit log', render: renderAuditLog },
  { name: 'batch', render: renderBatch },
];

const status = new Feed(2000, async (previous) => buildModel(await callEndpoint('status'), previous), renderPage);
const audit = new Feed(4000, fetchAuditLog, renderPage);
const latency = new Feed(10000, () => callEndpoint('latency'), renderPage);
const dialog = new CommandDialog(document.getElementById('command'), status, refreshFeeds);
const search = document.getElementById('search');

const getRoute = () => Object.fromEntries(new URLSearchParams(location.hash.slice(1)));

function refreshFeeds() {
  for (const feed of [status, audit, latency]) feed.refresh();
}

function renderPage() {
  for (const feed of [status, audit, latency]) feed.updateStaleness();
  const [route, model] = [getRoute(), status.value];
  const view = views.find(({ name }) => name === route.view) ?? views[0];
  document.body.classList.toggle('stale', status.isStale);
  document.title = `${status.isStale ? 'STALE · ' : ''}${view.label ?? route.name} · siteshift`;
  renderInto(document.getElementById('navigation'), views.filter(({ label }) => label).map((tab) => renderTab(tab, tab === view, model)));
  renderInto(document.getElementById('session'), model && [
    status.isStale ? renderBadge('critical', 'stale') : renderBadge('good', `live ${formatTime(status.updatedAt)} UTC`),
    h('span', h('strong', model.caller.name), ` ${model.mayCommand ? model.caller.role : 'read-only'}`),
  ]);
  renderInto(document.getElementById('banners'), listBanners(model).map(([tone, title, text]) => h(`p.banner.${tone}`, h('strong', title), ' ', renderMessage(text))));
  renderInto(document.getElementById('view'), renderView(view, { model, route, status, audit, latency }));
  dialog.render();
}

/** A view that fails must not leave its previous content on a page that is marked as live. */
function renderView(view, context) {
  try {
    return context.model ? view.render(context) : !status.error && renderEmpty('Asking the control nodes…');
  } catch (error) {
    reportError(error);
    return h('p.notice.critical', `This view failed: ${error.message}. The command line is not affected.`);
  }
}

function renderTab(tab, isCurrent, model) {
  const problemCount = model?.[tab.name]?.filter(hasProblem).length;
  return h('a', { href: formatRoute({ view: tab.name }), 'aria-current': isCurrent && 'page' }, tab.label, problemCount > 0 && h('b.count', problemCount));
}

function listBanners(model) {
  const cause = status.error ? `Cause: ${status.error}.` : 'The control nodes have not answered yet.';
  if (!model) return status.error ? [['critical', 'No data.', cause]] : [];
  const { link_up: isLinkUp, finalized: isFinalized, source_dark: isSourceRefusing, mode, takeover } = model.status;
  return [
    status.isStale && ['critical', `Stale data, from ${formatAge(status.updatedAt)} ago.`, `Nothing below has been updated since ${formatTime(status.updatedAt)} UTC. ${cause}`],
    takeover && !isFinalized && ['critical', `Site ${takeover.survivor} has taken over from ${takeover.lost_site}, which has not rejoined.`, 'The overview shows what may be lost.'],
    !isLinkUp && !isFinalized && !takeover && ['critical', 'The sites cannot reach each other.', 'Replica health, instances and calls across the link cover only one site.'],
    isSourceRefusing && !isFinalized && ['warning', `Site ${model.sites[0]} refuses traffic for a rehearsal.`, '`siteshift rehearse stop` ends it.'],
    mode && ['warning', `The migration is ${mode}.`, mode === 'paused' ? 'No advance takes its next step until `siteshift migrate resume`.' : ''],
    isFinalized && ['good', 'The migration is finalized.', `Site ${model.sites[0]} is closed.`],
  ].filter(Boolean);
}

function applyRoute() {
  storeToken();
  search.value = getRoute().query ?? '';
  renderPage();
}

window.addEventListener('hashchange', applyRoute);
search.addEventListener('input', () => {
  history.replaceState(null, '', formatRoute({ ...getRoute(), query: search.value, page: 0 }));
  renderPage();
});
document.addEventListener('keydown', (event) => {
  if (event.key !== '/' || event.target instanceof HTMLInputElement) return;
  event.preventDefault();
  search.focus();
});
document.addEventListener('click', ({ target }) => {
  if (target.dataset.command) dialog.open(target.dataset.command, target.dataset.batch);
  else if (target.closest('a:not([data-choice])')) window.scrollTo(0, 0);
});
// Ages, and with them staleness, change without a response.
setInterval(() => document.hidden || renderPage(), 1000);
document.addEventListener('visibilitychange', renderPage);
applyRoute();
refreshFeeds();
