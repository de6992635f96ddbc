// The list of log lines. A line keeps its element across refreshes, so it stays expanded and selected.

import { createIndexPath, fetchJson, showError } from "./api.js";
import { createElement, getElement } from "./dom.js";
import { createFilterButtons } from "./fields.js";
import { classifyLevel, flattenSource, formatTime, formatValue, splitJson } from "./format.js";
import { createSort, LEVEL_FIELDS } from "./search.js";
import { addFilter, readState } from "./state.js";

/** @import { Filter } from "./state.js" */
/**
 * @typedef {{_index: string, _id: string, _version: number, sourceText: string, sort: [number, unknown]}} Hit
 * @typedef {Hit & {precedesGap?: boolean}} Line With `precedesGap`, the live tail has skipped lines below it.
 */

const MESSAGE_FIELDS = ["message", "msg", "body.text", "log", "MESSAGE"];
/**
 * Names such as `host.name` and `kubernetes.pod_name`, which tell the writers of an index apart.
 * The groups are the prefix, the kind and the id suffix. `dunlin search` has the same rules in `origin.rs`.
 */
const ORIGIN_FIELD = /^(.*?[._])??_?(host|pod|container)(?:[._]?(?:name|(u?id)))?$/i;
/** Objects in which shippers describe the writer of a line. */
const WRITER_PREFIX =
  /^(?:(?:agent|attributes|beat|container|docker|fields|host|journald|k8s|kubernetes|log|pod|resource|syslog)?[._])*$/i;
/** Objects that describe a request or its other party. */
const REMOTE_PREFIX =
  /(?:^|\.)(?:backend|client|database|db|dest|destination|dns|dst|err|error|exception|headers?|http|net|peer|proxy|redis|remote|req|request|res|response|target|upstream|uri|url)\./i;
/** A pod or a container in an object that describes the subject of a line. */
const SUBJECT_FIELD =
  /(?:^|\.)(?:alert|event|involvedobject|object|subject)\._?(?:pod|container)(?:[._]?name)?$/i;
/** For each kind, the fields of the lowest rank identify the writer. An id changes when a container restarts. */
const [NAME_RANK, ID_RANK, NESTED_NAME_RANK] = [0, 1, 2];
/** The sizes of the requests for one side's neighbours. A `text` field also matches other hosts' lines. */
const CONTEXT_PAGE_SIZES = [10, 200, 2000, 2000];
const CONTEXT_LINE_COUNT = 10;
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
 * @returns {Promise<{hits: {hits: (Hit & {fields?: Record<string, unknown[]>})[]}}>}
 */
function searchIndexOfHit(hit, filter, options) {
  const path = createIndexPath(readState().index, "_search");
  const body = { query: { bool: { filter: [{ term: { _index: hit._index } }, ...filter] } }, ...options };
  return fetchJson(path, new AbortController().signal, body);
}

/** @param {Hit} hit */
function createTimeFilter(hit) {
  if (hit.sort[0] === null) return { bool: { must_not: { exists: { field: "@timestamp" } } } };
  return { range: { "@timestamp": { gte: hit.sort[0], lt: hit.sort[0] + 1, format: "epoch_millis" } } };
}

/**
 * Returns a filter that matches a value of `hit`, or none if the mapping does not index it.
 * @param {Hit} hit
 * @param {{name: string, value: string}} originValue
 */
async function findOriginFilters(hit, { name, value }) {
  for (const field of [`${name}.keyword`, name]) {
    const filter = { match_phrase: { [field]: value } };
    const search = searchIndexOfHit(hit, [createTimeFilter(hit), filter], { size: 1, _source: false });
    // Some mappings refuse the query. The search for neighbours reports any other failure.
    if ((await search.catch(() => undefined))?.hits.hits.length) return [filter];
  }
  return [];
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
    const { hits } = await searchIndexOfHit(hit, clauses, { size: 1, _source: false, fields: [field] });
    // A date without milliseconds matches a whole second or day, so the filter takes the indexed value.
    const values = hits.hits[0]?.fields?.[field] ?? [];
    const isRounded = values.length === 1 && typeof values[0] === "string" && !/\.\d{3}/.test(filter.value);
    const value = isRounded ? String(values[0]) : filter.value;
    if (hits.hits.length > 0) return addFilter({ ...filter, field, value });
  }
  throw new Error(`The mapping of ${filter.field} does not index this value.`);
}

/**
 * A supplementary field is flattened, such as `syslog_host`, or a `uid`. Several writers may share its value,
 * so it outranks only other supplementary fields and, unless it names the collector, a `SUBJECT_FIELD`.
 * @typedef {{name: string, value: string, kind: string, rank: number, isSupplementary: boolean}} OriginValue
 */

/**
 * @param {Hit} hit
 * @returns {OriginValue[]} The values that may name its writer.
 */
