// Runs an ES|QL query on the lines that the form selects, and shows its table and a chart.

import { createSourceCommand, createTable, fetchTable, showAnalysis } from "./analysis.js";
import { fetchJson } from "./api.js";
import { createElement, getElement, getInput } from "./dom.js";
import { createChart, isNumeric } from "./esql_chart.js";
import { findColumnRoles, findRowLimit, findSourceIndex, hasTimeCondition } from "./esql_syntax.js";
import { formatCell, formatCount } from "./format.js";
import { listHints } from "./hints.js";
import { fetchFields, parseTime } from "./search.js";

/** @import { Table } from "./analysis.js" */
/** @import { ColumnRole } from "./esql_syntax.js" */
/** @import { State } from "./state.js" */

const MAX_BUCKET_COUNT = 2000;
const BUCKET_MINUTES = [1, 5, 10, 30, 60, 180, 720, 1440];

/**
 * Counts the lines in buckets of which the time range has at most `MAX_BUCKET_COUNT`.
 * @param {State} state
 */
function createDefaultQuery(state) {
  let minMinutes = 0;
  try {
    // The range can cover a part of its first and last bucket.
    minMinutes = (parseTime(state.to) - parseTime(state.from)) / 60_000 / (MAX_BUCKET_COUNT - 2);
  } catch {
    // The search reports the invalid time.
  }
  const minutes = BUCKET_MINUTES.find((count) => count >= minMinutes) ?? Math.ceil(minMinutes / 1440) * 1440;
  const [count, unit] =
    minutes < 60 ? [minutes, "minute"] : minutes < 1440 ? [minutes / 60, "hour"] : [minutes / 1440, "day"];
  return `${createSourceCommand(state.index)}
| STATS lines = COUNT(*) BY time = BUCKET(@timestamp, ${count} ${unit}${count > 1 ? "s" : ""})
| SORT time | LIMIT ${MAX_BUCKET_COUNT}`;
}

/**
 * @param {unknown} value
 * @param {boolean} isMeasure A stored value keeps every digit, and a computed one loses those of a rounding error.
 */
function createCell(value, isMeasure) {
  if (value === null) return createElement("span", "muted", "null");
  if (!isMeasure || typeof value !== "number" || Number.isInteger(value)) return formatCell(value);
  const rounded = Number(value.toPrecision(12));
  const text = String(Math.abs(rounded - value) < Math.abs(value) * 1e-14 ? rounded : value);
  return Object.assign(createElement("span", "", text), { title: String(value) });
}

/**
 * Sets `intervalMs` of each date column whose `BUCKET` takes a count, to the length of the bucket before a row's.
 * @param {Table} table
 * @param {Map<string, ColumnRole>} roles
 * @param {State} state
 * @param {AbortSignal} signal
 */
async function loadBucketIntervals({ columns, values }, roles, state, signal) {
  for (const [index, { name, type }] of columns.entries()) {
    const role = roles.get(name);
    const time = values.map((row) => Date.parse(row[index])).find(Number.isFinite);
    if (!role?.bucketArguments || !type.startsWith("date") || time === undefined) continue;
    const query = `ROW time = TO_DATETIME("${new Date(time - 1).toISOString()}")
      | STATS BY BUCKET(time, ${role.bucketArguments})`;
    // After a failure, the chart joins no buckets.
    role.intervalMs = await fetchJson("/_query", signal, { query, now: state.nowMs }).then(
      (result) => time - Date.parse(result.values[0][0]),
      () => 1,
    );
  }
}

/**
 * The hints about the form.
 * @param {State} state With absolute times.
 * @param {number} rowCount
 * @param {AbortSignal} signal
 */
async function listFormHints(state, rowCount, signal) {
  const index = findSourceIndex(state.esql);
  if (!index) return [];
  const request = state.query ? fetchFields(index, signal).catch(() => {}) : undefined;
  const fields = (await request)?.fields ?? new Map();
  // A `STATS` without `BY` has one row even if no line matches.
  const hints = listHints({ ...state, index }, fields, 1, rowCount > 1 ? rowCount : 0);
  if (rowCount === 0 || hasTimeCondition(state.esql)) {
    hints.push(`The query reads only the lines of the form's time range, ${state.from} to ${state.to}.`);
  }
  return hints;
}

/**
 * @param {State} state
 * @param {AbortSignal} viewSignal
 */
export function showEsql(state, viewSignal) {
  const input = getInput("esql");
  input.defaultValue = createDefaultQuery(state);
  const esql = state.esql || input.defaultValue;
  input.value = esql;
  return showAnalysis({ ...state, esql }, viewSignal, async (pinnedState, signal) => {
    const table = await fetchTable(esql, pinnedState, signal);
    const { columns, values, took, warnings } = table;
    const hints = [...warnings, ...(await listFormHints(pinnedState, values.length, signal))];
    const roles = findColumnRoles(esql);
    await loadBucketIntervals(table, roles, pinnedState, signal);
    signal.throwIfAborted();
    const isTimeSeries = columns.some(
      ({ name, type }) => type.startsWith("date") && roles.get(name)?.role === "key",
    );
    if (isTimeSeries && values.length === findRowLimit(esql)) {
      hints.push(`The result has reached LIMIT ${values.length}, so it may lack a part of the time range.`);
    }
    getElement("hints").replaceChildren(...hints.map((text) => createElement("div", "", text)));
    const rows = values.map((row) =>
      row.map((value, index) => createCell(value, roles.get(columns[index].name)?.role === "measure")),
    );
    const chart = createChart(table, roles);
    const headings = columns.map(({ name }) => name);
    return {
      title: `${formatCount(values.length)} ${values.length === 1 ? "row" : "rows"}`,
      detail: ` in ${took} ms · UTC`,
      content: [...(chart ? [chart] : []), createTable(headings, rows, columns.map(isNumeric))],
    };
  });
}
