// Every alarm, or one feeder's, a page at a time.

import * as api from '../api.js';
import { number } from '../format.js';
import { heading, link, panel } from '../widgets.js';
import { alarmTable } from './shared.js';

const pageSize = 100;

/** @param {URLSearchParams} query */
export async function alarms(query) {
  const feeder = query.get('feeder') ?? '';
  const all = await api.alarms(feeder);
  const first = Math.max(0, Math.min(Number(query.get('skip')) || 0, pageSize * Math.floor((all.length - 1) / pageSize)));
  const shown = all.slice(first, first + pageSize);
  const page = (/** @type {number} */ skip, /** @type {string} */ text) => link(api.path`/alarms?feeder=${feeder}&skip=${skip}`, text);
  return [
    heading(feeder ? `Alarms of feeder ${feeder}` : 'Alarms', 'The critical ones come first.'),
    panel(shown.length < all.length ? `${number(first + 1)} to ${number(first + shown.length)} of ${number(all.length)}` : `All ${number(all.length)}`,
      feeder && link('/alarms', 'All feeders'),
      alarmTable(shown, [first > 0 && page(first - pageSize, 'Previous'), first + pageSize < all.length && page(first + pageSize, 'Next')], true)),
  ];
}
