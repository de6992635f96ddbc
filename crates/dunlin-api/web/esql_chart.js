// The chart of a `STATS`: lines of its measures if it groups by a date, otherwise bars of the first one.

import { renderLineChart, SERIES_COUNT } from "./chart.js";
import { createElement, getElement } from "./dom.js";
import { formatCell, formatCompact } from "./format.js";

/** @import { Table } from "./analysis.js" */
/** @import { ColumnRole } from "./esql_syntax.js" */
/** @typedef {{name: string, type: string, index: number} & Partial<ColumnRole>} Column */

const MAX_BAR_COUNT = 20;
const DAY_MS = 86_400_000;

/** @param {{type: string}} column */
export function isNumeric(column) {
  return ["long", "integer", "double", "unsigned_long"].includes(column.type);
}

/**
 * @param {unknown[]} row
 * @param {Column[]} keys
 */
function listLabels(row, keys) {
  return keys.map(({ index }) => formatCell(row[index]));
}

/**
 * @param {any[][]} values
 * @param {Column[]} keys
 * @param {Column} measure
 */
function createBarChart(values, keys, { name, index }) {
  const rows = values.slice(0, MAX_BAR_COUNT);
  const numbers = rows.map((row) => Number(row[index]) || 0);
  const [minValue, maxValue] = [Math.min(0, ...numbers), Math.max(0, ...numbers)];
  const formatPosition = (/** @type {number} */ value) =>
    `${(100 * (value - minValue)) / (maxValue - minValue) || 0}%`;
  const bars = rows.map((row, position) => {
    const text = typeof row[index] === "number" ? formatCompact(row[index]) : formatCell(row[index]);
    const label = createElement("span", "value", listLabels(row, keys).join(", "));
    const bar = createElement("div", "term", label, text);
    // A bar extends from 0 to its value.
    bar.style.setProperty("--start", formatPosition(Math.min(numbers[position], 0)));
    bar.style.setProperty("--share", formatPosition(Math.max(numbers[position], 0)));
    return bar;
  });
  const note = rows.length < values.length ? `, first ${rows.length} rows` : "";
  return createElement("div", "chart", createElement("h2", "", name + note), ...bars);
}

/**
 * The longest bucket that can start at each of `times`.
 * @param {number[]} times Ascending.
 */
function inferIntervalMs(times) {
  /** @type {(left: number, right: number) => number} */
  const findCommonDivisor = (left, right) =>
    right ? findCommonDivisor(right, left % right) : Math.abs(left);
  const divisor = times.reduce(findCommonDivisor, DAY_MS);
  // Weeks and months start at no multiple of their length.
  return divisor < DAY_MS ? divisor : Math.min(...times.slice(1).map((time, index) => time - times[index]));
}

/**
 * @param {any[][]} values
 * @param {Column} timeKey
 * @param {Column[]} otherKeys
 * @param {Column[]} measures
 */
function createLineChart(values, timeKey, otherKeys, measures) {
  /** @type {Map<string, {name: string, points: Map<number, number>}>} */
  const seriesById = new Map();
  for (const row of values) {
    for (const { name, index } of measures) {
      const id = JSON.stringify([index, otherKeys.map((key) => row[key.index])]);
      const labels = [
        ...listLabels(row, otherKeys),
        ...(measures.length > 1 || !otherKeys.length ? [name] : []),
      ];
      if (!seriesById.has(id)) seriesById.set(id, { name: labels.join(", "), points: new Map() });
      seriesById.get(id)?.points.set(Date.parse(row[timeKey.index]), Number(row[index] ?? Number.NaN));
    }
  }
  const rowTimes = [...new Set(values.map((row) => Date.parse(row[timeKey.index])))].filter(Number.isFinite);
  rowTimes.sort((left, right) => left - right);
  const intervalMs = timeKey.intervalMs ?? inferIntervalMs(rowTimes);
  // A bucket without a row interrupts every line. The factor allows for months of different lengths.
  const times = rowTimes.flatMap((time, index) =>
    rowTimes[index + 1] - time > 1.5 * intervalMs ? [time, time + intervalMs] : [time],
  );
  const series = [...seriesById.values()]
    .map((entry) => ({ ...entry, peak: Math.max(...[...entry.points.values()].filter(Number.isFinite)) }))
    .sort((left, right) => right.peak - left.peak)
    .slice(0, SERIES_COUNT)
    .map(({ name, points }) => ({ name, values: times.map((time) => points.get(time) ?? Number.NaN) }));
  const note = series.length < seriesById.size ? `, the highest ${series.length} of ${seriesById.size}` : "";
  // The chart takes its width from the page.
  const chart = getElement("analysis").appendChild(createElement("div", "chart"));
  renderLineChart(chart, `By ${timeKey.name}${note}`, times, series);
  return chart;
}

/**
 * @param {Table} table
 * @param {Map<string, ColumnRole>} roles
 * @returns {HTMLElement | undefined} Nothing if the table has no measure, or no keys that identify its rows.
 */
export function createChart({ columns, values }, roles) {
  /** @param {string[]} selectedRoles */
  const listColumns = (...selectedRoles) =>
    columns
      .map((column, index) => ({ ...column, index, ...roles.get(column.name) }))
      .filter(({ role = "" }) => selectedRoles.includes(role));
  const measures = listColumns("measure").filter(isNumeric);
  // Of two rows with equal keys, one would hide the other.
  const keys = [listColumns("key"), listColumns("key", "derived key")].find((candidates) => {
    const ids = values.map((row) => JSON.stringify(candidates.map(({ index }) => row[index])));
    return new Set(ids).size === values.length;
  });
  if (!keys || measures.length === 0 || values.length < 2) return;
  const timeKey = keys.find(({ type }) => type.startsWith("date"));
  const otherKeys = keys.filter((key) => key !== timeKey);
  return timeKey
    ? createLineChart(values, timeKey, otherKeys, measures)
    : createBarChart(values, keys, measures[0]);
}
