// Runs an ES|QL query on the lines that the form selects, and shows its table and a chart.

import { createSourceCommand, createTable, fetchTable, showAnalysis } from "./analysis.js";
import { renderLineChart, SERIES_COUNT } from "./chart.js";
import { createElement, getElement, getInput } from "./dom.js";
import { formatCompact, formatCount } from "./format.js";
import { createQuery } from "./search.js";

/** @import { Table } from "./analysis.js" */
/** @import { State } from "./state.js" */

const MAX_BAR_COUNT = 20;

/** @param {{type: string}} column */
function isNumeric(column) {
  return ["long", "integer", "double", "unsigned_long"].includes(column.type);
}

/** @param {unknown} value */
function formatCell(value) {
  return Array.isArray(value) ? JSON.stringify(value) : String(value);
}

/**
 * A chart of the columns before `BY`, which `STATS` lists first: lines if it groups by a date, otherwise bars of the first.
 * @param {Table} table
 * @returns {HTMLElement | undefined} Nothing if the table has another shape.
 */
function createChart({ columns, values }) {
  const firstKey = columns.findIndex((column) => !isNumeric(column));
  const measureCount = firstKey < 0 ? columns.length - 1 : firstKey;
  if (measureCount < 1 || values.length < 2) return;
  const timeIndex = columns.findIndex(({ type }) => type.startsWith("date"));
  const getLabel = (/** @type {unknown[]} */ row) =>
    row.filter((_, index) => index >= measureCount && index !== timeIndex).map(formatCell);
  // Rows that repeat their keys are no groups, and one would hide another.
  if (new Set(values.map((row) => JSON.stringify(row.slice(measureCount)))).size < values.length) return;
  const chart = createElement("div", "chart");
  if (timeIndex < 0) {
    const rows = values.slice(0, MAX_BAR_COUNT);
    const maxValue = Math.max(...rows.map(([value]) => Math.abs(Number(value)) || 0));
    const bars = rows.map((row) => {
      const text = typeof row[0] === "number" ? formatCompact(row[0]) : formatCell(row[0]);
      const bar = createElement(
        "div",
        "term",
        createElement("span", "value", getLabel(row).join(", ")),
        text,
      );
      bar.style.setProperty("--share", `${(100 * Math.abs(Number(row[0]))) / maxValue || 0}%`);
      return bar;
    });
    const note = rows.length < values.length ? `, first ${rows.length} rows` : "";
    chart.append(createElement("h2", "", columns[0].name + note), ...bars);
    return chart;
  }
  const times = [...new Set(values.map((row) => Date.parse(row[timeIndex])))].filter(Number.isFinite);
  times.sort((left, right) => left - right);
  /** @type {Map<string, Map<number, number>>} */
  const pointsByName = new Map();
  for (const row of values) {
    for (const [index, { name }] of columns.slice(0, measureCount).entries()) {
      const label = [...getLabel(row), ...(measureCount > 1 || columns.length === 2 ? [name] : [])].join(
        ", ",
      );
      if (!pointsByName.has(label)) pointsByName.set(label, new Map());
      pointsByName.get(label)?.set(Date.parse(row[timeIndex]), Number(row[index] ?? Number.NaN));
    }
  }
  const series = [...pointsByName]
    .map(([name, points]) => ({
      name,
      points,
      peak: Math.max(...[...points.values()].filter(Number.isFinite)),
    }))
    .sort((left, right) => right.peak - left.peak)
    .slice(0, SERIES_COUNT)
    .map(({ name, points }) => ({ name, values: times.map((time) => points.get(time) ?? Number.NaN) }));
  const note =
    series.length < pointsByName.size ? `, the highest ${series.length} of ${pointsByName.size}` : "";
  // The chart takes its width from the page.
  getElement("analysis").append(chart);
  renderLineChart(chart, `By ${columns[timeIndex].name}${note}`, times, series);
  return chart;
}

/**
 * @param {State} state
 * @param {AbortSignal} viewSignal
 */
export function showEsql(state, viewSignal) {
  const defaultQuery = `${createSourceCommand(state.index)}\n| STATS lines = COUNT(*) BY time = BUCKET(@timestamp, 1 minute)\n| SORT time`;
  const input = getInput("esql");
  input.defaultValue = defaultQuery;
  input.value = state.esql || defaultQuery;
  showAnalysis(async (signal) => {
    const table = await fetchTable(input.value, createQuery(state), signal);
    const { columns, values, took, warnings } = table;
    getElement("hints").replaceChildren(...warnings.map((text) => createElement("div", "", text)));
    const rows = values.map((row) =>
      row.map((value) => (value === null ? createElement("span", "muted", "null") : formatCell(value))),
    );
    const chart = createChart(table);
    const headings = columns.map(({ name }) => name);
    return {
      title: `${formatCount(values.length)} ${values.length === 1 ? "row" : "rows"}`,
      detail: ` in ${took} ms · UTC`,
      content: [...(chart ? [chart] : []), createTable(headings, rows, columns.map(isNumeric))],
    };
  }, viewSignal);
}
