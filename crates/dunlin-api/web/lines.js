// The list of log lines. A line keeps its element across refreshes, so it stays expanded and selected.

import { fetchJson, showError } from "./api.js";
import { createElement, getElement } from "./dom.js";
import { createFilterButtons } from "./fields.js";
import { classifyLevel, flattenSource, formatTime, formatValue } from "./format.js";
import { createSort, LEVEL_FIELDS } from "./search.js";
import { addFilter } from "./state.js";

/** @import { Filter } from "./state.js" */
/**
 * @typedef {{_index: string, _id: string, _version: number, _source: object, sort: [number, unknown]}} Hit
 * @typedef {Hit & {precedesGap?: boolean}} Line With `precedesGap`, the live tail has skipped lines below it.
 */

const MESSAGE_FIELDS = ["message", "msg", "body.text", "log", "MESSAGE"];
/** Names such as `host.name` and `kubernetes.pod_name`, which tell the writers of an index apart. */
const ORIGIN_FIELD = /(^|\.)_?(host|pod|container)([._]?name)?$/i;
const CONTEXT_LINE_COUNT = 10;
const MAX_SUMMARY_LENGTH = 600;
const MAX_COLUMN_LENGTH = 40;

/** @type {Map<string, HTMLElement>} */
let elementsByKey = new Map();

/** @param {Hit} hit */
export function getLineKey(hit) {
  return JSON.stringify([hit._index, hit._id, hit._version, hit.sort]);
}

/**
 * @param {Hit} hit
 * @param {object[]} filter
 * @param {object} options
 * @returns {Promise<Hit[]>}
 */
async function searchIndexOfHit(hit, filter, options) {
  const path = `/${encodeURIComponent(hit._index)}/_search`;
  const body = { query: { bool: { filter } }, ...options };
  return (await fetchJson(path, new AbortController().signal, body)).hits.hits;
}

/**
 * A keyword field omits a value that is longer than its `ignore_above`, so the filter then uses the text field.
 * @param {Hit} hit Has the filter's value.
 * @param {Filter} filter
 */
async function addMatchingFilter(hit, filter) {
  const range = {
    range: { "@timestamp": { gte: hit.sort[0], lt: hit.sort[0] + 1, format: "epoch_millis" } },
  };
  for (const field of new Set([filter.field, filter.field.replace(/\.keyword$/, "")])) {
    const clauses = [range, { match_phrase: { [field]: filter.value } }];
    const matches = await searchIndexOfHit(hit, clauses, { size: 1, _source: false });
    if (matches.length > 0) return addFilter({ ...filter, field });
  }
  throw new Error(`The mapping of ${filter.field} does not index this value.`);
}

/**
 * The lines before and after `hit` from its host, pod and container, whatever the query is.
 * @param {Hit} hit
 * @param {Map<string, string>} fields
 */
async function createContext(hit, fields) {
  const origin = flattenSource(hit._source).filter(
    ([name, value]) => ORIGIN_FIELD.test(name) && typeof value !== "object",
  );
  const filter = origin.map(([name, value]) => ({ match_phrase: { [fields.get(name) || name]: value } }));
  const [earlier, later] = await Promise.all(
    [createSort("desc"), createSort("asc")].map((sort) =>
      searchIndexOfHit(hit, filter, {
        size: CONTEXT_LINE_COUNT,
        sort,
        search_after: hit.sort,
        track_total_hits: false,
      }),
    ),
  );
  const lines = [...earlier.reverse(), hit, ...later].map((line) => createLine(line, fields));
  lines[earlier.length].classList.add("current");
  const title = [hit._index, ...origin.map(([name, value]) => `${name} = ${value}`), "oldest first"].join(
    " · ",
  );
  return createElement("div", "context", createElement("div", "gap muted", title), ...lines);
}

/**
 * @param {Hit} hit
 * @param {Map<string, string>} fields
 * @returns {HTMLElement}
 */
function createLine(hit, fields) {
  const entries = flattenSource(hit._source);
  /** @param {string[]} names */
  const findValue = (names) => entries.find(([name]) => names.includes(name))?.[1];
  const level = formatValue(findValue(LEVEL_FIELDS) ?? "");
  const summary = createElement(
    "summary",
    "",
    createElement("time", "muted", formatTime(hit.sort[0])),
    createElement("span", `level ${classifyLevel(level)}`, level),
    createElement("span", "muted", hit._index),
    createElement(
      "span",
      "message",
      formatValue(findValue(MESSAGE_FIELDS) ?? hit._source).slice(0, MAX_SUMMARY_LENGTH),
    ),
  );
  const line = createElement("details", "line", summary);
  Object.assign(line.dataset, { level, index: hit._index });
  /** @param {Filter} filter */
  const applyFilter = (filter) =>
    addMatchingFilter(hit, filter).catch((error) => showError("Cannot add the filter.", error));
  const appendDetails = () => {
    const table = line.appendChild(createElement("table", ""));
    for (const [name, value] of [...entries, ...Object.entries({ _index: hit._index, _id: hit._id })]) {
      const [field, text] = [typeof value === "object" ? undefined : fields.get(name), formatValue(value)];
      const cells = [field ? createFilterButtons(field, text, applyFilter) : "", text].map((cell) =>
        createElement("td", "", cell),
      );
      table.append(
        createElement("tr", "", createElement("th", "", createElement("span", "", name)), ...cells),
      );
    }
    const button = line.appendChild(createElement("button", "", "Show surrounding lines"));
    button.onclick = () =>
      createContext(hit, fields).then(
        (context) => button.replaceWith(context),
        (error) => showError("Cannot load the surrounding lines.", error),
      );
  };
  line.addEventListener("toggle", appendDetails, { once: true });
  return line;
}

/**
 * @param {Line[]} lines
 * @param {Map<string, string>} fields From `fetchFields`.
 */
export function renderLines(lines, fields) {
  const [container, previousElements] = [getElement("lines"), elementsByKey];
  /** @type {Set<Element>} */
  const children = new Set();
  elementsByKey = new Map();
  for (const line of lines) {
    const element = previousElements.get(getLineKey(line)) ?? createLine(line, fields);
    elementsByKey.set(getLineKey(line), element);
    children.add(element);
    if (line.precedesGap) {
      children.add(createElement("div", "gap warning", "Lines arrived too fast, and some are skipped here."));
    }
  }
  for (const child of [...container.children]) if (!children.has(child)) child.remove();
  let next = container.firstElementChild;
  for (const child of children) {
    if (child === next) next = child.nextElementSibling;
    else container.insertBefore(child, next);
  }
  for (const column of ["level", "index"]) {
    const lengths = [...elementsByKey.values()].map((element) => element.dataset[column]?.length ?? 0);
    const maxLength = lengths.reduce((left, right) => Math.max(left, right), 0);
    container.style.setProperty(`--${column}-width`, `${Math.min(maxLength, MAX_COLUMN_LENGTH) + 0.5}ch`);
  }
}
