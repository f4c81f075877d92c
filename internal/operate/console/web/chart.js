// Charts over time, as SVG. A series' look comes from its class in the style sheet.

import { h, svg } from './dom.js';
import { clock, day, minuteMs, number, offsetAt } from './format.js';
import { now } from './session.js';

/** @typedef {{from: number, until: number}} Span in milliseconds */
/** @typedef {Span & {value: number, low?: number}} Step a level, or a band from low to it */
/** @typedef {{name: string, look: string, steps: Step[], area?: boolean, smooth?: boolean}} Series */

const margin = { left: 64, right: 20, top: 22, bottom: 24 };
const mostStrips = 180;
const dayMs = 1440 * minuteMs;

/** The drawing width of a chart that takes a share of the screen, so that its text is drawn at about its true size. */
const widthOf = (/** @type {number} */ share, left = margin.left) => Math.max(left + 330, Math.min(innerWidth, 1900) * (innerWidth < 1100 ? 1 : share) - 80);

/** @param {Span} span @param {number} left @param {number} right */
const timeScale = (span, left, right) => (/** @type {number} */ at) =>
  Math.round(10 * (left + (right - left) * Math.min(1, Math.max(0, (at - span.from) / (span.until - span.from))))) / 10;

/** Round values that cover least to most. @param {number} least @param {number} most */
function levels(least, most) {
  const rough = (most - least || 1) / 5;
  const power = 10 ** Math.floor(Math.log10(rough));
  const step = power * ([1, 2, 5].find(factor => factor * power >= rough) ?? 10);
  const first = Math.floor(least / step);
  const count = Math.max(1, Math.ceil(most / step) - first);
  return { values: Array.from({ length: count + 1 }, (_, i) => (first + i) * step), digits: Math.max(0, -Math.floor(Math.log10(step))) };
}

/** Grid lines on round local times, and a mark for now. @param {Span} span @param {(at: number) => number} x @param {number} bottom */
function timeAxis(span, x, bottom) {
  const step = minuteMs * ([5, 15, 30, 60, 120, 180, 360].find(minutes => x(span.from + minutes * minuteMs) - x(span.from) > 56) ?? (span.until - span.from > 4 * dayMs ? 1440 : 720));
  const roomy = x(span.from + step) - x(span.from) > 56;
  const label = (/** @type {number} */ at) => (step === dayMs ? day(at + dayMs / 2).replace(roomy ? /,.* / : /,.*/, ' ') : clock(at));
  const offset = offsetAt(span.from);
  const marks = [];
  for (let at = Math.ceil((span.from + offset) / step) * step - offset; at < span.until; at += step) {
    marks.push(svg('line.grid', { x1: x(at), x2: x(at), y1: margin.top, y2: bottom }), svg('text.middle', { x: x(at), y: bottom + 17 }, label(at)));
  }
  const present = now();
  if (present > span.from && present < span.until) {
    marks.push(svg('line.now', { x1: x(present), x2: x(present), y1: margin.top - 4, y2: bottom }), svg('text.middle.now', { x: Math.max(x(present), x(span.from) + 12), y: 12 }, 'now'));
  }
  return svg('g', {}, marks);
}

/** Grid lines that cover some values and zero. @param {number[]} all @param {string} unit @param {number} left @param {number} width @param {number} bottom */
function valueAxis(all, unit, left, width, bottom) {
  const { values, digits } = levels(Math.min(0, ...all), Math.max(0, ...all));
  const y = (/** @type {number} */ value) =>
    Math.round(10 * (bottom - ((bottom - margin.top) * (value - values[0])) / (values[values.length - 1] - values[0]))) / 10;
  const axis = [
    svg('text.end', { x: left - 8, y: 11 }, unit),
    svg('g', {}, values.map(value => [
      svg(value === 0 ? 'line.zero' : 'line.grid', { x1: left, x2: width - margin.right, y1: y(value), y2: y(value) }),
      svg('text.end', { x: left - 8, y: y(value) + 4 }, number(value, digits))]))];
  return { y, digits, axis };
}

/** @param {Series} series @param {(at: number) => number} x @param {(value: number) => number} y */
function outline({ steps, area, smooth }, x, y) {
  if (area) return steps.map(s => `M${x(s.from)},${y(s.low ?? 0)}V${y(s.value)}H${x(s.until)}V${y(s.low ?? 0)}Z`).join('');
  return steps.map((s, i) => {
    const pen = i > 0 && steps[i - 1].until === s.from ? 'L' : 'M';
    return smooth ? `${pen}${x((s.from + s.until) / 2)},${y(s.value)}h0` : `${pen}${x(s.from)},${y(s.value)}H${x(s.until)}`;
  }).join('');
}

/** @param {{name: string, look: string}[]} series */
export function legend(series) {
  return series.map(({ name, look }) => h('span.key', {}, h(`i.${look}`), name));
}

/**
 * @param {object} chart
 * @param {string} chart.unit @param {Span} chart.span @param {Series[]} chart.series
 * @param {number} chart.share of the screen's width @param {number} [chart.height]
 * @param {Span} [chart.shaded] @param {number} [chart.left] margin, to line up with lanes below
 */
