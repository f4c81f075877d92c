// What an event's report rests on, and its energy from preheating to recovery.

import { h } from '../dom.js';
import { count, number } from '../format.js';
import { panel, table } from '../widgets.js';

/** @param {API.Reduction} reduction */
function methodText({ method, holdout }) {
  if (!holdout) return 'These figures are modelled: too few homes were left out to measure the event against, or none.';
  const homes = `${count(holdout.homes, 'home')} left out at random from ${number(holdout.speaks_for)}`;
  return (method === 'holdout' ? `The total is measured against ${homes}.` : `These figures blend the model with ${homes}.`)
    + ` Those alone give ${number(holdout.alone_kwh, 1)} ± ${number(holdout.alone_error_kwh, 1)} kWh, and the model alone ${number(holdout.modelled_kwh, 1)} kWh.`
    + (method === 'holdout' ? '' : ' An evaluator can reproduce the holdout’s own figure from the evidence, but not the blend. The table has the blend’s band.');
}

/** @param {API.Reduction} reduction @param {boolean} ended */
export function proofPanel(reduction, ended) {
  const { holdout } = reduction;
  const rows = [
    { name: 'Cut', kwh: reduction.cut_kwh, error: holdout?.cut_error_kwh },
    { name: 'Preheating', kwh: -reduction.preheat_kwh, error: holdout?.preheat_error_kwh },
    { name: ended ? 'Rebound' : 'Rebound so far', kwh: -reduction.rebound_kwh, error: holdout?.rebound_error_kwh },
    { name: 'Net', kwh: reduction.net_kwh, error: undefined },
  ];
  return panel('Energy saved', reduction.method, h('div.stack', { id: 'proof' },
    table(rows, { Part: row => row.name, '#kWh': row => number(row.kwh, 1), '#±': row => (row.error ? number(row.error, 1) : '–') }, ''),
    h('p.muted', {}, methodText(reduction))));
}
