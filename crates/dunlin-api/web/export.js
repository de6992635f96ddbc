// Saves every matching line as a file. An incomplete search fails, so a saved file is never partial.

import { fetchJson } from "./api.js";
import { createElement } from "./dom.js";
import { flattenSource, formatValue } from "./format.js";
import { createQuery, createSort } from "./search.js";

/** @import { Hit } from "./lines.js" */
/** @import { State } from "./state.js" */

const PAGE_SIZE = 2000;
/** The time for which the browser can read the file's content. */
const DOWNLOAD_TIMEOUT_MS = 600_000;

/**
 * Makes `JSON.stringify` write a number as it was sent.
 * @param {string} _key
 * @param {unknown} value
 * @param {{source?: string}} [context]
 */
function preserveNumber(_key, value, context) {
  return typeof value === "number" && context ? /** @type {any} */ (JSON).rawJSON(context.source) : value;
}

/** @param {unknown} value */
function formatCell(value) {
  const text = value === undefined ? "" : formatValue(value);
  // A spreadsheet would run such a string as a formula.
  const prefix = typeof value === "string" && /^\s*[=+@-]/.test(text) ? "'" : "";
  return `"${prefix}${text.replaceAll('"', '""')}"`;
}

/** @param {Hit[]} hits */
function formatCsv(hits) {
  const rows = hits.map((hit) => new Map([["_index", hit._index], ...flattenSource(hit._source)]));
  const columns = [...new Set(rows.flatMap((row) => [...row.keys()]))];
  const records = [columns, ...rows.map((row) => columns.map((name) => row.get(name)))];
  return ["\uFEFF", ...records.map((cells) => `${cells.map(formatCell).join(",")}\r\n`)];
}

/**
 * @param {State} state
 * @param {string} format `ndjson` or `csv`.
 * @param {(lineCount: number) => void} reportProgress
 * @param {AbortSignal} signal
 */
export async function exportLines(state, format, reportProgress, signal) {
  const path = `/${encodeURIComponent(state.index)}/_search`;
  const body = {
    query: createQuery(state),
    size: PAGE_SIZE,
    sort: createSort(state.order),
    track_total_hits: false,
  };
  /** @type {Hit[]} */
  const hits = [];
  for (let isComplete = false; !isComplete; ) {
    const page = await fetchJson(path, signal, { ...body, search_after: hits.at(-1)?.sort }, preserveNumber);
    reportProgress(hits.push(...page.hits.hits));
    isComplete = page.hits.hits.length < PAGE_SIZE;
  }
  const parts = format === "csv" ? formatCsv(hits) : hits.map((hit) => `${JSON.stringify(hit._source)}\n`);
  const href = URL.createObjectURL(new Blob(parts));
  Object.assign(createElement("a", ""), { href, download: `logs.${format}` }).click();
  setTimeout(() => URL.revokeObjectURL(href), DOWNLOAD_TIMEOUT_MS);
}
