// The two sites and the link between them.

import { formatRoute, getSiteClass, renderBadge } from './components.js';
import { createElement as h } from './dom.js';
import { formatBandwidth, formatDuration, formatNumber } from './format.js';
import { rateHistoryLength } from './model.js';

const maxChipCount = 24;

export function renderSites(model) {
  return h('section.card.sites', renderSitePanel(model, 0), renderLinkPanel(model), renderSitePanel(model, 1));
}

function renderSitePanel(model, siteIndex) {
  const { status } = model;
  const site = model.sites[siteIndex];
  const getShare = (batch) => (siteIndex === 0 ? 100 - batch.weight : batch.weight);
  const isSettled = (batch) => getShare(batch) === 100 && !batch.condition;
  const batches = model.batches
    .filter((batch) => getShare(batch) > 0 || batch.resources.some((resource) => resource.owner === site))
    .sort((first, second) => isSettled(first) - isSettled(second));
  const renderFigure = (items, predicate, label) => h('div', h('b', formatNumber(items.filter(predicate).length)), h('span', `of ${formatNumber(items.length)} ${label}`));
  return h(`div.site-panel.${getSiteClass(model, site)}`,
    h('div.site-head', h('h2', site), h('span.muted', siteIndex === 0 ? 'source site' : 'target site'),
      siteIndex === 0 && status.finalized && renderBadge('neutral', 'closed'),
      status.takeover?.lost_site === site && renderBadge('critical', 'taken over'),
      status.home_site === site && renderBadge('neutral', 'home', 'This site writes the migration state')),
    h('div.figures',
      renderFigure(model.batches, (batch) => getShare(batch) > 0, 'batches'),
      renderFigure(model.services, (service) => service.servingSites.includes(site), 'services'),
      renderFigure(model.resources, (resource) => resource.owner === site, 'resources')),
    h('div.chips',
      batches.slice(0, maxChipCount).map((batch) => h(`a.chip.${batch.condition?.severity ?? 'plain'}`,
        { href: formatRoute({ view: 'batch', name: batch.name }), title: batch.name, style: `--share: ${getShare(batch)}%` },
        h('span', batch.name), getShare(batch) < 100 && h('b', `${getShare(batch)}%`))),
      batches.length > maxChipCount && h('span.muted', `and ${batches.length - maxChipCount} more`)));
}

function renderLinkPanel(model) {
  const { link, status } = model;
  if (!status.link_up) {
    return h('div.link-panel', h('div.link-head', status.finalized ? renderBadge('neutral', 'link not in use') : renderBadge('critical', 'link down')), h('div.arrow.cut'));
  }
  return h('div.link-panel',
    h('div.link-head', renderBadge('good', 'link up'),
      h('span.muted', formatBandwidth(link.bandwidth_bits_per_second), link.rtt > 0 && ` · RTT ${formatDuration(link.rtt)} · queue ${formatDuration(link.queue_delay)}`)),
    model.sites.map((site, index) => {
      const callRate = model.callRates[index].at(-1);
      const seedingRate = link.seeding_bits_per_second[site];
      return h(`div.direction.${index === 0 ? 'target' : 'source'}`, { 'data-key': site },
        h('div.rate', h('span', h('b', formatNumber(Math.round(callRate))), ` calls/s to ${model.sites[1 - index]}`), renderSparkline(model.callRates[index])),
        h(`div.arrow.${callRate > 0 ? 'flowing' : 'idle'}`),
        h('div.muted', `replication ${formatBandwidth(link.wal_bits_per_second[site])}`, seedingRate > 0 && ` · seeding ${formatBandwidth(seedingRate)}`));
    }));
}

function renderSparkline(values) {
  const maximum = Math.max(1, ...values);
  const points = values.map((value, index) => `${rateHistoryLength - values.length + index} ${19 - (18 * value) / maximum}`);
  return h('svg.sparkline', { viewBox: `0 0 ${rateHistoryLength} 20`, preserveAspectRatio: 'none', 'aria-hidden': 'true' }, h('path', { d: `M${points.join('L')}` }));
}
