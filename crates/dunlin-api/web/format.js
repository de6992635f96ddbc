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

/** @param {unknown} value A value of a document. */
export function formatValue(value) {
  return typeof value === "string" ? value : JSON.stringify(value);
}

/** @param {unknown} level */
export function classifyLevel(level) {
  if (/^(err|fatal|crit|alert|emerg|panic|severe)/i.test(String(level))) return "error";
  return /^warn/i.test(String(level)) ? "warning" : "normal";
}

/**
 * @param {object} source
 * @param {string} prefix
 * @returns {[string, unknown][]}
 */
export function flattenSource(source, prefix = "") {
  return Object.entries(source).flatMap(([key, value]) => {
    const hasMembers = value instanceof Object && !Array.isArray(value) && Object.keys(value).length > 0;
    return hasMembers ? flattenSource(value, `${prefix}${key}.`) : [[prefix + key, value]];
  });
}
