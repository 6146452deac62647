// Calls the operations of the API's description by name, and checks each request and answer against it.

import assert from "node:assert/strict";
import Ajv from "ajv/dist/2020.js";
import { eventually } from "../support.js";

/** `description` has had its references resolved. */
export const operationsOf = (description) =>
  Object.entries(description.paths).flatMap(([path, { parameters = [], ...methods }]) =>
    Object.entries(methods).map(([method, operation]) => ({
      ...operation,
      path,
      method: method.toUpperCase(),
      parameters: [...parameters, ...(operation.parameters ?? [])],
    })),
  );

/** The published schemas let later releases add members. This release must have described all of its own. */
const closed = (schema) =>
  JSON.parse(JSON.stringify(schema), (_, part) =>
    part?.properties ? { additionalProperties: false, ...part } : part,
  );

const ajv = new Ajv({ allowUnionTypes: true });
const validators = new Map();

function assertFits(schema, value, what) {
  const key = JSON.stringify(schema);
  if (!validators.has(key)) validators.set(key, ajv.compile(closed(schema)));
  const fits = validators.get(key);
  if (!fits(value)) assert.fail(`${what}: ${JSON.stringify(fits.errors)} in ${JSON.stringify(value)}`);
}

function requestFor(operation, { body, ...values }) {
  const request = { method: operation.method, redirect: "manual", headers: {}, body };
  const query = new URLSearchParams();
  let { path } = operation;
  for (const { name, in: place, schema, required } of operation.parameters) {
    if (!required && !(name in values)) continue;
    assertFits(schema, values[name], `${operation.operationId}'s ${name}`);
    if (place === "path") path = path.replace(`{${name}}`, values[name]);
    else if (place === "query") query.set(name, values[name]);
    else request.headers[name] = values[name];
  }
  if (body?.constructor === Object) {
    assertFits(operation.requestBody.content["application/json"].schema, body, operation.operationId);
    request.body = JSON.stringify(body);
  }
  return { target: `${path}?${query}`, request };
}

async function readChecked(operation, answer) {
  const { status, headers } = answer;
  const bytes = Buffer.from(await answer.arrayBuffer());
  const what = `${operation.operationId}'s ${status} from ${answer.url}`;
  const described = operation.responses[status] ?? (status >= 400 && operation.responses.default);
  assert.ok(described, `${what} is not described`);

  const names = Object.keys(described.headers ?? {}).map((name) => name.toLowerCase());
  for (const name of headers.keys()) {
    assert.ok(!name.startsWith("touchline-") || names.includes(name), `${what} has the header ${name}`);
  }
  for (const [name, { schema, required }] of Object.entries(described.headers ?? {})) {
    if (!required && !headers.has(name)) continue;
    const isNumber = schema.type === "integer" || typeof schema.const === "number";
    assertFits(schema, isNumber ? Number(headers.get(name) ?? NaN) : headers.get(name), `${what}, ${name}`);
  }

  if (!described.content) {
    assert.equal(bytes.length, 0, `${what} has a body`);
    return { status, headers };
  }
  const type = headers.get("Content-Type").split(";")[0];
  const content = described.content[type] ?? described.content[type.replace(/\/.*/, "/*")];
  assert.ok(content, `${what} is ${type}`);
  const body = type.endsWith("json") ? JSON.parse(bytes) : bytes.toString("latin1");
  if (content.schema) assertFits(content.schema, body, what);
  return { status, headers, body };
}

export class CheckedCalls {
  /** The ids of the operations that have answered as they were expected to, and not with a refusal. */
  succeeded = new Set();

  /** `nodes` has a URL for "edge" and for "origin". `credentials` has a header for each security scheme. */
  constructor(operations, nodes, credentials) {
    Object.assign(this, { operations, nodes, credentials });
  }

  /**
   * Sends it to each kind of node that serves it, with each credential that it does not take, with none, and then
   * with its own. `values` has the parameters by name, of which it takes its own, the `body`, and
   * `only` for a request that takes only one of the operation's credentials.
   * It gives the answer to the first credential at the first node, which must have the status `expected`.
   */
  async call(id, values, expected = 200) {
    const operation = this.operations.find(({ operationId }) => operationId === id);
    assert.ok(operation, `${id} is not described`);
    assert.ok(operation.responses[expected], `${id} lacks the status ${expected}`);
    const { target, request } = requestFor(operation, values);
    const own = values.only ? [values.only] : operation.security.flatMap(Object.keys);
    const others = [...Object.keys(this.credentials), "none"].filter((scheme) => !own.includes(scheme));
    const send = (role, scheme) =>
      eventually(`${id} at an ${role}`, async () => {
        const headers = { ...request.headers, ...this.credentials[scheme] };
        const answer = await fetch(this.nodes[role] + target, { ...request, headers });
        const read = await readChecked(operation, answer);
        return (read.status !== 503 || expected === 503) && read;
      });

    let first;
    for (const role of operation["x-served-by"]) {
      for (const scheme of own.length > 0 ? others : []) {
        assert.equal((await send(role, scheme)).status, 401, `${id} at an ${role}, as ${scheme}`);
      }
      for (const scheme of own.length > 0 ? own : ["none"]) {
        const answer = await send(role, scheme);
        const what = `${id} at an ${role}, as ${scheme}: ${answer.status} ${JSON.stringify(answer.body)}`;
        // A repeat of a creation gets 200.
        assert.ok(answer.status === expected || (first && expected === 201 && answer.status === 200), what);
        first ??= answer;
      }
    }
    if (expected < 400) this.succeeded.add(id);
    return first;
  }
}
