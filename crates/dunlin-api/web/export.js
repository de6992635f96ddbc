// Saves every matching line as a file. An incomplete search fails, so a saved file is never partial.

import { showError } from "./api.js";
import { showBanner } from "./banner.js";
import { createElement, createSmallButton, getElement } from "./dom.js";
import { flattenSource, formatCount, formatValue, listMembers } from "./format.js";
import { LineReader } from "./search.js";

/** @import { Hit } from "./lines.js" */
/** @import { State } from "./state.js" */

/** The time for which the browser can read the file's content. */
const DOWNLOAD_TIMEOUT_MS = 600_000;
/** No search or change of view hides this banner. */
const BANNER_ID = "export-banner";

/**
 * Returns the stored JSON on one line, with the assigned `@timestamp` if it has none of its own.
 * @param {Hit} hit
 */
function formatSource(hit) {
  // A JSON string cannot contain a line break.
  const json = hit.sourceText.replace(/[\r\n]\s*/g, "");
  const members = listMembers(json);
  if (members.some(([key, value]) => key === "@timestamp" && value !== "null")) return json;
  const texts = members
    .filter(([key]) => key !== "@timestamp")
    .map(([key, value]) => `${JSON.stringify(key)}:${value}`);
  return `{${[`"@timestamp":${JSON.stringify(new Date(hit.sort[0]))}`, ...texts].join(",")}}`;
}

/** @param {string[]} values The JSON texts of one column. Several become an array. */
function formatCell(values = []) {
  const json = values.length > 1 ? `[${values.join(",")}]` : (values[0] ?? "");
  const text = formatValue(json);
  // A spreadsheet would run such a string as a formula. One that looks escaped is too, so that an import restores it.
  const isFormula = json.startsWith('"') && /^'*\s*[=+@-]/.test(text) && text !== "@timestamp";
  return `"${isFormula ? "'" : ""}${text.replaceAll('"', '""')}"`;
}

/** @param {Hit[]} hits */
function formatCsv(hits) {
  const rows = hits.map((hit) => {
    const row = new Map([["_index", [JSON.stringify(hit._index)]]]);
    for (const [name, value] of flattenSource(formatSource(hit))) {
      row.set(name, [...(row.get(name) ?? []), value]);
    }
    return row;
  });
  const columns = [...new Set(rows.flatMap((row) => [...row.keys()]))];
  const header = columns.map((name) => [JSON.stringify(name)]);
  const records = [header, ...rows.map((row) => columns.map((name) => row.get(name)))];
  return ["\uFEFF", ...records.map((cells) => `${cells.map(formatCell).join(",")}\r\n`)];
}

/**
 * Continues if the view or the search changes, and reports a failure in its own banner.
 * @param {State} state
 * @param {number} expectedCount The line count that the page shows for `state`, or 0 if it is unknown.
 * @param {string} format `ndjson` or `csv`.
 * @param {(lineCount: number) => void} reportProgress
 */
export async function exportLines(state, expectedCount, format, reportProgress) {
  const [reader, banner] = [new LineReader(state), getElement(BANNER_ID)];
  banner.hidden = true;
  try {
    await reader.readLines(Number.POSITIVE_INFINITY, new AbortController().signal, reportProgress);
    const { hits } = reader;
    const parts = format === "csv" ? formatCsv(hits) : hits.map((hit) => `${formatSource(hit)}\n`);
    const href = URL.createObjectURL(new Blob(parts));
    Object.assign(createElement("a", ""), { href, download: `logs.${format}` }).click();
    setTimeout(() => URL.revokeObjectURL(href), DOWNLOAD_TIMEOUT_MS);
    if (hits.length < expectedCount) {
      const title = `The export has ${formatCount(hits.length)} of ${formatCount(expectedCount)} lines.`;
      showBanner("warning", title, "The others were deleted or changed after the search.", BANNER_ID);
    }
  } catch (error) {
    reader.closePointInTime();
    showError("The export failed.", error, BANNER_ID);
  }
  const hideExportBanner = () => Object.assign(banner, { hidden: true });
  if (!banner.hidden)
    banner.firstElementChild?.append(" ", createSmallButton("×", "Dismiss", hideExportBanner));
}
