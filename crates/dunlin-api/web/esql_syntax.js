// Reads from the text of an ES|QL query what its result does not tell: its indexes, and the role of each column.

/**
 * @typedef {object} ColumnRole
 * @property {"measure" | "key" | "derived key"} role
 * @property {number} [intervalMs] A bucket's length.
 * @property {string} [bucketArguments] The count, start and end from which `BUCKET` computes that length.
 */

/** A string, a quoted name, a comment, a word, or any other character. Joined, they are the whole text. */
const TOKEN = /""".*?"{3,5}|"(?:\\.|[^"\\])*"|(?:`[^`]*`)+|\/\/[^\n]*|\/\*.*?\*\/|[\w@.]+|[=!<>]=|./gs;
const DAY_MS = 86_400_000;
/** @type {[RegExp, number][]} The length of each unit of a time span. */
const UNITS = [
  [/^(ms|milli)/i, 1],
  [/^s/i, 1000],
  [/^(m$|min)/i, 60_000],
  [/^h/i, 3_600_000],
  [/^d/i, DAY_MS],
  [/^w/i, 7 * DAY_MS],
  [/^mo/i, 30 * DAY_MS],
  [/^q/i, 91 * DAY_MS],
  [/^y/i, 365 * DAY_MS],
];

/**
 * Splits at each `separator` outside parentheses.
 * @param {string[]} tokens
 * @param {string} separator In upper case.
 */
function splitTokens(tokens, separator) {
  /** @type {string[][]} */
  const parts = [[]];
  let depth = 0;
  for (const token of tokens) {
    depth += Number("([{".includes(token)) - Number(")]}".includes(token));
    if (depth === 0 && token.toUpperCase() === separator) parts.push([]);
    else parts[parts.length - 1].push(token);
  }
  return parts;
}

/** @param {string} query */
function listCommands(query) {
  const tokens = (query.match(TOKEN) ?? []).map((token) => (/^\/[/*]/.test(token) ? " " : token));
  return splitTokens(tokens, "|").map((command) => {
    const nameIndex = command.findIndex((token) => token.trim());
    return { name: command[nameIndex]?.toUpperCase(), operands: command.slice(nameIndex + 1) };
  });
}

/** @param {string[]} tokens A name, or an expression whose text is its column's name. */
function readName(tokens) {
  const text = tokens.join("").trim();
  const isName = /^(`[^`]*`|[\w@.])+$/.test(text);
  return isName ? text.replace(/`((?:``|[^`])*)`/g, (_, name) => name.replaceAll("``", "`")) : text;
}

/** @param {string[]} tokens A list of `name = expression` or `expression`. */
function listAssignments(tokens) {
  return splitTokens(tokens, ",").map((item) => {
    const [name, expression = name] = splitTokens(item, "=");
    return { name: readName(name), expression };
  });
}

/**
 * @param {string[]} expression
 * @returns {Omit<ColumnRole, "role"> | undefined}
 */
function findInterval(expression) {
  const text = expression.join("").trim();
  const operands = splitTokens(
    expression.slice(expression.indexOf("(") + 1, expression.lastIndexOf(")")),
    ",",
  );
  if (/^BUCKET\s*\(/i.test(text) && operands.length === 4) {
    return {
      bucketArguments: operands
        .slice(1)
        .map((tokens) => tokens.join(""))
        .join(),
    };
  }
  const [, count, unit = ""] = /^(?:BUCKET\s*\(.*,|DATE_TRUNC\s*\()\s*"?(\d+)\s*([a-z]+)/is.exec(text) ?? [];
  const unitMs = UNITS.find(([pattern]) => pattern.test(unit))?.[1];
  return unitMs ? { intervalMs: Number(count) * unitMs } : undefined;
}

/**
 * The index expression of `FROM`, or undefined for another source.
 * @param {string} query
 */
export function findSourceIndex(query) {
  const [{ name, operands }] = listCommands(query);
  return name === "FROM" ? splitTokens(operands, "METADATA")[0].join("").replace(/["\s]/g, "") : undefined;
}

/**
 * Whether `query` may select a time range of its own.
 * @param {string} query
 */
export function hasTimeCondition(query) {
  return listCommands(query).some(({ operands }) =>
    /\bNOW\s*\(|\bnow-\d|"\d{4}-\d\d|@timestamp`?\s*[<>=:]|[<>=]\s*`?@timestamp/i.test(operands.join("")),
  );
}

/**
 * The operand of the last `LIMIT`, or NaN.
 * @param {string} query
 */
export function findRowLimit(query) {
  return Number(
    listCommands(query)
      .findLast(({ name }) => name === "LIMIT")
      ?.operands.join(""),
  );
}

/**
 * The roles of the columns of the last `STATS`, and of those that later commands compute from them.
 * @param {string} query
 * @returns {Map<string, ColumnRole>} Empty without a `STATS`.
 */
export function findColumnRoles(query) {
  /** @type {Map<string, ColumnRole>} */
  let roles = new Map();
  let isGrouped = false;
  /** @param {string[]} expression */
  const resolveInterval = (expression) => findInterval(expression) ?? roles.get(readName(expression));
  for (const { name: command, operands } of listCommands(query)) {
    if (command === "STATS") {
      const [measures, keys = []] = splitTokens(operands, "BY").map(listAssignments);
      /** @type {Map<string, ColumnRole>} */
      const groupRoles = new Map(measures.map(({ name }) => [name, { role: "measure" }]));
      for (const { name, expression } of keys) {
        groupRoles.set(name, { ...resolveInterval(expression), role: "key" });
      }
      [roles, isGrouped] = [groupRoles, true];
    } else if (command === "INLINE") {
      const [measures] = splitTokens(splitTokens(operands, "STATS")[1] ?? [], "BY");
      for (const { name } of listAssignments(measures)) roles.set(name, { role: "measure" });
    } else if (command === "EVAL") {
      for (const { name, expression } of listAssignments(operands)) {
        const isMeasure = expression.some((token) => roles.get(readName([token]))?.role === "measure");
        const role = isMeasure ? "measure" : roles.get(name)?.role === "key" ? "key" : "derived key";
        roles.set(name, { ...resolveInterval(expression), role });
      }
    } else if (command === "RENAME") {
      for (const item of splitTokens(operands, ",")) {
        const names = splitTokens(item, "AS");
        const [oldName, newName] = (names.length > 1 ? names : splitTokens(item, "=").reverse()).map(
          readName,
        );
        const role = roles.get(oldName);
        for (const name of [oldName, newName]) roles.delete(name);
        if (role) roles.set(newName, role);
      }
    }
  }
  return isGrouped ? roles : new Map();
}