function listOriginValues(hit) {
  return flattenSource(hit.sourceText).flatMap(([name, json]) => {
    const match = ORIGIN_FIELD.exec(name);
    if (!match) return [];
    const [prefix, kind, isId] = [match[1] ?? "", match[2].toLowerCase(), match[3] !== undefined];
    const isNested = !WRITER_PREFIX.test(prefix);
    if (isNested && (isId || !prefix.endsWith(".") || REMOTE_PREFIX.test(prefix))) return [];
    const rank = isNested ? NESTED_NAME_RANK : isId ? ID_RANK : NAME_RANK;
    const isSupplementary = !isNested && (/[^._]_+[^._]/.test(prefix + kind) || /uid$/i.test(name));
    return (json.startsWith("[") ? splitJson(json) : [json])
      .filter((element) => !/^(null$|"-?"$|[[{])/.test(element))
      .map((element) => ({ name, value: formatValue(element), kind, rank, isSupplementary }));
  });
}

/**
 * @param {OriginValue} value
 * @param {OriginValue} other
 */
function isOutranked({ name, kind, rank, isSupplementary }, other) {
  if (other.kind !== kind || other.rank >= rank) return false;
  return (
    !other.isSupplementary || isSupplementary || (SUBJECT_FIELD.test(name) && !/agent/i.test(other.name))
  );
}

/** @param {Hit} hit */
function selectOriginValues(hit) {
  const values = listOriginValues(hit);
  // A pod or a container's id implies its host, so a field such as `nginx.host` adds nothing.
  // `container.uid` may be a user id.
  const impliesHost = values.some(
    ({ name, kind, rank }) =>
      (kind === "pod" && rank !== NESTED_NAME_RANK) ||
      (kind === "container" && rank === ID_RANK && !/uid$/i.test(name)),
  );
  return values
    .filter((value) => !values.some((other) => isOutranked(value, other)))
    .filter(({ kind, rank }) => !impliesHost || kind !== "host" || rank !== NESTED_NAME_RANK);
}

/**
 * The lines with the values of `origin` before and after `hit`, nearest first, and notes that describe them.
 * @param {Hit} hit
 * @param {OriginValue[]} origin
 */
async function fetchContext(hit, origin) {
  const filter = (await Promise.all(origin.map((value) => findOriginFilters(hit, value)))).flat();
  /** @param {Hit} line */
  const hasSameOrigin = (line) => {
    const values = listOriginValues(line);
    return origin.every(({ name, value }) =>
      values.some((other) => other.name === name && other.value === value),
    );
  };
  const notes = new Set(origin.map(({ name, value }) => `${name} = ${value}`));
  if (origin.length === 0) notes.add("all writers, since the line names no host, pod or container");
  /** @param {"asc" | "desc"} order */
  const findNeighbours = async (order) => {
    const neighbours = [];
    // A hit from a point in time can have a third sort value.
    let cursor = hit.sort.slice(0, 2);
    for (const size of CONTEXT_PAGE_SIZES) {
      const options = { size, sort: createSort(order), search_after: cursor, track_total_hits: false };
      const { hits } = (await searchIndexOfHit(hit, filter, options)).hits;
      neighbours.push(...hits.filter((line) => line._id !== hit._id && hasSameOrigin(line)));
      if (hits.length < size || neighbours.length >= CONTEXT_LINE_COUNT)
        return neighbours.slice(0, CONTEXT_LINE_COUNT);
      cursor = hits[size - 1].sort;
    }
    notes.add("incomplete, since too many lines have a similar origin");
    return neighbours;
  };
  const [earlier, later] = await Promise.all([findNeighbours("desc"), findNeighbours("asc")]);
  return { earlier, later, notes };
}

/**
 * The lines before and after `hit` from its host, pod and container, whatever the query is.
 * @param {Hit} hit
 * @param {Map<string, string>} fields
 */
async function createContext(hit, fields) {
  const values = selectOriginValues(hit);
  const unambiguousValues = values.filter(({ rank }) => rank !== NESTED_NAME_RANK);
  const context = await fetchContext(hit, unambiguousValues);
  const sample = [...context.earlier, ...context.later].filter((line) =>
    selectOriginValues(line).every(
      ({ name, rank }) => rank === NESTED_NAME_RANK || unambiguousValues.some((other) => other.name === name),
    ),
  );
  // A field of the writer is on most lines, and one of a peer only on those about it.
  const origin = values.filter(({ name }) => {
    const matches = sample.filter((line) => listOriginValues(line).some((other) => other.name === name));
    return 2 * matches.length >= sample.length;
  });
  const { earlier, later, notes } =
    origin.length > unambiguousValues.length ? await fetchContext(hit, origin) : context;
  const lines = [...earlier.reverse(), hit, ...later].map((line) => createLine(line, fields));
  lines[earlier.length].classList.add("current");
  const title = [hit._index, ...notes, "oldest first"].join(" · ");
  return createElement("div", "context", createElement("div", "gap muted", title), ...lines);
}

/**
 * @param {Hit} hit
 * @param {Map<string, string>} fields
 * @returns {HTMLElement}
 */
function createLine(hit, fields) {
  const entries = flattenSource(hit.sourceText);
  /** @param {string[]} names In order of precedence. */
  const findValue = (names) =>
    names
      .flatMap((name) => entries.filter((entry) => entry[0] === name))
      .find(([, json]) => json !== '""' && json !== "null")?.[1];
  const level = formatValue(findValue(LEVEL_FIELDS) ?? "");
  const summary = createElement(
    "summary",
    "",
    createElement("time", "muted", hit.sort[0] === null ? "-" : formatTime(hit.sort[0])),
    createElement("span", `level ${classifyLevel(level)}`, level),
    createElement("span", "muted", hit._index),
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
    const button = line.appendChild(createElement("button", "", "Show surrounding lines"));
    button.onclick = () =>
      createContext(hit, fields).then(
        (context) => {
          line.querySelector(":scope > .context")?.remove();
          button.before(context);
          button.textContent = "Reload surrounding lines";
        },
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
