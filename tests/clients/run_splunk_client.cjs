// Writes the lines of standard input with splunk-logging, configured as in docs/ingest-protocols.md.
// Usage: node run_splunk_client.cjs URL INDEX
"use strict";

const { readFileSync } = require("node:fs");
const { createInterface } = require("node:readline");

const url = new URL(process.argv[2]);
const source = readFileSync(`${__dirname}/../../docs/ingest-protocols.md`, "utf8")
  .split("```js\n")[1]
  .split("```")[0]
  .replace("http://127.0.0.1:9200", url.origin)
  .replace("ENCODED", btoa(`${url.username}:${url.password}`));
const logger = new Function("require", `${source}return logger;`)(require);
createInterface({ input: process.stdin }).on("line", (message) => {
  logger.send({ message, metadata: { index: process.argv[3] } });
});
