// The patterns of the selected lines' messages, beside their counts in the window before. New and rising ones come first.

import { createSourceCommand, createTable, fetchTable, showAnalysis } from "./analysis.js";
import { createElement, getElement } from "./dom.js";
import { formatCell, formatCount, formatPattern, formatTime } from "./format.js";
import { listHints } from "./hints.js";
import { MESSAGE_FIELDS } from "./lines.js";
import { fetchFields, parseTime } from "./search.js";
import { createFragment } from "./state.js";

/** @import { State } from "./state.js" */

const MAX_PATTERN_COUNT = 500;
/** A pattern is rising if its count is above this multiple of the earlier one. */
const RISE_FACTOR = 2;

/**
 * A line's pattern is the value that a `category` query on `fieldNames` matches.
 * @param {string} index
 * @param {string[]} fieldNames
 * @param {string} isCurrent The condition of a line in the current window.
 */
function createPatternQuery(index, fieldNames, isCurrent) {
  const texts = fieldNames.map((name) => `TO_STRING(${name})`);
  const categories = texts.map((text) => `CATEGORIZE(${text})`);
  const branches = texts.slice(0, -1).map((text, position) => `${categories[position]} IS NOT NULL, ${text}`);
  const message = branches.length > 0 ? `CASE(${branches.join(", ")}, ${texts.at(-1)})` : (texts[0] ?? '""');
  return `${createSourceCommand(index)}
    | STATS total = COUNT(*), count = COUNT(*) WHERE ${isCurrent}, first = MIN(@timestamp) WHERE ${isCurrent},
        earlier = COUNT(*) WHERE NOT (${isCurrent}),
        example = FIRST(${message}, @timestamp) WHERE ${isCurrent} BY pattern = COALESCE(${[...categories, '""'].join(", ")})
    | WHERE total > earlier
    | EVAL uncounted = total - count - earlier, rank = CASE(earlier == 0, 0, count > ${RISE_FACTOR} * earlier, 1, 2)
    | SORT uncounted DESC, rank, count DESC, pattern | LIMIT ${MAX_PATTERN_COUNT}
    | KEEP uncounted, rank, count, earlier, first, pattern, example`;
}

/**
 * @param {State} state With absolute times.
 * @param {AbortSignal} signal
 */
async function loadPatterns(state, signal) {
  const [from, to] = [parseTime(state.from), parseTime(state.to)];
  const { fields, columnFields } = await fetchFields(state.index, signal);
  const names = MESSAGE_FIELDS.filter((name) => columnFields.has(name));
  const bothWindows = { ...state, from: formatTime(Math.min(Math.max(2 * from - to, 0), from)) };
  // Without its `Z`, a bound sorts before the text of an equal time.
  const [start, end] = [from, to].map((time) => new Date(time).toISOString().slice(0, -1));
  const isAfterStart = `@timestamp >= TO_DATETIME("${start}Z")`;
  /** @param {string} isCurrent */
  const fetchPatterns = (isCurrent) =>
    fetchTable(createPatternQuery(state.index, names, isCurrent), bothWindows, signal);
  const table = await fetchPatterns(isAfterStart);
  // The target of an alias can have several values, whose comparison is null. One of them is in the window unless its
  // bounds are adjacent among the sorted values. That query takes over 10 times as long.
  const hasSeveralTimes = table.values.some(([uncountedCount]) => uncountedCount > 0);
  const sortedTimes = `MV_SORT(MV_APPEND(TO_STRING(@timestamp), ["${start}", "${end}"]))`;
  const hasCurrentTime = `COALESCE(${isAfterStart}, NOT CONTAINS(MV_CONCAT(${sortedTimes}, " "), "${start} ${end}"))`;
  const { values, took } = hasSeveralTimes ? await fetchPatterns(hasCurrentTime) : table;
  const hints = listHints(state, fields, 1, values.length);
  if (names.length === 0) hints.push(`"${state.index}" has none of the fields ${MESSAGE_FIELDS.join(", ")}.`);
  getElement("hints").textContent = hints.join(" ");
  const otherFilters = state.filters.filter(({ field, isPattern }) => !isPattern || field !== names.join());
  const rows = values.map(([, rank, count, earlier, first, pattern, example]) => {
    const filters = names.length > 0 ? [{ field: names.join(), value: pattern, isPattern: true }] : [];
    const link = Object.assign(createElement("a", "", formatPattern(pattern)), {
      href: createFragment({ ...state, view: "logs", isLive: false, filters: [...otherFilters, ...filters] }),
      title: "Show the lines of this pattern",
    });
    return [
      [createElement("span", "badge error", "new"), createElement("span", "badge warning", "rising"), ""][
        rank
      ],
      formatCount(count),
      formatCount(earlier),
      createElement("time", "muted", formatTime(Date.parse(first))),
      createElement("div", "", link, createElement("div", "muted example", formatCell(example ?? ""))),
    ];
  });
  const title = `${rows.length === MAX_PATTERN_COUNT ? "The first " : ""}${formatCount(rows.length)} ${rows.length === 1 ? "pattern" : "patterns"}`;
  const headings = ["Change", "Lines", "Before", "First line", "Pattern and example"];
  return {
    title,
    detail: ` in ${took} ms · compared with ${bothWindows.from} to ${state.from} UTC`,
    content: [createTable(headings, rows, [false, true, true])],
  };
}

/**
 * @param {State} state
 * @param {AbortSignal} viewSignal
 */
export function showPatterns(state, viewSignal) {
  return showAnalysis(state, viewSignal, loadPatterns);
}
