// What a takeover may have lost, until the lost site has rejoined.

import { renderCard, renderEmpty, renderName, renderTable } from './components.js';
import { createElement as h } from './dom.js';
import { formatCount } from './format.js';

const maxRowCount = 20;
const unloggedLoss = 'the contents of its unlogged tables and sequences';

function describeLoss(resource) {
  switch (resource.loss) {
    case 'recent_writes': {
      const writes = resource.complete_until ? `writes confirmed after ${new Date(resource.complete_until).toISOString()}` : 'its last writes, since an unknown time';
      return resource.loses_unlogged_tables ? `${writes}, and ${unloggedLoss}` : writes;
    }
    case 'unlogged_tables': return unloggedLoss;
    case 'cache_contents': return 'its contents: the cache starts empty';
    case 'unavailable': return `not taken over: ${resource.blocker}`;
    default: return 'unknown';
  }
}

export function renderTakeover({ status: { takeover } }) {
  if (!takeover) return null;
  const { resources = [] } = takeover;
  const affected = resources.filter(({ loss }) => loss !== 'none');
  const renderRows = (rows) => renderTable([['Resource', ({ name }) => renderName(name)], ['May be lost', describeLoss, 'text']], rows);
  return renderCard('Takeover', affected.length < resources.length && `nothing is lost of ${formatCount(resources.length - affected.length, 'resource')}`,
    affected.length > 0 ? renderRows(affected.slice(0, maxRowCount)) : renderEmpty(resources.length > 0 ? 'No write is lost.' : 'No resource was taken over.'),
    affected.length > maxRowCount && h('details', h('summary.item', formatCount(affected.length - maxRowCount, 'more resource')), renderRows(affected.slice(maxRowCount))));
}
