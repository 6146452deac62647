// Joins the YAML files of the API's description into the one JSON document that nodes serve.
// Usage: node bundle.js OUTPUT VERSION FILE...
import { readFileSync, writeFileSync } from "node:fs";
import { createRequire } from "node:module";

// The build installs its packages in a folder of its own, and runs this from there.
/** @type {typeof import("yaml")} */
const yaml = createRequire(`${process.cwd()}/`)("yaml");

/**
 * @param {Record<string, any>} into
 * @param {Record<string, any>} part
 */
function merge(into, part) {
  for (const [key, value] of Object.entries(part)) {
    if (!(key in into)) into[key] = value;
    else if (value.constructor === Object) merge(into[key], value);
    else throw new Error(`Two files define "${key}".`);
  }
}

const [output, version, ...files] = process.argv.slice(2);
const description = { openapi: "3.1.0", info: { version } };
for (const file of files) {
  merge(description, yaml.parse(readFileSync(file, "utf8"), { merge: true, maxAliasCount: -1 }));
}
writeFileSync(output, JSON.stringify(description));
