// The first view: problems, sites, batches, and summaries of the other views.

import { renderBatchList, renderRunningCommands } from './batches.js';
import { renderBatchLink, renderCard, renderEmpty, renderFeedNotice, renderLink, renderName, renderSite, renderTable } from './components.js';
import { createElement as h } from './dom.js';
import { formatNumber } from './format.js';
import { listHandoffs, renderHandoffs } from './handoffs.js';
import { renderLatestLatency } from './latency.js';
import { renderProblems } from './problems.js';
import { renderSeeding } from './resources.js';
import { renderSites } from './sites.js';
import { renderTakeover } from './takeover.js';

const summaryLength = 6;

export function renderOverview(context) {
  const { model, route, audit } = context;
  if (route.query) return renderBatchList(context);
  return [
    renderProblems(model.problems),
    renderTakeover(model),
    renderRunningCommands(model.commands),
    renderSites(model),
    renderFeedNotice(audit, 'The log of analyses and handoffs'),
    renderBatchList(context),
    renderSeeding(model, summaryLength),
    h('div.columns', renderLatestLatency(context, summaryLength), renderCrossings(model)),
    renderCard('Recent handoffs', renderLink({ view: 'handoffs' }, 'All handoffs'), renderHandoffs(model, listHandoffs(audit).slice(0, summaryLength))),
  ];
}

function renderCrossings(model) {
  return renderCard('Busiest calls across the link', null, model.crossings.length === 0 ? renderEmpty('No call crosses the link.') : renderTable([
    ['Callee', (crossing) => renderName(crossing.callee)],
    ['Batch', (crossing) => renderBatchLink(crossing.batch)],
    ['From', (crossing) => renderSite(model, crossing.from)],
    ['Calls/s', (crossing) => formatNumber(Math.round(crossing.calls_per_second)), 'number'],
  ], model.crossings.slice(0, summaryLength)));
}
