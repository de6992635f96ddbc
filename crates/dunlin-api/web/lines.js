// The list of log lines. A line keeps its element across refreshes, so it stays expanded and selected.

import { showError } from "./api.js";
import { createElement, getElement } from "./dom.js";
import { createFilterButtons } from "./fields.js";
import { expandObjectArrays, flattenSource, formatCount, formatTime, formatValue } from "./format.js";
import { classifyLevel, LEVEL_FIELDS } from "./levels.js";
import { runSearch } from "./search.js";
import { addFilter, readState } from "./state.js";
import { createSurroundingLinesButton } from "./surrounding.js";

/** @import { Filter } from "./state.js" */
/**
 * @typedef {{_index: string, _id: string, _version: number, sourceText: string, sort: [number, unknown]}} Hit
 * @typedef {Hit & {precedesGap?: boolean}} Line With `precedesGap`, the live tail has skipped lines below it.
 * @typedef {{lines: Line[], count: number}} FutureLines The newest matches after the end of a live tail's range.
 */

export const MESSAGE_FIELDS = ["message", "msg", "body.text", "log", "MESSAGE"];
const MAX_SUMMARY_LENGTH = 600;
const MAX_COLUMN_LENGTH = 40;

/** @type {Map<string, HTMLElement>} */
let elementsByKey = new Map();

/** @param {Hit} hit */
export function getLineKey(hit) {
  return JSON.stringify([hit._index, hit._id, hit._version, hit.sort[0], hit.sort[1]]);
}

/**
 * It searches the page's index expression, since an API key may name only an alias.
 * @param {Hit} hit
 * @param {object[]} filter
 * @param {object} options
 * @returns {Promise<{hits: {hits: (Hit & {fields?: Record<string, unknown[]>})[]}, isPartial: boolean}>}
 */
function searchIndexOfHit(hit, filter, options) {
  const body = { query: { bool: { filter: [{ term: { _index: hit._index } }, ...filter] } }, ...options };
  return runSearch(readState(), body, new AbortController().signal);
}

/** @param {Hit} hit */
function createTimeFilter(hit) {
  if (hit.sort[0] === null) return { bool: { must_not: { exists: { field: "@timestamp" } } } };
  return { range: { "@timestamp": { gte: hit.sort[0], lt: hit.sort[0] + 1, format: "epoch_millis" } } };
}

/**
 * A keyword field omits a value that is longer than its `ignore_above`, so the filter then uses the text field.
 * @param {Hit} hit Has the filter's value.
 * @param {Filter} filter
 */
async function addMatchingFilter(hit, filter) {
  // An undeclared date is matched by its text, since a query reads it as a whole second or day.
  const textFields = /^\d{4}[-/]\d/.test(filter.value) ? [`${filter.field}.keyword`] : [];
  const bareField = filter.field.replace(/\.keyword$/, "");
  // Among numbers, only `.keyword` matches a placeholder without a token, such as `-`.
  for (const field of new Set([...textFields, filter.field, bareField, `${bareField}.keyword`])) {
    const clauses = [
      createTimeFilter(hit),
      { ids: { values: [hit._id] } },
      { match_phrase: { [field]: filter.value } },
    ];
    const search = searchIndexOfHit(hit, clauses, { size: 1, _source: false, fields: [field] });
    // A mapping can refuse the query on one of the fields.
    const { hits, isPartial } = await search.catch((error) =>
      error.cause === 400 ? { hits: { hits: [] }, isPartial: false } : Promise.reject(error),
    );
    // A date without milliseconds matches a whole second or day, so the filter takes the indexed value.
    const values = hits.hits[0]?.fields?.[field] ?? [];
    const isRounded = values.length === 1 && typeof values[0] === "string" && !/\.\d{3}/.test(filter.value);
    const value = isRounded ? String(values[0]) : filter.value;
    if (hits.hits.length > 0) return addFilter({ ...filter, field, value });
    if (isPartial) throw new Error("Part of the data cannot be reached now.");
  }
  throw new Error(`The mapping of ${filter.field} does not index this value.`);
}

/**
 * @param {Hit} hit
 * @param {Map<string, string>} fields
 * @returns {HTMLElement}
 */