export function timeChart({ unit, span, series, share, height = 280, shaded, left = margin.left }) {
  const [width, bottom] = [widthOf(share, left), height - margin.bottom];
  const all = series.flatMap(s => s.steps.flatMap(step => [step.value, step.low ?? 0]));
  const { y, digits, axis } = valueAxis(all, unit, left, width, bottom);
  const x = timeScale(span, left, width - margin.right);
  return svg('svg.chart', { viewBox: `0 0 ${width} ${height}`, role: 'img', 'aria-label': series.map(s => s.name).join(', ') },
    svg('rect.shaded', shaded ? { x: x(shaded.from), width: Math.max(0, x(shaded.until) - x(shaded.from)), y: margin.top, height: bottom - margin.top } : {}),
    axis,
    timeAxis(span, x, bottom),
    series.map(s => svg(`path.${s.area ? 'area' : 'line'}.${s.look}`, { d: outline(s, x, y) })),
    readings(span, series, x, bottom, value => `${number(value, digits + 1)} ${unit}`));
}

/**
 * Strips that give each series' value when pointed at.
 * @param {Span} span @param {Series[]} series @param {(at: number) => number} x @param {number} bottom @param {(value: number) => string} write
 */
function readings(span, series, x, bottom, write) {
  const step = minuteMs * Math.ceil((span.until - span.from) / minuteMs / mostStrips);
  const strips = [];
  for (let at = span.from; at < span.until; at += step) {
    const values = series.flatMap(({ name, steps, area }) => {
      const found = steps.find(s => s.from <= at && at < s.until);
      return found ? `${name}: ${write(found.value - (area ? found.low ?? 0 : 0))}` : [];
    });
    strips.push(svg('rect.strip', { x: x(at), width: x(at + step) - x(at), y: margin.top, height: bottom - margin.top },
      svg('title', {}, [clock(at), ...values].join('\n'))));
  }
  return svg('g', {}, strips);
}

/** The margin that lanes keep for their labels. */
export const laneMargin = 190;

/**
 * One lane of bars for each row, on the same time axis as a full-width chart.
 * @param {Span} span
 * @param {{label: string, href: string, note: string, bars: (Span & {look: string, title: string})[]}[]} rows
 */
export function lanes(span, rows) {
  const [width, pitch] = [widthOf(1, laneMargin), 18];
  const bottom = margin.top + rows.length * pitch;
  const x = timeScale(span, laneMargin, width - margin.right);
  return svg('svg.chart', { viewBox: `0 0 ${width} ${bottom + margin.bottom}` },
    svg('g', {}, rows.map((row, i) => svg('g', { transform: `translate(0,${margin.top + i * pitch})` },
      svg('a', { href: row.href }, svg('text.link', { y: 13 }, row.label.length > 17 ? `…${row.label.slice(-16)}` : row.label, svg('title', {}, row.label))),
      svg('text.end', { x: laneMargin - 8, y: 13 }, row.note),
      row.bars.map(bar => svg(`rect.area.${bar.look}`, { x: x(bar.from), width: x(bar.until) - x(bar.from), y: 3, height: pitch - 5 }, svg('title', {}, bar.title)))))),
    timeAxis(span, x, bottom));
}

/** Columns that can be chosen. @param {{label: string, text: string, value: number, choose: () => void, chosen: boolean}[]} columns */
export function columnChart(columns) {
  const [width, height] = [widthOf(0.38), 280];
  const [pitch, bottom] = [width / columns.length, height - margin.bottom];
  const most = Math.max(...columns.map(column => column.value)) || 1;
  return svg('svg.chart', { viewBox: `0 0 ${width} ${height}` }, columns.map((column, i) => {
    const [top, middle] = [bottom - (Math.max(0, column.value) / most) * (bottom - 30), (i + 0.5) * pitch];
    return svg('a', { href: location.hash, 'data-column': column.label, onclick: event => { event.preventDefault(); column.choose(); } },
      svg(`rect.area.${column.chosen ? 'chosen' : 'granted'}`, { x: middle - 0.32 * pitch, width: 0.64 * pitch, y: top, height: bottom - top, rx: 3 }),
      svg('text.middle.strong', { x: middle, y: top - 8 }, column.text),
      svg('text.middle', { x: middle, y: bottom + 17 }, column.label));
  }));
}

/**
 * Bars side by side, a group for each of some things in order.
 * @param {{unit: string, looks: {name: string, look: string}[], groups: {label: string, title: string, values: number[]}[]}} chart
 */
export function pairedBars({ unit, looks, groups }) {
  const [width, height, labelWidth] = [widthOf(1), 220, 100];
  const bottom = height - margin.bottom;
  const { y, digits, axis } = valueAxis(groups.flatMap(group => group.values), unit, margin.left, width, bottom);
  const pitch = Math.min(labelWidth, (width - margin.left - margin.right) / groups.length);
  const bar = (0.8 * pitch) / looks.length;
  return svg('svg.chart', { viewBox: `0 0 ${width} ${height}`, role: 'img', 'aria-label': looks.map(each => each.name).join(', ') }, axis,
    groups.map(({ label, title, values }, i) => svg('g', { transform: `translate(${margin.left + (i + 0.1) * pitch})` },
      svg('title', {}, [`${title}, ${label}`, ...values.map((value, k) => `${looks[k].name}: ${number(value, digits + 1)} ${unit}`)].join('\n')),
      values.map((value, k) => svg(`rect.area.${looks[k].look}`, { x: k * bar, width: bar, y: y(Math.max(0, value)), height: Math.abs(y(value) - y(0)) })),
      i % Math.ceil(labelWidth / pitch) === 0 && margin.left + i * pitch + labelWidth / 2 < width && svg('text.middle', { x: 0.4 * pitch, y: bottom + 17 }, label))));
}
