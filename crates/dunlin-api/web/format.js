// Formats numbers, times and log levels. Every time is in UTC, so a shared link reads the same everywhere.

/** @param {number} value */
export function formatCount(value) {
  return value.toLocaleString("en");
}

const COMPACT_FORMAT = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

/** @param {number} value */
export function formatCompact(value) {
  return COMPACT_FORMAT.format(value);
}

/** @param {number} byteCount */
export function formatBytes(byteCount) {
  const exponent = Math.min(Math.floor(Math.log2(Math.max(byteCount, 1)) / 10), 4);
  const unit = ["B", "KiB", "MiB", "GiB", "TiB"][exponent];
  return `${(byteCount / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${unit}`;
}

/** @param {number} time Milliseconds since the epoch. */
export function formatTime(time) {
  return new Date(time).toISOString().replace("T", " ").slice(0, -1);
}

/** @param {string} json A value of a document, as it is stored. */
export function formatValue(json) {
  return json.startsWith('"') ? String(JSON.parse(json)) : json;
}

/** @param {unknown} value A cell of an ES|QL table. */
export function formatCell(value) {
  return Array.isArray(value) ? JSON.stringify(value) : String(value);
}

/** @param {string} pattern A regular expression, such as `.*?lost.+?connection.*?`, or "" for lines without a message. */
export function formatPattern(pattern) {
  const words = pattern.replace(/\\(.)|\.[*+]\?/gs, (_, escaped) => escaped ?? " ").trim();
  return words || (pattern ? "(no constant words)" : "(no single message)");
}

const JSON_TOKEN = /"[^"]*"|[{}[\]]|[^\s"{}[\],:]+/g;

/**
 * Returns the text of an array's elements, or of an object's keys and values in turn.
 * `JSON.parse` would round numbers and keep only the last value of a repeated key.
 * @param {string} json A valid array or object.
 */
export function splitJson(json) {
  const parts = [];
  let [depth, start] = [0, 0];
  // Escapes are masked, since a pattern that skips them keeps backtracking state for each.
  for (const { 0: token, index } of json.replace(/\\./g, "__").matchAll(JSON_TOKEN)) {
    if (depth === 1) start = index;
    if (token === "{" || token === "[") depth += 1;
    else if (token === "}" || token === "]") depth -= 1;
    if (depth === 1 && start > 0) parts.push(json.slice(start, index + token.length));
  }
  return parts;
}

/**
 * @param {string} json An object.
 * @returns {[string, string][]} Each key, with the JSON text of its value.
 */
export function listMembers(json) {
  const parts = splitJson(json);
  return parts.flatMap((part, index) => (index % 2 ? [] : [[formatValue(part), parts[index + 1]]]));
}

/**
 * @param {string} json An object.
 * @param {string} prefix
 * @returns {[string, string][]} Each dotted path, with the JSON text of its value. A path can repeat.
 */
export function flattenSource(json, prefix = "") {
  return listMembers(json).flatMap(([key, value]) =>
    /^\{\s*"/.test(value) ? flattenSource(value, `${prefix}${key}.`) : [[prefix + key, value]],
  );
}

/**
 * Adds the paths inside arrays of objects, which a search reads as it does those of one object.
 * @param {[string, string][]} entries From `flattenSource`.
 * @returns {[string, string][]}
 */
export function expandObjectArrays(entries) {
  /** @type {(path: string, json: string) => [string, string][]} */
  const listNestedEntries = (path, json) => {
    if (json.startsWith("{")) return expandObjectArrays(flattenSource(json, `${path}.`));
    const hasObjects = json.startsWith("[") && json.includes("{");
    return hasObjects ? splitJson(json).flatMap((element) => listNestedEntries(path, element)) : [];
  };
  return entries.flatMap((entry) => [entry, ...listNestedEntries(...entry)]);
}