function createLine(hit, fields) {
  const entries = flattenSource(hit.sourceText);
  const leafEntries = expandObjectArrays(entries);
  /** @param {string[]} names In order of precedence. */
  const findValue = (names) =>
    names
      .flatMap((name) => leafEntries.filter((entry) => entry[0] === name))
      .find(([, json]) => !/^(""|null|\[\s*\])$/.test(json))?.[1];
  const levelJson = findValue(LEVEL_FIELDS) ?? '""';
  const level = formatValue(levelJson);
  const { columns } = readState();
  const columnTexts = columns.map((name) =>
    leafEntries
      .filter((entry) => entry[0] === name)
      .map(([, json]) => formatValue(json))
      .join(", ")
      .slice(0, MAX_SUMMARY_LENGTH),
  );
  const summary = createElement(
    "summary",
    "",
    createElement("time", "muted", hit.sort[0] === null ? "-" : formatTime(hit.sort[0])),
    createElement("span", `level ${classifyLevel(levelJson)}`, level),
    createElement("span", "muted", hit._index),
    ...columnTexts.map((text, index) =>
      Object.assign(createElement("span", "column", text), { title: columns[index] }),
    ),
    createElement(
      "span",
      "message",
      formatValue(findValue(MESSAGE_FIELDS) ?? hit.sourceText).slice(0, MAX_SUMMARY_LENGTH),
    ),
  );
  const line = createElement("details", "line", summary);
  Object.assign(line.dataset, { level, index: hit._index });
  /** @param {Filter} filter */
  const applyFilter = (filter) =>
    addMatchingFilter(hit, filter).catch((error) => showError("Cannot add the filter.", error));
  const appendDetails = () => {
    const table = line.appendChild(createElement("table", ""));
    const metadata = Object.entries({ _index: JSON.stringify(hit._index), _id: JSON.stringify(hit._id) });
    for (const [name, json] of [...entries, ...metadata]) {
      const [field, text] = [/^(null$|[[{])/.test(json) ? undefined : fields.get(name), formatValue(json)];
      const cells = [field ? createFilterButtons(field, text, applyFilter) : "", text].map((cell) =>
        createElement("td", "", cell),
      );
      table.append(
        createElement("tr", "", createElement("th", "", createElement("span", "", name)), ...cells),
      );
    }
    line.append(createSurroundingLinesButton(hit, (other) => createLine(other, fields)));
  };
  line.addEventListener("toggle", appendDetails, { once: true });
  return line;
}

/**
 * @param {Line[]} lines
 * @param {Map<string, string>} fields From `fetchFields`.
 * @param {number} unlistedCount The matches that a live tail does not list, if some may be older than `lines`.
 * @param {FutureLines} [future]
 */
export function renderLines(lines, fields, unlistedCount = 0, future = undefined) {
  const container = getElement("lines");
  const columns = JSON.stringify(readState().columns);
  const previousElements = container.dataset.columns === columns ? elementsByKey : new Map();
  container.dataset.columns = columns;
  /** @type {Set<Element>} */
  const children = new Set();
  elementsByKey = new Map();
  /** @param {Line} line */
  const addLine = (line) => {
    const element =
      elementsByKey.get(getLineKey(line)) ??
      previousElements.get(getLineKey(line)) ??
      createLine(line, fields);
    elementsByKey.set(getLineKey(line), element);
    children.add(element);
  };
  if (future?.count) {
    future.lines.forEach(addLine);
    const subject = `${formatCount(future.count)} more ${future.count === 1 ? "line has" : "lines have"}`;
    const listed =
      future.lines.length < future.count
        ? `The newest ${future.lines.length} are`
        : future.count === 1
          ? "It is"
          : "They are";
    children.add(
      createElement("div", "gap warning", `${subject} a time in the future. ${listed} listed above.`),
    );
  }
  for (const line of lines) {
    addLine(line);
    if (line.precedesGap) {
      children.add(createElement("div", "gap warning", "Lines arrived too fast, and some are skipped here."));
    }
  }
  if (unlistedCount > 0) {
    const subject = `${formatCount(unlistedCount)} earlier ${unlistedCount === 1 ? "line is" : "lines are"}`;
    children.add(createElement("div", "gap warning", `${subject} not listed.`));
  }
  for (const child of [...container.children]) if (!children.has(child)) child.remove();
  let next = container.firstElementChild;
  for (const child of children) {
    if (child === next) next = child.nextElementSibling;
    else container.insertBefore(child, next);
  }
  const columnWidths = readState().columns.map((_, index) => {
    const lengths = [...elementsByKey.values()].map(
      (element) => element.querySelectorAll(".column")[index].textContent?.length ?? 0,
    );
    return `${
      Math.min(
        lengths.reduce((left, right) => Math.max(left, right), 1),
        MAX_COLUMN_LENGTH,
      ) + 0.5
    }ch`;
  });
  container.style.setProperty("--column-widths", [...columnWidths, "1fr"].join(" "));
  for (const column of ["level", "index"]) {
    const lengths = [...elementsByKey.values()].map((element) => element.dataset[column]?.length ?? 0);
    const maxLength = lengths.reduce((left, right) => Math.max(left, right), 0);
    container.style.setProperty(`--${column}-width`, `${Math.min(maxLength, MAX_COLUMN_LENGTH) + 0.5}ch`);
  }
}
