// Transformers, worst first. The servers rank them, so the fleet's size does not matter here.

import * as api from '../api.js';
import { h } from '../dom.js';
import { number } from '../format.js';
import { field, heading, panel, search, select } from '../widgets.js';
import { find, transformerTable } from './shared.js';

const most = 100;

/** @param {URLSearchParams} query */
export async function transformers(query) {
  const [id, feeder, event] = ['id', 'feeder', 'event'].map(name => query.get(name) ?? '');
  const found = id && await find('transformer', id, each => api.path`/transformers/${each}`);
  const [fleet, worst] = await Promise.all([api.fleet(), api.transformers({ feeder, event, limit: most })]);
  const feeders = (fleet.feeders ?? []).map(({ name }) => /** @type {[string, string]} */ ([name, name]));
  return [
    heading('Transformers', `${number(fleet.transformers)} in the fleet. Those at risk come first, then the most loaded.`),
    search('form.panel.row', '/transformers',
      field('Transformer', h('input', { name: 'id', placeholder: 'id', value: id })),
      field('or feeder', select('feeder', [['', 'All'], ...feeders], feeder)),
      h('button', {}, 'Show')),
    found || panel(worst.length < most ? 'All' : `The worst ${most}`, event && `in event ${event}`, transformerTable(worst, true)),
  ];
}
